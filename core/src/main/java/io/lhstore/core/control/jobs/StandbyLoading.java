package io.lhstore.core.control.jobs;

import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.CopyProgress;
import io.lhstore.protocol.wire.RestoreStep;
import io.lhstore.protocol.wire.StandbyPlan;
import org.jspecify.annotations.Nullable;

/** The loading phase of a standby's job: it hears how far the buckets are, and ends with a promotion. */
final class StandbyLoading {
    private final Layout layout;
    private final StandbyProgress progress = new StandbyProgress();
    private RangeSet copied = new RangeSet();
    private long copying;
    private boolean left;
    private @Nullable StandbyRounds rounds;

    StandbyLoading(Layout layout) {
        this.layout = layout;
    }

    void hear(int bucket, RestoreStep step, Range range) {
        CopyProgress copy = step.getCopy();
        progress.hear(bucket, copy);
        if (copy.getWhole() > copying) {
            copying = copy.getWhole();
            copied = new RangeSet();
        }
        if (copy.getWhole() == copying) {
            copied.add(range);
        }
    }

    /** Returns why the job must start over, or null. A whole snapshot is never given up: the source may be gone. */
    @Nullable
    String review(ClusterJob.Builder job, Context context) {
        StandbyPlan.Builder plan = job.getRestoreBuilder().getStandbyBuilder();
        if (plan.getRecovery() != RecoveryPlans.id(layout.recovery())) {
            if (!plan.hasWhole()) {
                return "the standby was recovered during its first copy";
            }
            plan.setStopped("it was recovered, so the buckets that were rebuilt may lack a part of its snapshot");
        }
        if (plan.getPromoting() || !plan.getStopped().isEmpty()) {
            job.clearTrouble();
            return null;
        }
        if (rounds == null) {
            rounds = new StandbyRounds(layout, context, job, progress);
        }
        if (plan.hasNext()
                && !plan.getNext().hasPresumed()
                && copying == plan.getNext().getTimestamp()
                && copied.covers(Range.ALL)) {
            rounds.complete();
        }
        return rounds.review();
    }

    /** Not before the end of the loading is durable: another leader might else go on with it. */
    void leave(ClusterJob.Builder job, Context context) {
        ClusterJob durable = StandbyPlans.running(layout.jobs());
        if (!left
                && durable != null
                && durable.getRestore().getPhase() == job.getRestore().getPhase()) {
            left = true;
            new StandbyRounds(layout, context, job, progress).leave();
        }
    }
}
