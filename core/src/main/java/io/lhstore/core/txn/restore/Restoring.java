package io.lhstore.core.txn.restore;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Availability;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.io.Rows;
import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.standby.StaleKeys;
import io.lhstore.core.txn.view.Cells;
import io.lhstore.core.txn.view.Gate;
import io.lhstore.core.txn.view.Lease;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.table.StandbySnapshots;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.CopyProgress;
import io.lhstore.protocol.wire.DoubtState;
import io.lhstore.protocol.wire.ParkOrder;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.RestoreStep;
import io.lhstore.protocol.wire.RestoreStep.Kind;
import io.lhstore.protocol.wire.Unloading;
import org.jspecify.annotations.Nullable;

/**
 * Takes a bucket through the steps that the table's restore asks for. Each step is the last entry of its tenure, so no
 * call that began before it is answered after it. A bucket's steps only go forward, however old its leader's table is.
 */
public final class Restoring {

    private final Bucket bucket;
    private final Availability availability;
    private final Tenure tenure;
    private final Context context;
    private final Cells cells;
    private final Lease lease;
    private final OracleWatch oracle;
    private final Gate gate;
    private final Unloader unloader;
    private boolean leasesOver;

    private boolean searching;

    private @Nullable Kind found;

    public Restoring(Bucket bucket, Tenure tenure, Cells cells, Lease lease, OracleWatch oracle, Gate gate) {
        this.bucket = bucket;
        this.tenure = tenure;
        this.cells = cells;
        this.lease = lease;
        this.oracle = oracle;
        this.gate = gate;
        availability = bucket.availability();
        context = tenure.context();
        unloader = new Unloader(bucket, tenure, cells.proposals);
        ClusterJob job = job();
        if (job != null && due(job) == Kind.SPOILED) {
            // A recovery may have set it back to before it was closed.
            gate.shut();
        }
    }

    public boolean isIdle() {
        ClusterJob job = job();
        return availability.unloading() == null && !gate.isOutdated() && (job == null || due(job) == Kind.NONE);
    }

    /** Proposes the next step, if it can be taken. Returns whether the tenure must end. */
    public boolean step() {
        Unloading unloading = availability.unloading();
        if (unloading != null) {
            return unload(unloading);
        }
        if (gate.isLeftEmpty() && cells.isIdle()) {
            cells.proposals.add(
                    new BucketCommand.Step(
                            availability.step().toBuilder().setLost(true).build()),
                    null);
            return true;
        }
        ClusterJob job = job();
        Kind kind = job == null ? Kind.NONE : due(job);
        if (job == null || kind == Kind.NONE) {
            return gate.isOutdated() && !gate.isLeftEmpty();
        }
        if (kind == Kind.CLOSED) {
            kind = close();
        }
        if (kind == null) {
            return false;
        }
        RestoreStep step = RestoreStep.newBuilder()
                .setRound(job.getRound())
                .setKind(kind)
                .setTimestamp(job.getRestore().getTimestamp())
                .setLost(availability.isClosed() && availability.step().getRound() < job.getId())
                // Before all buckets have closed again, a rebuilt control group may have forgotten that they opened.
                .setServed(hasServedUntil(job) && (kind != Kind.RELEASED || isIntactFor(job)))
                .build();
        if (kind == Kind.OPENED && job.getRestore().hasStandby()) {
            step = step.toBuilder().setCopy(promotion(StandbyPlans.whole(job))).build();
            if (lastSnapshot(StandbyPlans.whole(job)) < StandbyPlans.whole(job)) {
                StaleKeys.refusal(bucket, context.layout).forEach(refusal -> cells.proposals.add(refusal, null));
                parkLoaded(job.getRestore());
            }
        }
        if (kind == Kind.OPENED && !Restorations.isWhole(job.getRestore())) {
            prepareOpening(job.getRestore());
        }
        boolean spares = bucket.pending().shelf().isInUse() && !Plants.isOn("restore-clears-the-shelf");
        cells.proposals.add(spares ? new BucketCommand.SparingStep(step) : new BucketCommand.Step(step), null);
        return true;
    }

    /** The table that opens a refill says which of its keys are hidden or in doubt, so no leader may serve by an older one. */
    private void prepareOpening(RestorePlan refill) {
        if (context.layout.featureLevel() < FeatureLevel.DOUBTS) {
            return;
        }
        DoubtState.Builder table = DoubtState.newBuilder().setTableVersion(context.layout.version());
        cells.proposals.add(new BucketCommand.Doubts(table.build()), null);
        if (Restorations.isBesideNewerKeys(refill)) {
            parkLoaded(refill);
        }
    }

    /** Other buckets have newer keys, and among them the writes of runs whose notifications are back in this one. */
    private void parkLoaded(RestorePlan plan) {
        if (context.layout.featureLevel() >= Parked.LEVEL
                && bucket.pending().observers().getObserversCount() > 0) {
            ParkOrder.Builder loaded = ParkOrder.newBuilder().setBelow(plan.getTimestamp() + 1);
            cells.proposals.add(new BucketCommand.Park(loaded.build()), null);
        }
    }

    /** Whether it is a whole restore, and the bucket had all its data when that began. */
    private boolean hasServedUntil(ClusterJob job) {
        if (job.getRestore().getFoundEmpty()) {
            // One that was rebuilt without a survivor has no step that says so.
            return true;
        }
        RestoreStep last = availability.step();
        return Restorations.isWhole(job.getRestore())
                && (last.getRound() < job.getId() ? !availability.isClosed() : last.getServed() && !last.getLost());
    }

