package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Shelved;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Violation;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Judges observers by the versions that reach any disk: no change is lost, and no notification is handled twice. */
final class ObserverCheck {
    /** @param shelved the row that brought a change back from the shelf, or empty */
    private record Event(long commit, ByteString shelved) {}

    /** All that was committed about one notice. */
    private static final class Trail {
        final NavigableSet<Long> writes = new TreeSet<>();

        /** Those of the writes whose voucher some replica has applied. */
        final Set<Long> vouched = new HashSet<>();

        /** The start by the commit timestamp. */
        final NavigableMap<Long, Long> triggers = new TreeMap<>();

        /** The commit timestamp by the start. */
        final NavigableMap<Long, Long> runs = new TreeMap<>();

        /** The commit timestamps of all those, negative for runs, in the order in which the bucket applied them. */
        final SequencedSet<Event> applied = new LinkedHashSet<>();

        @Override
        public String toString() {
            return "writes " + writes + ", triggers " + triggers.keySet() + ", runs " + runs;
        }
    }

    private interface Judge {
        void judge(ByteString notice, Trail trail, NavigableSet<Long> changes, String name);
    }

    private final Map<ByteString, Trail> trails = new TreeMap<>(Keys.ORDER);
    private final Map<Long, Set<ByteString>> listings = new TreeMap<>();

    /**
     * The observers of the pages that a transaction deleted, by its start. Its triggers of those bring spilled notifications
     * back, and are no new changes. One of another observer comes from an ordinary run, whose notice a recovery may have lost.
     */
    private final Map<Long, Set<String>> pageRuns = new TreeMap<>();

    /** Below feature level 4, a page is in every snapshot that has its oldest notice. */
    private boolean hasPages;

    private long definedBy = Long.MAX_VALUE;

    void definedBy(long timestamp) {
        definedBy = timestamp;
    }

    void pendingAt(long snapshot, Set<ByteString> notices) {
        listings.put(snapshot, notices);
    }

    /** Its notifications count as changes. A refill defines no observer, so it has to find them defined. */
    void restored(Restorer.Opened opened, Predicate<ByteString> isKept) {
        long commit = opened.timestamp();
        if (opened.backup().observed()) {
            for (ByteString key : opened.keys().stream().filter(isKept).toList()) {
                Trail trail = trails.computeIfAbsent(Notices.notice(Observing.WATCH, key), _ -> new Trail());
                trail.writes.add(commit);
                trail.applied.addFirst(new Event(commit, ByteString.EMPTY));
            }
            definedBy = opened.plan().getObserversCount() > 0 ? Math.min(definedBy, commit - 1) : definedBy;
        }
    }

    void written(RowChange.Version version) {
        ByteString key = version.key();
        long start = version.start();
        long commit = version.commit();
        if (KeyKind.of(key) == KeyKind.STAND_IN || KeyKind.of(key) == KeyKind.TALLY) {
            return;
        } else if (Notices.isVoucher(key)) {
            // It is this lock's commit that notifies. So it takes its key's place in the order, and adds no change.
            Trail trail = applied(Notices.notice(Observing.WATCH, Notices.subject(key)), commit);
            if (trail.vouched.add(commit)) {
                trail.applied.addLast(new Event(commit, ByteString.EMPTY));
            }
        } else if (!KeyKind.of(key).isInternal()) {
            if (!Sweeping.isOfIndex(key) && !Keys.isInNamedTable(key)) {
                applied(Notices.notice(Observing.WATCH, key), commit).writes.add(commit);
            }
        } else if (KeyKind.of(key) == KeyKind.SHELVED) {
            Shelved row = Shelved.of(key);
            if (!row.isHistory() && version.value() == null) {
                trails.computeIfAbsent(row.notice(), _ -> new Trail()).applied.add(new Event(row.last(), key));
            }
        } else if (KeyKind.of(key).notifies()) {
            applied(Notices.notice(Notices.observer(key), Notices.subject(key)), commit)
                    .triggers
                    .put(commit, start);
        } else if (KeyKind.of(key) != KeyKind.PAGE) {
            applied(key, -commit).runs.put(start, commit);
        } else if (version.value() != null) {
            hasPages = true;
        } else {
            pageRuns.computeIfAbsent(start, _ -> new HashSet<>()).add(Notices.observer(key));
        }
    }

