package io.lhstore.core.control.jobs;

import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.table.FeatureLevel;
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

    /** As release 0.6.0 left it. */
    private static final String STOPPED =
            StandbyPlans.RECOVERED + ", so the buckets that were rebuilt may lack a part of its snapshot";

    private static final String CATCHING_UP =
            StandbyPlans.RECOVERED + ", and its rebuilt buckets have yet to catch up with the source";

    private final Layout layout;
    private final ObserverCatalog observers;
    private final TableCatalog tables;
    private final StandbyProgress progress = new StandbyProgress();

    /** The buckets whose leaders have spoken since the promotion was ordered. */
    private final RangeSet heard = new RangeSet();

    /** The last snapshot that all buckets have, up to the whole one. Only those with some snapshot count. */
    private long earliest = Long.MAX_VALUE;

    /** A bucket had none, since it had no survivor. */
    private boolean oneLacksAll;

    private RangeSet copied = new RangeSet();
    private long copying;
    private boolean left;
    private boolean released;
    private @Nullable StandbyRounds rounds;

    StandbyLoading(Layout layout, ObserverCatalog observers, TableCatalog tables) {
        this.observers = observers;
        this.tables = tables;
        this.layout = layout;
    }

    void hear(int bucket, RestoreStep step, Range range) {
        CopyProgress copy = step.getCopy();
        progress.hear(bucket, copy);
        if (StandbyPlans.isAboutToOpen(layout.jobs())) {
            heard.add(range);
        }
        ClusterJob job = StandbyPlans.running(layout.jobs());
        if (job != null && StandbyPlans.isRecovered(layout)) {
            long last = StandbySnapshots.lastIn(copy, StandbyPlans.whole(job));
            oneLacksAll |= last == 0;
            earliest = last == 0 ? earliest : Math.min(earliest, last);
        } else {
            earliest = Long.MAX_VALUE;
            oneLacksAll = false;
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
        boolean isRecovered = plan.getRecovery() != RecoveryPlans.id(layout.recovery());
        if (isRecovered && !plan.hasWhole()) {
            return "the standby was recovered during its first copy";
        } else if (isRecovered && !plan.getPromoting()) {
            if (layout.featureLevel() < StandbyPlans.RECOPY_LEVEL) {
                return null;
            }
            allowForRecovery(plan);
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
            if (isRecovered) {
                StandbySnapshots.forgetAfter(
                        plan.setRecovery(plan.getNext().getRecovery()), oneLacksAll ? 0 : earliest);
                job.clearTrouble();
                isRecovered = false;
            }
            tables.replace(plan.getNext().getTablesList(), plan.getNext().getTimestamp());
            plan.getNextBuilder().clearTables();
            rounds.complete();
        }
        String spoiled = isRecovered && RecoveryPlans.isRunning(layout.recovery()) ? null : rounds.review();
        if (isRecovered && !job.getTrouble().startsWith(CATCHING_UP)) {
            job.setTrouble(CATCHING_UP + (job.getTrouble().isEmpty() ? "" : ": " + job.getTrouble()));
        }
        return spoiled;
    }

    /** Lost replicas may have reported a snapshot that was begun before the recovery's end, so only a later one counts. */
    private void allowForRecovery(StandbyPlan.Builder plan) {
        if (plan.getStopped().equals(STOPPED)) {
            plan.clearStopped();
        }
        if (plan.getNext().getRecovery() != RecoveryPlans.id(layout.recovery())) {
            plan.clearNext().setTorn(true);
        }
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
        if (common != 0 && StandbyPlans.pin(common) >= fence && tables.knowsAllAt(common)) {
            StandbySnapshots.goBack(plan, common);
            tables.replace(tables.catalog().at(common), common);
            plan.setStopped(StandbyPlans.RECOVERED + ", and has gone back to the last snapshot that all buckets had");
        } else if (layout.featureLevel() < FeatureLevel.DOUBTS) {
            plan.setStopped(StandbyPlans.RECOVERED + ", so a promotion must refuse some buckets' keys, and "
                    + FeatureLevel.advice(FeatureLevel.DOUBTS));
            return false;
        } else {
            observers.defineParked();
            plan.setStopped(StandbyPlans.RECOVERED + ", and some buckets were left with the snapshot at " + earliest
                    + ", which the others no longer had. Their keys are refused: see `lhstore doubts`");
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
