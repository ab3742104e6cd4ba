package io.lhstore.protocol.table;

import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.util.List;
import java.util.stream.Stream;

/**
 * Nodes of 0.6.0 swept the keys of indexes and queues like any others, and later nodes spare them. Nothing says which node
 * did which part of a sweep below feature level 7, so such a sweep <i>may</i> have changed those keys.
 */
public final class OlderSweeps {
    private static final SweepTask COMBINERS =
            SweepTask.newBuilder().setRowPrefix(CombinerQueues.PREFIX_BYTES).build();

    private OlderSweeps() {}

    /** No node of 0.6.0 has committed for it above this. 0 if it has taken no key that it would spare now. */
    public static long end(SweepPlan sweep) {
        SweepTask task = sweep.getTask();
        long from = sweep.getSparesRecipesFrom();
        if (from == 1
                || sweep.getTimestamp() == 0
                || task.getAction() == Action.BACKFILL
                || task.getWithRecipes()
                || task.getDryRun()
                || task.getAgain()) {
            return 0;
        }
        return from == 0 ? SweepPlans.end(sweep) : Math.min(from, SweepPlans.end(sweep));
    }

    /** The keys that only such a node would have taken, for {@link Deletions#took}. */
    public static SweepPlan reach(SweepPlan sweep) {
        SweepTask.Builder task = sweep.getTask().toBuilder()
                .setWithRecipes(true)
                .addSpared(sweep.getTask())
                .addSpared(COMBINERS);
        long bound = SweepPlans.isRule(sweep.getTask())
                ? Math.max(RefillCommits.dueBefore(sweep), sweep.getExpiredBefore())
                : sweep.getTimestamp();
        List<Long> refills = Stream.concat(sweep.getRefillsList().stream(), sweep.getExpiredRefillsList().stream())
                .toList();
        return Deletions.reach(task.build(), Math.min(bound, end(sweep)), refills);
    }
}