    /**
     * The versions then show no order in which they were applied, and no snapshot of a given-up node.
     *
     * @param isLost whether a notice is in a lost bucket
     * @param wasInLostPage whether it was spilled, and its page or the triggers that bring it back may be lost
     */
    void finishAfterLosses(Predicate<ByteString> isLost, Predicate<ByteString> wasInLostPage) {
        forEachTrail((notice, trail, changes, name) -> {
            Violation.unless(
                    !isPendingAt(Long.MAX_VALUE, trail, changes) || wasInLostPage.test(notice),
                    () -> "a notification was lost in a recovery: " + name + ": " + trail);
            Violation.unless(
                    trail.runs.size() <= changes.size() || isLost.test(notice),
                    () -> "a notification was handled twice across a recovery: " + name + ": " + trail);
        });
    }

    private void forEachTrail(Judge judge) {
        // Every run leaves a deleted page in the ledger.
        trails.values().forEach(trail -> trail.runs.keySet().forEach(pageRuns::remove));
        trails.forEach((notice, trail) -> {
            String name = Notices.observer(notice) + " of " + FrameText.key(Notices.subject(notice));
            NavigableSet<Long> changes = new TreeSet<>(trail.writes);
            trail.triggers.forEach((commit, start) -> {
                if (!pageRuns.getOrDefault(start, Set.of()).contains(Notices.observer(notice))) {
                    changes.add(commit);
                }
            });
            judge.judge(notice, trail, changes, name);
        });
    }

    /** Returns the number of runs. */
    long finish() {
        forEachTrail((notice, trail, changes, name) -> {
            Violation.unless(
                    !isPendingAt(Long.MAX_VALUE, trail, changes),
                    () -> "a notification was lost: " + name + ": " + trail);
            listings.forEach((snapshot, listed) -> Violation.unless(
                    listed.contains(notice) || !isPendingAt(snapshot, trail, changes),
                    () -> "a backup at " + snapshot + " lacks a notification: " + name + ": " + trail));
            listings.forEach((snapshot, listed) -> Violation.unless(
                    !listed.contains(notice) || hasPages || changes.lower(snapshot) != null,
                    () -> "a backup at " + snapshot + " has a later notification: " + name + ": " + trail));
            Violation.unless(
                    hasCauseForEachRun(trail, changes),
                    () -> "a notification was handled twice: " + name + ": " + trail);
        });
        return trails.values().stream().mapToLong(trail -> trail.runs.size()).sum();
    }

    private boolean isPendingAt(long snapshot, Trail trail, NavigableSet<Long> changes) {
        Long change = changes.lower(snapshot);
        return change != null
                && change > definedBy
                && trail.runs.tailMap(change).values().stream().noneMatch(commit -> commit < snapshot);
    }

    /**
     * A run needs a change that it sees, and that the run before did not settle: one that committed after that run's start,
     * or whose lock or shelved row was still there when that run was applied.
     */
    private static boolean hasCauseForEachRun(Trail trail, NavigableSet<Long> changes) {
        List<Long> applied = trail.applied.stream().map(Event::commit).toList();
        long lastStart = 0;
        long lastCommit = 0;
        int runs = 0;
        for (Map.Entry<Long, Long> run : trail.runs.entrySet()) {
            long start = run.getKey();
            long settledBelow = lastStart;
            int lastRun = applied.indexOf(-lastCommit);
            boolean caused = IntStream.range(0, applied.indexOf(-run.getValue()))
                    .anyMatch(i -> applied.get(i) > 0
                            && applied.get(i) < start
                            && (applied.get(i) > settledBelow || i > lastRun));
            if (!caused || start < lastCommit || ++runs > changes.headSet(start).size()) {
                return false;
            }
            lastStart = start;
            lastCommit = run.getValue();
        }
        return true;
    }

    private Trail applied(ByteString notice, long event) {
        Trail trail = trails.computeIfAbsent(notice, _ -> new Trail());
        trail.applied.add(new Event(event, ByteString.EMPTY));
        return trail;
    }
}
