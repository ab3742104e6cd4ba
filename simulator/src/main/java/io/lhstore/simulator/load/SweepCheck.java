package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.RowCounts;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.SweepMarks;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Judges sweeps by the versions that reach any disk: each did all that it should, nothing else, and nothing after its end. */
final class SweepCheck {
    /** A job's record, and a timestamp that was taken after a command had read it. */
    private record Seen(ClusterJob job, long by) {}

    private final Map<ByteString, NavigableMap<Long, Version>> versions = new TreeMap<>(Keys.ORDER);
    private final Map<ByteString, NavigableSet<Long>> triggers = new TreeMap<>(Keys.ORDER);
    private final Map<ByteString, Set<Long>> marks = new HashMap<>();
    private final Set<Long> writers = new HashSet<>();
    private final List<Seen> wholePasses = new ArrayList<>();
    private final List<Seen> ended = new ArrayList<>();

    void writerStarted(long start) {
        writers.add(start);
    }

    /** It has ended, or is a rule between two passes. */
    void seen(ClusterJob job, long by) {
        if (job.getState() != ClusterJob.State.RUNNING) {
            ended.add(new Seen(job, by));
        }
        if (job.getSweep().getStage() == SweepPlan.Stage.RESTING) {
            wholePasses.add(new Seen(job, by));
        }
    }

    void written(RowChange change) {
        if (!(change instanceof Version version)) {
            return;
        }
        ByteString key = version.key();
        if (SweepMarks.job(key) != 0) {
            marks.computeIfAbsent(key, _ -> new HashSet<>()).add(version.commit());
        }
        if (Sweeping.owns(key) && !RowCounts.includes(key)) {
            versions.computeIfAbsent(key, _ -> new TreeMap<>()).put(version.commit(), version);
        } else if (KeyKind.of(key).notifies() && !Notices.isVoucher(key)) {
            triggers.computeIfAbsent(Notices.subject(key), _ -> new TreeSet<>()).add(version.commit());
        }
    }

    /** Returns the number of versions that sweeps wrote. */
    long finish() {
        wholePasses.forEach(this::checkWhole);
        wholePasses.forEach(pass -> checkCount(pass.job));
        ended.forEach(sweep -> checkCount(sweep.job));
        Violation.unless(
                marks.values().stream().allMatch(commits -> commits.size() == 1),
                () -> "a backfill notified of a key twice");
        List<Version> swept = versions.values().stream()
                .flatMap(history -> history.values().stream())
                .filter(version -> !writers.contains(version.start()))
                .toList();
        swept.forEach(version -> Violation.unless(
                ended.stream().anyMatch(sweep -> explains(sweep, version)),
                () -> "no sweep may have written at " + version.commit() + ": " + describe(version.key())));
        return swept.size();
    }

    private boolean explains(Seen sweep, Version version) {
        SweepPlan plan = sweep.job.getSweep();
        SweepTask task = plan.getTask();
        long writtenBefore = SweepPlans.isRule(task)
                ? version.start() - Timestamps.ofMillis(task.getAfterMillis())
                : plan.getTimestamp();
        return !task.getDryRun()
                && task.getAction() != Action.BACKFILL
                && version.commit() < sweep.by
                && isDue(task, writtenBefore, version.key(), version.commit())
                && Objects.equals(version.value(), wanted(task, version.key()));
    }

    private void checkWhole(Seen pass) {
        SweepPlan plan = pass.job.getSweep();
        SweepTask task = plan.getTask();
        long writtenBefore = task.getAction() == Action.EXPIRE ? plan.getWrittenBefore() : plan.getTimestamp();
        List<ByteString> left = due(task, writtenBefore, pass.by);
        if (task.getDryRun()) {
            long keys = pass.job.getProgress().getKeys();
            int most = due(task, writtenBefore, plan.getTimestamp()).size();
            Violation.unless(
                    left.size() <= keys && keys <= most,
                    () -> "a dry run counted " + keys + ", not " + left.size() + " to " + most + ": " + plan);
            return;
        }
        for (ByteString key : left) {
            Long trigger = triggers.getOrDefault(key, new TreeSet<>()).higher(plan.getTimestamp());
            Violation.unless(
                    task.getAction() == Action.BACKFILL && trigger != null && trigger < pass.by,
                    () -> "a whole pass left out " + describe(key) + ": " + plan);
        }
    }

    private void checkCount(ClusterJob job) {
        SweepPlan plan = job.getSweep();
        long committed = marks.keySet().stream()
                .filter(key -> KeyKind.of(key) == KeyKind.TALLY
                        && SweepMarks.job(key) == job.getId()
                        && SweepMarks.pass(key) == plan.getTimestamp())
                .mapToLong(SweepMarks::keys)
                .sum();
        long counted = job.getProgress().getKeys();
        Violation.unless(
                !plan.getTallied()
                        || plan.getTask().getDryRun()
                        || counted == committed
                        || (plan.getUndercounted() && counted < committed),
                () -> "a sweep counted " + counted + " of its " + committed + " keys: " + plan);
    }

    private List<ByteString> due(SweepTask task, long writtenBefore, long snapshot) {
        return versions.keySet().stream()
                .filter(key -> isDue(task, writtenBefore, key, snapshot))
                .toList();
    }

    /** Whether a sweep that saw this snapshot would have to act on the key. */
    private boolean isDue(SweepTask task, long writtenBefore, ByteString key, long snapshot) {
        ScanFilter filter = ScanFilter.newBuilder()
                .setRowPrefix(task.getRowPrefix())
                .setColumnPrefix(task.getColumnPrefix())
                .build();
        Version last = at(key, snapshot);
        return ScanFilters.accepts(filter, key)
                && (task.getWithRecipes() || !Sweeping.isOfIndex(key))
                && last != null
                && last.commit() < writtenBefore
                && !Objects.equals(last.value(), wanted(task, key));
    }

    private @Nullable ByteString wanted(SweepTask task, ByteString key) {
        Version then = task.getAction() == Action.REWIND ? at(key, task.getTo()) : null;
        return then == null ? null : then.value();
    }

    private @Nullable Version at(ByteString key, long snapshot) {
        Map.Entry<Long, Version> last =
                Objects.requireNonNull(versions.get(key)).lowerEntry(snapshot);
        return last == null ? null : last.getValue();
    }

    private String describe(ByteString key) {
        return FrameText.key(key) + " "
                + Objects.requireNonNull(versions.get(key)).values().stream()
                        .map(version -> version.commit() + "="
                                + (version.value() == null
                                        ? "none"
                                        : version.value().toStringUtf8()))
                        .toList();
    }
}
