package io.lhstore.protocol.table;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RecoveryPlanOrBuilder;
import io.lhstore.protocol.wire.StrandedTransaction;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link RecoveryPlan} implies. The default plan is that of a cluster that was never recovered. */
public final class RecoveryPlans {
    public static final String OLDER_COMMAND =
            "nothing was changed: this `lhstore` command is too old to recover, so upgrade it";

    private RecoveryPlans() {}

    public static long id(RecoveryPlanOrBuilder plan) {
        return Lineages.current(plan.getLineage());
    }

    public static boolean isRunning(RecoveryPlan plan) {
        return plan.hasLineage() && plan.getStage() != RecoveryPlan.Stage.DONE;
    }

    /**
     * Whether it must stand still, since it runs only by the rules of its command's release. The lost nodes hold the level
     * down until it has removed them. A recovery that release 0.6.0 began waits for the end of the upgrade.
     */
    public static boolean awaitsLevel(RecoveryPlan plan, Layout table) {
        return isRunning(plan) && table.featureLevel() < Math.max(FeatureLevel.DOUBTS, plan.getPlannerLevel());
    }

    /** Whether it would run below this release's level. */
    public static boolean isFromOlderCommand(RecoveryPlan order, Layout table) {
        return Math.max(order.getPlannerLevel(), table.featureLevel()) < FeatureLevel.SUPPORTED;
    }

    /** Whether it is running, or the keys that it or a refill has left in doubt are yet to be found. */
    public static boolean hasWork(RecoveryPlan plan) {
        return isRunning(plan) || Doubts.awaitReview(plan);
    }

    /** Whether it is a bucket that may have lost all trace of a write. */
    public static boolean mayLackLocks(LostGroup lost) {
        return Groups.isBucket(lost.getGroup()) && !lost.getWhole() && !lost.getStalled();
    }

    /** Whether the survivors of all its buckets have every commit. */
    public static boolean losesNoWrite(RecoveryPlan plan) {
        return plan.getGroupsList().stream().allMatch(lost -> lost.getWhole() || !Groups.isBucket(lost.getGroup()));
    }

    /** Whether the node is about to rebuild the bucket at that position, and first takes what the other replicas have. */
    public static boolean readsSurvivor(Layout table, int node, long position) {
        return table.recovery().getStage() == RecoveryPlan.Stage.SEALING
                && table.recovery().getGroupsList().stream()
                        .anyMatch(lost -> lost.getSurvivor() == node
                                && lost.getHost() == node
                                && Groups.isBucket(lost.getGroup())
                                && Range.of(lost.getGroup(), lost.getLevel()).contains(position));
    }

    public static boolean isSameStep(RecoveryPlan one, RecoveryPlan other) {
        return id(one) == id(other) && one.getStep() == other.getStep();
    }

    public static List<Integer> givenUp(RecoveryPlan plan) {
        int count = plan.getLineage().getGenerationsCount();
        return count == 0
                ? List.of()
                : plan.getLineage().getGenerations(count - 1).getGivenUpList();
    }

    /** Present if this plan rebuilds the group. */
    public static Optional<LostGroup> find(RecoveryPlan plan, int group) {
        return plan.getGroupsList().stream()
                .filter(lost -> lost.getGroup() == group && lost.getHost() != 0)
                .findFirst();
    }

