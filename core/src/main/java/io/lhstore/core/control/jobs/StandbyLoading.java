package io.lhstore.core.control.jobs;

import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.table.StandbySnapshots;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.CopyProgress;
import io.lhstore.protocol.wire.RestoreStep;
import io.lhstore.protocol.wire.StandbyPlan;
import org.jspecify.annotations.Nullable;

/** The loading phase of a standby's job: it hears how far the buckets are, and ends with a promotion. */
final class StandbyLoading {
    private static final String LEADERLESS = "it waits until every bucket has a leader. If `lhstore status` shows one"
            + " that has lost its majority, bring its nodes back or run `lhstore recover`";

    private final Layout layout;
    private final StandbyProgress progress = new StandbyProgress();

    /** The buckets whose leaders have spoken since the promotion was ordered. */
    private final RangeSet heard = new RangeSet();

    /** The earliest last snapshot of any bucket, since the standby's own recovery. */
    private long earliest = Long.MAX_VALUE;

    private RangeSet copied = new RangeSet();
    private long copying;
    private boolean left;
    private boolean released;
    private @Nullable StandbyRounds rounds;

    StandbyLoading(Layout layout) {
        this.layout = layout;
    }

    void hear(int bucket, RestoreStep step, Range range) {
        CopyProgress copy = step.getCopy();
        progress.hear(bucket, copy);
        if (StandbyPlans.isAboutToOpen(layout.jobs())) {
            heard.add(range);
        }
        if (copy.getWhole() != 0 && StandbyPlans.isRecovered(layout)) {
            earliest = Math.min(earliest, copy.getWhole());
        }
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
            if (!plan.getPromoting()) {
                plan.setStopped(
                        StandbyPlans.RECOVERED + ", so the buckets that were rebuilt may lack a part of its snapshot");
            }
        }
        if (plan.getPromoting() || !plan.getStopped().isEmpty()) {
            job.setTrouble(plan.getPromoting() && !heard.covers(Range.ALL) ? LEADERLESS : "");
            ClusterJob durable = StandbyPlans.running(layout.jobs());
            if (!released
                    && durable != null
                    && !durable.getRestore().getStandby().getStopped().isEmpty()) {
                released = true;
                new StandbyRounds(layout, context, job, progress).releaseHold();
            }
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

    /**
     * For a promotion: goes back to the last snapshot that a recovery has left in all buckets. A bucket without a
     * leader may yet need one, and there is no going back once another has served.
     *
     * @param fence as the table's next version has it
     * @return false while that is not known
     */
    boolean findCommonSnapshot(StandbyPlan.Builder plan, long fence) {
        if (!heard.covers(Range.ALL)) {
            return false;
        } else if (!StandbyPlans.isRecovered(layout)) {
            return true;
        } else if (RecoveryPlans.isRunning(layout.recovery())) {
            return false;
        } else if (earliest >= plan.getWhole().getTimestamp()) {
            return true;
        }
        long common = StandbySnapshots.lastUpTo(plan.build(), earliest);
        if (common != 0 && StandbyPlans.pin(common) >= fence) {
            StandbySnapshots.goBack(plan, common);
            plan.setStopped(StandbyPlans.RECOVERED + ", and has gone back to the last snapshot that all buckets had");
        } else {
            plan.setStopped(StandbyPlans.RECOVERED + ", and some buckets were left with the snapshot at " + earliest
                    + ", which the others no longer had. Transactions since then may be there in part");
        }
        return true;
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
