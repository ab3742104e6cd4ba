package io.lhstore.protocol.table;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJobOrBuilder;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.protocol.wire.StandbyPlanOrBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's record means. All that it copies of the source's snapshot S commits just below S, so each timestamp
 * from S until the next snapshot shows exactly S.
 */
public final class StandbyPlans {
    /** The distance that a promotion's timestamps keep from a snapshot's. */
    public static final long SPAN = Limits.TIMESTAMP_BATCH;

    /** From this level on, it goes on following after its own recovery. */
    public static final int RECOPY_LEVEL = 7;

    /** How its trouble or `stopped` begins if the standby's own recovery may have cost it a part of its last snapshot. */
    public static final String RECOVERED = "it was recovered";

    public static final String NO_WRITES =
            "this cluster is a standby, and takes no writes before `lhstore standby promote`";

    public static final String FIRST_COPY =
            "this standby has not finished its first copy: see `lhstore standby status`";

    /** Asks the source for its confirmed table, without members and placements. */
    public static final Request HEADER = Request.newBuilder()
            .setFetchTable(Request.FetchTable.newBuilder()
                    .setSince(Long.MAX_VALUE)
                    .setPage(0)
                    .setConfirmed(true))
            .build();

    private StandbyPlans() {}

    /** The job, from its start until all buckets serve again. */
    public static @Nullable ClusterJob running(List<ClusterJob> jobs) {
        ClusterJob job = Restorations.running(jobs);
        return job != null && job.getRestore().hasStandby() ? job : null;
    }

    /** Whether it is a standby that has taken no commit. A promoted one takes them long before its job ends. */
    public static boolean isUnopened(List<ClusterJob> jobs) {
        ClusterJob job = running(jobs);
        return job != null && !Restorations.hasOpenedWhole(job);
    }

    /** The snapshot that readers get in place of the present, or 0. */
    public static long shown(List<ClusterJob> jobs) {
        ClusterJob job = running(jobs);
        return job != null
                        && job.getRestore().getPhase() == RestorePlan.Phase.LOADING
                        && !job.getRestore().getStandby().getPromoting()
                ? whole(job)
                : 0;
    }

    /** Whether it is a standby that has no snapshot of its source yet, and none of its tables. */
    public static boolean isInFirstCopy(List<ClusterJob> jobs) {
        ClusterJob job = running(jobs);
        return job != null && whole(job) == 0 && job.getRestore().getPhase() != RestorePlan.Phase.UNDOING;
    }

    /** Null unless readers get one of its snapshots. */
    public static @Nullable StandbyPlan showing(List<ClusterJob> jobs) {
        ClusterJob job = running(jobs);
        return job == null || shown(jobs) == 0 ? null : job.getRestore().getStandby();
    }

    /** Whom its nodes ask. Another cluster may have taken over one of the addresses. */
    public static StandbyPlan.Source source(StandbyPlanOrBuilder plan) {
        return plan.getSource().toBuilder().setGeneration(plan.getGeneration()).build();
    }

    /** 0 until the first copy is whole. */
    public static long whole(ClusterJobOrBuilder job) {
        return job.getRestore().getStandby().getWhole().getTimestamp();
    }

    /** Clean-up must not pass this: a promotion reads the whole snapshot, and the notifications that were noted with it. */
    public static long pin(ClusterJob job) {
        return whole(job) != 0 ? pin(whole(job)) : Math.max(1, job.getRestore().getTimestamp());
    }

    public static long pin(long snapshot) {
        return commitOf(snapshot) - 2;
    }

    /** Whether it is a standby with a whole snapshot, and has had a recovery since it began to copy that. */
    public static boolean isRecovered(Layout table) {
        ClusterJob job = running(table.jobs());
        return job != null
                && whole(job) != 0
                && job.getRestore().getPhase() == RestorePlan.Phase.LOADING
                && job.getRestore().getStandby().getRecovery() != RecoveryPlans.id(table.recovery());
    }

    /** Whether it is copying the first snapshot since its own recovery, which even a bucket that has lost all joins in. */
    public static boolean copiesAgain(ClusterJob job) {
        StandbyPlan plan = job.getRestore().getStandby();
        return job.getRestore().getPhase() == RestorePlan.Phase.LOADING
                && plan.getNext().getRecovery() != 0
                && plan.getNext().getRecovery() != plan.getRecovery();
    }

    /** Whether a promotion has been ordered, and may still have to go back to an earlier snapshot. */
    public static boolean isAboutToOpen(List<ClusterJob> jobs) {
        ClusterJob job = running(jobs);
        return job != null
                && job.getRestore().getPhase() == RestorePlan.Phase.LOADING
                && job.getRestore().getStandby().getPromoting();
    }

    public static long commitOf(long snapshot) {
        return snapshot - 1;
    }

    /** The commit of a promotion's writes, in a bucket that has begun that snapshot and no later one. */
    public static long promotionAfter(long snapshot) {
        return snapshot + 2 * SPAN;
    }

    /** Above all that is read or written for that snapshot. The standby's oracle passes it before the copying begins. */
    public static long endOf(long snapshot) {
        return snapshot + 3 * SPAN;
    }

    /** The Unix time of the whole snapshot, or of the first copy while that is under way, or 0. */
    public static long millis(ClusterJob job) {
        StandbyPlan plan = job.getRestore().getStandby();
        StandbyPlan.Snapshot snapshot = plan.hasWhole() ? plan.getWhole() : plan.getNext();
        return Timestamps.timeOf(plan.hasWhole() ? whole(job) : job.getRestore().getTimestamp(), snapshot.getMillis());
    }

    /** A whole snapshot that is dated in the future may have any age, so it does not pass for new. */
    public static long lagMillis(ClusterJob job, long nowMillis) {
        long lag = millis(job) == 0 ? 0 : nowMillis - millis(job);
        return whole(job) == 0 ? Math.max(0, lag) : Math.abs(lag);
    }

    /** What is submitted to make a cluster a standby. */
    public static RestorePlan of(String addresses, String tls) {
        RestorePlan.Builder plan = RestorePlan.newBuilder().setUrl(addresses).setBackup("standby of " + addresses);
        plan.getStandbyBuilder().getSourceBuilder().setAddresses(addresses).setTls(tls);
        return plan.build();
    }
}