    /** Whatever the table says by now: the bucket lacks some of its loads. */
    private boolean unload(Unloading unloading) {
        Range left = availability.leftToUnload(bucket.range());
        if (left == null) {
            cells.proposals.add(new BucketCommand.Step(unloading.getStep()), null);
        } else {
            unloader.proceed(left, unloading.getLoadedAt());
        }
        return left == null;
    }

    /** Whether it is closed for this round, and has all that the round has loaded into it. */
    boolean isIntactFor(ClusterJob job) {
        return availability.unloading() == null
                && availability.step().getRound() == job.getRound()
                && availability.step().getKind() == Kind.CLOSED
                // A standby's bucket has its progress in its own log.
                && (job.getRestore().hasStandby()
                        ? !job.getRestore().getStandby().getPromoting() || lastSnapshot(StandbyPlans.whole(job)) != 0
                        : bucket.doubt() < job.getRestore().getTimestamp() || Plants.isOn("restore-ignores-rebuild"));
    }

    /** The running one, unless a recovery has set the bucket back to before the end of a whole restore. */
    private @Nullable ClusterJob job() {
        if (bucket.doubt() != 0 && !Plants.isOn("restore-forgotten-by-survivor")) {
            for (ClusterJob job : context.layout.jobs()) {
                if (Restorations.hasOpenedWhole(job) && hasMissed(job)) {
                    return job;
                }
            }
        }
        return Restorations.running(context.layout.jobs());
    }

    /** An ordinary restore's closed bucket may lack pages, so it awaits its data. A standby's knows what it has. */
    private boolean hasMissed(ClusterJob opened) {
        long round = availability.step().getRound();
        return availability.isClosed()
                ? availability.hasWholeCopy() && round == opened.getRound()
                : round < opened.getRound();
    }

    private Kind due(ClusterJob job) {
        RestorePlan plan = job.getRestore();
        RestoreStep last = availability.step();
        boolean behind = last.getRound() < job.getRound();
        boolean waiting = last.getRound() == job.getRound() && last.getKind() == Kind.CLOSED;
        if (last.getRound() == job.getRound() && last.getKind() == Kind.SPOILED && StandbyPlans.copiesAgain(job)) {
            return Kind.CLOSED;
        } else if (!(behind || waiting) || Restorations.ranges(plan).stream().noneMatch(bucket.range()::overlaps)) {
            return Kind.NONE;
        }
        return switch (plan.getPhase()) {
            case CLOSING -> {
                boolean mayClose = Restorations.isWhole(plan)
                        || ((availability.isClosed() || Plants.isOn("refill-after-opening")) && isWithin(plan));
                yield waiting ? Kind.NONE : mayClose ? Kind.CLOSED : Kind.OCCUPIED;
            }
            case LOADING -> isIntactFor(job) ? Kind.NONE : Kind.SPOILED;
            case OPENING -> isIntactFor(job) ? opening(plan) : Kind.SPOILED;
            case UNDOING, UNRECOGNIZED -> mayHaveOpened(job) ? Kind.SPOILED : Kind.RELEASED;
        };
    }

    /** Only an operator may then decide that the rebuilt bucket is empty. */
    private boolean mayHaveOpened(ClusterJob job) {
        return bucket.doubt() != 0 && Restorations.mayHaveOpened(job, context.layout);
    }

    /** The change of the table that began a promotion has defined the observers. */
    private Kind opening(RestorePlan plan) {
        boolean defined = bucket.pending().observers().getVersion()
                >= context.layout.observers().getVersion();
        return !plan.hasStandby() || defined ? Kind.OPENED : Kind.NONE;
    }

    /** Only a recovery leaves a bucket behind the others. */
    private CopyProgress.Builder promotion(long whole) {
        long own = lastSnapshot(whole);
        return CopyProgress.newBuilder()
                .setStage(CopyProgress.Stage.TAKING_BACK)
                .setKept(own < whole && own > context.safePoint() ? own : whole);
    }

    private long lastSnapshot(long whole) {
        return StandbySnapshots.lastIn(availability.step().getCopy(), whole);
    }

    private boolean isWithin(RestorePlan plan) {
        Range own = bucket.range();
        return Restorations.ranges(plan).stream()
                .anyMatch(range -> range.contains(own.first()) && range.contains(own.last()));
    }

    /** Null until no transaction is at work here, no earlier leader can answer, and it is known whether there is a key. */
    private @Nullable Kind close() {
        gate.shut();
        if (!leasesOver && !Plants.isOn("restore-ignores-leases")) {
            if (lease.floor() != 0) {
                oracle.pass(tenure, lease.floor(), _ -> leasesOver = true);
            }
            return null;
        } else if (availability.isClosed()) {
            return Kind.CLOSED;
        } else if (!searching && (cells.isIdle() || Plants.isOn("restore-ignores-locks"))) {
            searching = true;
            search(Keys.startOf(bucket.range().first()));
        }
        return found;
    }

    private void search(ByteString from) {
        long last = bucket.range().last();
        context.rows.inBulk(
                (Rows rows) -> rows.scan(
                        from,
                        ByteString.EMPTY,
                        last,
                        Long.MAX_VALUE,
                        1,
                        1,
                        key -> !KeyKind.of(key).isInternal()),
                tenure.whileLasting((Rows.Page page) -> {
                    ByteString resume = page.resume();
                    if (!page.versions().isEmpty()) {
                        found = Plants.isOn("restore-ignores-keys") ? Kind.CLOSED : Kind.OCCUPIED;
                    } else if (resume == null) {
                        found = Kind.CLOSED;
                    } else {
                        search(resume);
                    }
                }));
    }
}