    /**
     * The plan as it is recorded in place of the last one, whose report it keeps. That one may have gone on since this was
     * made, so only whoever records it knows which verdicts it has to take over.
     */
    public static RecoveryPlan succeed(Layout layout, RecoveryPlan plan) {
        RecoveryPlan last = layout.recovery();
        RecoveryPlan.Builder next =
                plan.toBuilder().clearTransactions().clearEarlier().setListings(last.getListings());
        next.addAllUndone(undone(layout.jobs(), plan));
        next.clearDoubts().setDoubtsSettled(last.getDoubtsSettled());
        next.clearSettlements().addAllSettlements(last.getSettlementsList());
        // One that has yet to rebuild its buckets has lost nothing.
        last.getDoubtsList().stream()
                .filter(rule -> last.getStage() != RecoveryPlan.Stage.SEALING
                        || !Doubts.ofRecovery(last, last.getTimestamp()).equals(Optional.of(rule)))
                .forEach(next::addDoubts);
        if (isRunning(last)) {
            next.addAllStopped(last.getStoppedList()).setHold(last.getHold());
            last.getTransactionsList().stream()
                    .filter(StrandedTransaction::getDecided)
                    .forEach(next::addTransactions);
        }
        if (last.hasLineage()) {
            Lineage lineage = last.getLineage();
            Lineage.Builder own = lineage.toBuilder()
                    .clearGenerations()
                    .addGenerations(lineage.getGenerations(lineage.getGenerationsCount() - 1));
            next.addAllEarlier(last.getEarlierList())
                    .addEarlier(last.toBuilder()
                            .clearEarlier()
                            .clearDoubts()
                            .clearSettlements()
                            .setLineage(own));
        }
        return next.build();
    }

    /** The cluster's recoveries, oldest first. */
    public static Stream<RecoveryPlan> all(RecoveryPlan last) {
        return Stream.concat(last.getEarlierList().stream(), Stream.of(last));
    }

    /** Whether a bucket that it rebuilds may lack writes of the sweep. Nothing of that commits above its lease. */
    public static boolean mayLack(RecoveryPlan plan, SweepPlan sweep) {
        return plan.getGroupsList().stream()
                .anyMatch(lost -> Groups.isBucket(lost.getGroup())
                        && !lost.getWhole()
                        && Timestamps.millis(sweep.getLease()) > lost.getSinceMillis());
    }

    /** One that was stopped or dropped is not wanted again. */
    private static List<SweepTask> undone(List<ClusterJob> jobs, RecoveryPlan plan) {
        return jobs.stream()
                .filter(job -> job.hasSweep() && job.getState() == ClusterJob.State.DONE)
                .map(ClusterJob::getSweep)
                .filter(sweep -> !sweep.getTask().getDryRun() && mayLack(plan, sweep))
                .map(sweep -> sweep.getTask().toBuilder().clearAgain().build())
                .distinct()
                .toList();
    }

    /** For people. */
    public static String describe(RecoveryPlan plan, Layout table) {
        String subject = "recovery %x is ".formatted(id(plan));
        if (awaitsLevel(plan, table)) {
            return subject + "waiting until every node that is left runs the new release";
        }
        return subject
                + switch (plan.getStage()) {
                    case GAUGING -> "asking every node for its highest timestamp";
                    case TIMING -> "waiting for the oracle";
                    case SEALING ->
                        "ending the transactions that began before it, and mending any damaged rows of the survivors";
                    case REBUILDING -> "rebuilding the lost buckets";
                    case SEARCHING -> "searching every bucket for commits whose records are lost";
                    case SETTLING -> "settling the transactions whose records are lost";
                    case DONE, UNRECOGNIZED ->
                        Doubts.awaitReview(plan) ? "searching every bucket for keys that are in doubt" : "done";
                };
    }

    /** What is wrong with a new plan, or null. */
    public static @Nullable String problem(RecoveryPlan plan) {
        if (plan.getPlannerLevel() < FeatureLevel.OLDEST) {
            return OLDER_COMMAND;
        }
        int generation = Generations.of(plan.getFirstIndex());
        boolean valid = plan.getLineage().getGenerationsCount() > 0
                && generation > 0
                && generation <= Generations.LAST
                && plan.getStage() == RecoveryPlan.Stage.GAUGING
                && plan.getTimestamp() == 0
                && plan.getGroupsList().stream().allMatch(RecoveryPlans::isGroup);
        return valid
                ? Lineages.problem(plan.getLineage())
                : "the plan has begun already, or its generation or a group is out of range";
    }

    private static boolean isGroup(LostGroup group) {
        int level = group.getLevel();
        return level >= 0
                && level < Integer.SIZE - 1
                && group.getGroup() >= Groups.ORACLE
                && group.getGroup() < 1 << level;
    }
}
