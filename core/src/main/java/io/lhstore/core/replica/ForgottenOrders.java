package io.lhstore.core.replica;

import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.SweepPlan.Stage;
import io.lhstore.protocol.wire.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The table of a rebuilt control group may lack orders that the lost one had acknowledged. So nothing that destroys data
 * goes on merely because that table has no order against it.
 */
final class ForgottenOrders {
    private static final String HOLD = "recovery";
    private static final long HOLD_MILLIS = Duration.ofDays(1).toMillis();

    private ForgottenOrders() {}

    /** The table has its recovery's plan already. */
    static void allowFor(Table.Builder table, long wallMillis) {
        stopSweeps(table);
        holdHistory(table, wallMillis);
        table.getJobsBuilderList().stream()
                .filter(job -> job.hasContinuous() && job.getState() == ClusterJob.State.RUNNING)
                .forEach(job -> job.getContinuousBuilder().setKeepsAll(true));
        RecoveryPlan.Builder plan = table.getRecoveryBuilder();
        ObserverSet logged = plan.getObservers();
        if (logged.getVersion() > table.getObservers().getVersion()) {
            table.setObservers(logged);
        }
        plan.clearObservers();
    }

    /** But for a deletion that a recovery repeats or a dropped table needs, which no order can stop, and one that had left no key for a stop to spare. */
    private static void stopSweeps(Table.Builder table) {
        for (ClusterJob.Builder job : table.getJobsBuilderList()) {
            if (SweepPlans.isRunning(job)
                    && job.getSweep().getStage() != Stage.STOPPING
                    && job.getSweep().getEnded() == 0
                    && !job.getSweep().getTask().getDryRun()
                    && !job.getSweep().getTask().getDropsTable()
                    && !job.getSweep().getTask().getAgain()) {
                job.setFailure("the control group was recovered, and may have forgotten an order to stop it."
                                + " Run its command again if it is still wanted")
                        .getSweepBuilder()
                        .setStage(Stage.STOPPING)
                        .setPaused(SweepPlans.isRule(job.getSweep().getTask()));
                table.getRecoveryBuilder().addStopped(job.getSweep().getTask());
            }
        }
    }

    /** It stands in for any hold, and any longer retention time. */
    private static void holdHistory(Table.Builder table, long wallMillis) {
        List<NamedHold> holds = new ArrayList<>(table.getHoldsList());
        String name = HOLD;
        for (int number = 2; isTaken(holds, name); number++) {
            name = HOLD + "-" + number;
        }
        holds.add(NamedHold.newBuilder()
                .setName(name)
                .setTimestamp(Math.max(1, table.getFence()))
                .setUntilMillis(wallMillis + HOLD_MILLIS)
                .setLeftMillis(HOLD_MILLIS)
                .build());
        holds.sort(Comparator.comparingLong(NamedHold::getTimestamp));
        table.clearHolds().addAllHolds(holds);
        table.getRecoveryBuilder().setHold(name);
    }

    private static boolean isTaken(List<NamedHold> holds, String name) {
        return holds.stream().anyMatch(hold -> hold.getName().equals(name));
    }
}
