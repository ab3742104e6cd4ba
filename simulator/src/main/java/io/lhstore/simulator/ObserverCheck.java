package io.lhstore.simulator;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Violation;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Judges observers by the versions that reach any disk: no change is lost, and no notification is handled twice. */
final class ObserverCheck {
    /** All that was committed about one notice. */
    private static final class Trail {
        final NavigableSet<Long> writes = new TreeSet<>();

        /** The start by the commit timestamp. */
        final NavigableMap<Long, Long> triggers = new TreeMap<>();

        /** The commit timestamp by the start. */
        final NavigableMap<Long, Long> runs = new TreeMap<>();

        @Override
        public String toString() {
            return "writes " + writes + ", triggers " + triggers.keySet() + ", runs " + runs;
        }
    }

    private final Map<ByteString, Trail> trails = new TreeMap<>(Keys.ORDER);
    private final Map<Long, Set<ByteString>> listings = new TreeMap<>();

    /** The starts of transactions that brought spilled notifications back. Their triggers are no new changes. */
    private final Set<Long> pageRuns = new HashSet<>();

    private long definedBy = Long.MAX_VALUE;

    void definedBy(long timestamp) {
        definedBy = timestamp;
    }

    void pendingAt(long snapshot, Set<ByteString> notices) {
        listings.put(snapshot, notices);
    }

    void written(RowChange change) {
        if (!(change instanceof RowChange.Version(ByteString key, long start, long commit, ByteString value))) {
            return;
        }
        if (!Notices.isInternal(key)) {
            trail(Notices.notice(Observing.WATCH, key)).writes.add(commit);
        } else if (Notices.isTrigger(key)) {
            trail(Notices.notice(Notices.observer(key), Notices.subject(key)))
                    .triggers
                    .put(commit, start);
        } else if (!Notices.isPage(key)) {
            trail(key).runs.put(start, commit);
        } else if (value == null) {
            pageRuns.add(start);
        }
    }

    /** Returns the number of runs. */
    long finish() {
        // Every run leaves a deleted page in the ledger.
        trails.values().forEach(trail -> pageRuns.removeAll(trail.runs.keySet()));
        trails.forEach((notice, trail) -> {
            String name = Notices.observer(notice) + " of " + FrameText.key(Notices.subject(notice));
            NavigableSet<Long> changes = new TreeSet<>(trail.writes);
            trail.triggers.forEach((commit, start) -> {
                if (!pageRuns.contains(start)) {
                    changes.add(commit);
                }
            });
            Violation.unless(
                    !isPendingAt(Long.MAX_VALUE, trail, changes),
                    () -> "a notification was lost: " + name + ": " + trail);
            listings.forEach((snapshot, listed) -> Violation.unless(
                    listed.contains(notice) || !isPendingAt(snapshot, trail, changes),
                    () -> "a backup at " + snapshot + " lacks a notification: " + name + ": " + trail));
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
     * A run reads its key, and so waits for the writes that it sees: they can't cause a later run. A trigger may be
     * committed late, and so may cause any one run that starts above it.
     */
    private static boolean hasCauseForEachRun(Trail trail, NavigableSet<Long> changes) {
        long lastStart = 0;
        long lastCommit = 0;
        int runs = 0;
        int byTriggers = 0;
        for (Map.Entry<Long, Long> run : trail.runs.entrySet()) {
            long start = run.getKey();
            byTriggers += trail.writes.subSet(lastStart, start).isEmpty() ? 1 : 0;
            if (start < lastCommit
                    || ++runs > changes.headSet(start).size()
                    || byTriggers > trail.triggers.headMap(start).size()) {
                return false;
            }
            lastStart = start;
            lastCommit = run.getValue();
        }
        return true;
    }

    private Trail trail(ByteString notice) {
        return trails.computeIfAbsent(notice, _ -> new Trail());
    }
}
