package io.lhstore.core.control.jobs;

import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.Table;
import java.util.List;

/** The backfills that were unfinished at a snapshot of a standby's source. The promoted cluster finishes them. */
final class OwedBackfills {
    private OwedBackfills() {}

    static boolean isOne(SweepPlan plan) {
        return plan.getTask().getAction() == SweepTask.Action.BACKFILL
                && !plan.getTask().getDryRun()
                && plan.getStage() != SweepPlan.Stage.STOPPING;
    }

    /** A snapshot that is taken after that table has their notifications up to these positions. */
    static List<SweepPlan> runningIn(Table earlier) {
        return earlier.getJobsList().stream()
                .filter(SweepPlans::isRunning)
                .map(ClusterJob::getSweep)
                .filter(OwedBackfills::isOne)
                .toList();
    }

    /** Only a table from after the snapshot shows which were unfinished. Its positions may be too far on. */
    static void confirm(StandbyPlan.Snapshot.Builder snapshot, Table later) {
        List<SweepPlan> earlier = List.copyOf(snapshot.getBackfillsList());
        snapshot.clearBackfills();
        for (ClusterJob job : later.getJobsList()) {
            SweepPlan plan = job.getSweep();
            if (isOne(plan) && (SweepPlans.isRunning(job) || SweepPlans.wasUnderWay(plan, snapshot.getTimestamp()))) {
                long position = earlier.stream()
                        .filter(same -> same.getTimestamp() == plan.getTimestamp()
                                && same.getTask().equals(plan.getTask()))
                        .mapToLong(SweepPlan::getPosition)
                        .reduce((one, other) -> Long.compareUnsigned(one, other) < 0 ? one : other)
                        .orElse(0);
                snapshot.addBackfillsBuilder().setTask(plan.getTask()).setPosition(position);
            }
        }
    }

    /** @param opened above all that was copied, and below the promoted cluster's own commits, which notify anyway */
    static ClusterJob.Builder resumed(SweepPlan owed, long opened, long recovery) {
        return ClusterJob.newBuilder()
                .setSweep(owed.toBuilder()
                        .setStage(SweepPlan.Stage.SWEEPING)
                        .setTimestamp(opened)
                        .setWrittenBefore(opened)
                        .setLease(opened)
                        .setTallied(true)
                        .setRecovery(recovery));
    }
}
