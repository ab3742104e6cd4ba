package io.lhstore.protocol.table;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJobOrBuilder;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.RestorePlanOrBuilder;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes and commands alike read from the record of a restore. */
public final class Restorations {
    private Restorations() {}

    /** The one that runs or, if none does, that ran last. */
    public static @Nullable ClusterJob newest(List<ClusterJob> jobs) {
        for (int i = jobs.size() - 1; i >= 0; i--) {
            if (jobs.get(i).hasRestore()) {
                return jobs.get(i);
            }
        }
        return null;
    }

    public static @Nullable ClusterJob running(List<ClusterJob> jobs) {
        ClusterJob job = newest(jobs);
        return job != null && job.getState() == ClusterJob.State.RUNNING ? job : null;
    }

    /** Whether it is of a whole cluster, and not of ranges that a recovery found no survivor for. */
    public static boolean isWhole(RestorePlanOrBuilder plan) {
        return plan.getRangesCount() == 0;
    }

    /** Whether it loads a backup into only some buckets, so that the others may have what followed from its keys. */
    public static boolean isBesideNewerKeys(RestorePlanOrBuilder plan) {
        RangeSet loaded = new RangeSet();
        ranges(plan).forEach(loaded::add);
        return !plan.getUrl().isEmpty() && !loaded.covers(Range.ALL);
    }

    /** The timestamp of the last whole restore, below which no bucket answers, or 0. */
    public static long horizon(List<? extends ClusterJobOrBuilder> jobs) {
        return jobs.stream()
                .filter(Restorations::hasOpenedWhole)
                .mapToLong(job -> job.getRestore().getTimestamp())
                .max()
                .orElse(0);
    }

    /** The last whole restore, from which the cluster's keys descend. */
    public static @Nullable RestorePlan origin(List<ClusterJob> jobs) {
        return jobs.stream()
                .filter(Restorations::hasOpenedWhole)
                .map(ClusterJob::getRestore)
                .max(Comparator.comparingLong(RestorePlan::getTimestamp))
                .orElse(null);
    }

    /** Whether it has failed before it could load anything, as in a cluster that is not empty. */
    public static boolean wasRefused(ClusterJob job) {
        return !job.getFailure().isEmpty()
                && job.getRound() == job.getId()
                && job.getRestore().getTimestamp() == 0;
    }

    /** Whether it is a whole restore whose keys are served. So are those of one that then fails for a lost bucket. */
    public static boolean hasOpenedWhole(ClusterJobOrBuilder job) {
        return job.getRestore().getPhase() == RestorePlan.Phase.OPENING && isWhole(job.getRestore());
    }

    /** Whether a whole restore that failed while it was loading may have ended well in the history that a recovery gave up. */
    public static boolean mayHaveOpened(ClusterJob job, Layout table) {
        return isWhole(job.getRestore())
                && !job.getFailure().isEmpty()
                && job.getRestore().getTimestamp() != 0
                && Generations.isReplaced(job.getId(), table.version());
    }

    /** Whether the refill is of all buckets, from another cluster's backup whose restore {@link #mayHaveOpened}. */
    public static boolean repeatsFailed(RestorePlanOrBuilder refill, Layout table) {
        return ranges(refill).equals(List.of(Range.ALL))
                && !refill.getOwn()
                && origin(table.jobs()) == null
                && table.jobs().stream()
                        .anyMatch(job ->
                                job.getRestore().getBackup().equals(refill.getBackup()) && mayHaveOpened(job, table));
    }

    public static List<Range> ranges(RestorePlanOrBuilder plan) {
        return isWhole(plan)
                ? List.of(Range.ALL)
                : plan.getRangesList().stream()
                        .map(range -> new Range(range.getFirst(), range.getLast()))
                        .toList();
    }

    /** Whether a command that wants the one may join the other. */
    public static boolean isSame(RestorePlanOrBuilder one, RestorePlanOrBuilder other) {
        return one.getBackup().equals(other.getBackup()) && isWhole(one) == isWhole(other);
    }

    public static String describe(RestorePlanOrBuilder plan) {
        if (plan.hasStandby()) {
            return "its time as a standby of " + plan.getUrl();
        } else if (plan.getUrl().isEmpty()) {
            return "opening lost buckets without their data";
        }
        return (isWhole(plan) ? "a restore" : "a refill of lost buckets") + " from " + plan.getUrl();
    }

    /** Why it is refused if one of its buckets is in use. */
    public static String occupied(RestorePlanOrBuilder plan) {
        return isWhole(plan)
                ? "nothing was " + (plan.hasStandby() ? "copied" : "restored") + ", since the cluster is not empty"
                : "nothing was changed, since one of the buckets has been opened meanwhile";
    }
}
