package io.lhstore.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.backup.points.Reading;
import io.lhstore.client.Store;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.RestorePlan;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.NullMarked;

/**
 * Which of a backup's points an errand means.
 *
 * @param job the restore from which it has that point, and which it may therefore only join; or 0
 */
@NullMarked
record PointChoice(long timestamp, long job) {

    static PointChoice of(Errand errand, Archive archive, Store store, BooleanSupplier hasKeys, Tally tally)
            throws IOException {
        tally.use(archive.url());
        if (!new PointArchive(archive).exists()) {
            // A place that has no backup is refused without waiting for the cluster.
            var _ = Contents.read(archive);
        }
        long to = errand.getRestore().getTo();
        boolean whole = errand.getRestore().getRangesCount() == 0;
        ClusterJob last = errand.getRestore().getOnlyCheck()
                ? null
                : store.admin().restores().newest().orElse(null);
        if (last != null
                && (last.getCommand() == errand.getId()
                        || (to == 0
                                && isAwaited(last, whole, hasKeys)
                                && repeats(errand, archive, last.getRestore())))) {
            return new PointChoice(last.getRestore().getBackupTimestamp(), last.getId());
        } else if (to != 0) {
            return new PointChoice(to, 0);
        }
        return new PointChoice(
                whole
                        ? Reading.NEWEST
                        : toRefill(archive, store.admin().copying().newestLayout()),
                0);
    }

    /** Whoever has emptied the cluster since a restore knows of its end. */
    private static boolean isAwaited(ClusterJob job, boolean whole, BooleanSupplier hasKeys) {
        return Restorations.isWhole(job.getRestore()) == whole
                && (job.getState() == State.RUNNING
                        || (whole && job.getState() == State.DONE && !job.getReported() && hasKeys.getAsBoolean()));
    }

    /** A chain has its earlier links too, but their own places name those. */
    private static boolean repeats(Errand errand, Archive archive, RestorePlan plan) throws IOException {
        boolean isSamePlace =
                errand.getUrl().replaceFirst("/+$", "").equals(plan.getUrl().replaceFirst("/+$", ""));
        return (isSamePlace || new PointArchive(archive).exists()) && has(archive, plan);
    }

    /** The points after the restored one are another cluster's or undone, up to the first since the restore. */
    private static long toRefill(Archive archive, Layout table) throws IOException {
        RestorePlan origin = Restorations.origin(table.jobs());
        if (origin == null || !has(archive, origin)) {
            return Reading.NEWEST;
        }
        Predicate<Reading> isLater =
                point -> point.chain().newest().cluster() == table.parameters().getCluster()
                        && point.chain().newest().timestamp() >= origin.getTimestamp();
        return has(archive, Reading.NEWEST, isLater) ? Reading.NEWEST : origin.getBackupTimestamp();
    }

    private static boolean has(Archive archive, RestorePlan plan) throws IOException {
        return has(archive, plan.getBackupTimestamp(), point -> point.identity().equals(plan.getBackup()));
    }

    private static boolean has(Archive archive, long timestamp, Predicate<Reading> wanted) throws IOException {
        if (Reading.list(archive).stream().noneMatch(point -> point.timestamp() <= timestamp)) {
            return false;
        }
        try (Reading point = new Reading(archive, timestamp, new Tally())) {
            point.release();
            return wanted.test(point);
        }
    }
}
