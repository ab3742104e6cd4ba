package io.lhstore.core.recovery;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.replica.Rebuilder;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.BucketService;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.StrandedList;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtRange;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RecoveryReport;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.StrandedTransaction;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's part in the table's recovery. It keeps nothing that it can't work out again after a restart. */
public final class RecoveryDuties {
    /** Every node reports all that it has done, so reports are rarer in a large cluster. */
    private static final int REPORT_MILLIS_PER_NODE = 2;

    private static final int TIDY_MILLIS = 5000;

    private final Context context;
    private final Replicas replicas;
    private final HighWater highWater;
    private final Function<Lineage, @Nullable String> adopt;

    private RecoveryPlan plan = RecoveryPlan.getDefaultInstance();

    /** The step in which this start last gauged, by a table that is no older than itself. */
    private RecoveryPlan gauged = RecoveryPlan.getDefaultInstance();

    private Findings findings = new Findings();
    private StrandedList listed = new StrandedList();
    private ReportPages pages;
    private OldLocks locks;
    private DoubtReview review;
    private boolean searching;
    private long tidyAt;
    private long nextAt;

    /** @param adopt moves the node on to a generation, or says why it can't */
    public RecoveryDuties(
            Context context, Replicas replicas, HighWater highWater, Function<Lineage, @Nullable String> adopt) {
        this.context = context;
        this.replicas = replicas;
        this.highWater = highWater;
        this.adopt = adopt;
        pages = newPages();
        locks = new OldLocks(context, plan, listed);
        review = new DoubtReview(context, findings, batchBytes());
    }

    private int batchBytes() {
        return context.settings.getInt(Setting.BATCH_BYTES);
    }

    private ReportPages newPages() {
        return new ReportPages(context, findings, () -> nextAt = 0);
    }

    /** With no control group to record it, a plan is recorded in the very step that rebuilds one. */
    public Response.Builder rebuildControl(RecoveryPlan order) {
        Response.Builder answer = Response.newBuilder();
        Rebuilder rebuilder = new Rebuilder(context, replicas, order);
        if (context.generation() == RecoveryPlans.id(order)) {
            return answer;
        } else if (RecoveryPlans.isFromOlderCommand(order, context.layout)) {
            return answer.setCode(Code.INVALID).setDetail(RecoveryPlans.OLDER_COMMAND);
        } else if (context.layout.version() < order.getTableVersion()) {
            return answer.setCode(Code.RETRY)
                    .setDetail(Loops.name(context.self(), context.layout) + " has yet to get the newest table");
        } else if (!rebuilder.isLost(Groups.CONTROL)) {
            return answer.setCode(Code.INVALID).setDetail("the control group is not lost, or not to be rebuilt here");
        }
        String problem = adopt.apply(order.getLineage());
        if (context.generation() != RecoveryPlans.id(order)) {
            return answer.setCode(Code.INVALID).setDetail(problem != null ? problem : "a later recovery has begun");
        }
        rebuilder.rebuildControl();
        return answer;
    }

    public void tick() {
        RecoveryPlan recorded = context.layout.recovery();
        if (!RecoveryPlans.isSameStep(recorded, plan)) {
            plan = recorded;
            findings = new Findings();
            pages = newPages();
            if (context.layout.listings().size() < plan.getListings()) {
                throw new IllegalStateException("table version " + context.layout.version() + " lacks a listing");
            }
            listed = RecoveryPlans.isRunning(plan)
                    ? StrandedList.of(plan, context.layout.listings())
                    : new StrandedList();
            locks = new OldLocks(context, plan, listed);
            review = new DoubtReview(context, findings, batchBytes());
            nextAt = 0;
            var _ = adopt.apply(plan.getLineage());
        }
        if (plan.hasLineage() && context.now() >= tidyAt) {
            tidyAt = context.now() + TIDY_MILLIS;
            tidy();
        }
        // The generation may be ahead of the table, and then this plan has been replaced.
        if (!RecoveryPlans.hasWork(plan)
                || context.generation() != RecoveryPlans.id(plan)
                || RecoveryPlans.awaitsLevel(plan, context.layout)
                || context.now() < nextAt) {
            return;
        }
        nextAt = context.now()
                + Math.max(
                        context.settings.get(Setting.HEARTBEAT_MILLIS),
                        (long) REPORT_MILLIS_PER_NODE * context.layout.members().size());
        RecoveryReport.Builder report = RecoveryReport.newBuilder()
                .setId(RecoveryPlans.id(plan))
                .setStep(plan.getStep())
                .setNode(context.self());
        work(report);
        pages.send(report);
    }

    private void tidy() {
        for (Replica replica : replicas.all()) {
            if (replica.service() instanceof BucketService service
                    && replica.machine() instanceof Bucket bucket
                    && !bucket.doubts().isEmpty()) {
                DoubtReview.tidy(bucket, service, context.layout, batchBytes());
            }
        }
    }

    /**
     * If not, an earlier start may have rebuilt the oracle on a disk that is gone, and issued timestamps above the plan's
     * highest. A gauge in this stage's report asks for all nodes to be gauged again.
     */
    private boolean hasJustGauged() {
        return RecoveryPlans.id(gauged) == RecoveryPlans.id(plan) && gauged.getStep() + 1 == plan.getStep();
    }

    private void work(RecoveryReport.Builder report) {
        Rebuilder rebuilder = new Rebuilder(context, replicas, plan);
        switch (plan.getStage()) {
            case GAUGING -> {
                report.setHighest(highWater.gauge(replicas));
                gauged = replicas.confirmedTable.isConfirmed() ? plan : gauged;
            }
            case TIMING -> {
                if (hasJustGauged()) {
                    rebuilder.rebuildOracle();
                } else if (rebuilder.isLost(Groups.ORACLE)) {
                    report.setHighest(highWater.gauge(replicas));
                }
            }
            case SEALING -> {
                readSurvivors();
                // Any later, and its ancestor's rebuilding could give it back a majority that has not been sealed.
                if (rebuilder.lostBuckets().stream()
                        .filter(LostGroup::getStalled)
                        .allMatch(lost -> findings.mended.covers(rangeOf(lost)))) {
                    rebuilder.rebuildBuckets(LostGroup::getStalled);
                }
                plan.getGroupsList().stream().filter(LostGroup::getStalled).forEach(rebuilder::makeWayForHost);
                forEachLed(locks::seal);
            }
            case REBUILDING -> {
                rebuilder.rebuildBuckets(_ -> true);
                forEachLed((bucket, service) -> locks.settle(bucket, service, findings) && isInTable(bucket));
            }
            case SEARCHING -> search();
            case SETTLING -> forEachLed((bucket, service) -> locks.settle(bucket, service, findings));
            case DONE -> review();
            case UNRECOGNIZED -> {}
        }
    }

    private void forEachLed(BiPredicate<Bucket, BucketService> finishes) {
        for (Replica replica : replicas.all()) {
            if (replica.service() instanceof BucketService service
                    && replica.machine() instanceof Bucket bucket
                    && !findings.done.covers(bucket.range())
                    && finishes.test(bucket, service)) {
                findings.done.add(bucket.range());
            }
        }
    }

    /** Until the table shows a rebuilt bucket's new home, clients can't find it. */
    private boolean isInTable(Bucket bucket) {
        Placement placement = context.layout.placement(bucket.number());
        long index = replicas.obtain(bucket.number()).raft().applied();
        return RecoveryPlans.find(plan, bucket.number()).isEmpty()
                || (placement != null && !Generations.isReplaced(placement.getConfigIndex(), index));
    }

    /** One bucket at a time, where it is led. A deposed leader that has not seen the seal may lack a commit too. */
    private void search() {
        if (searching || plan.getStage() != RecoveryPlan.Stage.SEARCHING) {
            return;
        }
        for (Replica replica : replicas.all()) {
            if (replica.service() != null
                    && replica.machine() instanceof Bucket bucket
                    && bucket.fence() >= plan.getTimestamp()
                    && !findings.done.covers(bucket.range())) {
                LongOpenHashSet starts = LongOpenHashSet.toSet(listed.all().stream()
                        .filter(transaction -> !transaction.getDecided())
                        .mapToLong(StrandedTransaction::getStart));
                Findings step = findings;
                Range range = bucket.range();
                read(replica, range, new CommitSearch(starts, step)::read, () -> step.done.add(range), this::search);
                return;
            }
        }
    }

    /** Before they are rebuilt, since a lock that is settled afterwards would look like the proof of a whole transaction. */
    private void readSurvivors() {
        if (plan.getStage() != RecoveryPlan.Stage.SEALING) {
            return;
        }
        List<DoubtRange> doubted = Doubts.ofRecovery(plan, plan.getTimestamp())
                .map(Doubt::getRangesList)
                .orElse(List.of());
        for (LostGroup lost : new Rebuilder(context, replicas, plan).lostBuckets()) {
            Range range = rangeOf(lost);
            if (!isMended(range) || lost.getStalled()) {
                // A stalled bucket is done once it is rebuilt and sealed, or else if this step has to be repeated.
                if (!findings.outdated.isEmpty()) {
                    findings.done.add(range);
                }
                continue;
            }
            DoubtRange doubt = doubted.stream()
                    .filter(each -> Doubts.range(each).equals(range))
                    .findFirst()
                    .orElse(null);
            Replica survivor = replicas.holding(range.first());
            if (doubt == null || survivor == null || !(survivor.machine() instanceof Bucket bucket)) {
                findings.done.add(range);
            } else if (!searching && !findings.done.covers(range)) {
                WholeTransactions whole = new WholeTransactions(doubt);
                whole.readLog(survivor, bucket);
                Findings step = findings;
                Runnable report = () -> {
                    step.survived.put(range.first(), whole.result());
                    step.done.add(range);
                };
                read(survivor, range, whole::readRow, report, this::readSurvivors);
            }
        }
    }

    private static Range rangeOf(LostGroup lost) {
        return Range.of(lost.getGroup(), lost.getLevel());
    }

    /** The rebuilding deletes the other replicas that are left, so the survivor's damage must be found and mended first. */
    private boolean isMended(Range range) {
        if (findings.mended.covers(range)) {
            return true;
        }
        Replica survivor = replicas.holding(range.first());
        List<RowChange.Hole> older = survivor != null
                        && RecoveryPlans.readsSurvivor(context.layout, context.self(), range.first())
                        && isAnyOtherLeft(survivor.raft().configuration())
                        && !Plants.isOn("recovery-reads-no-survivor")
                ? context.rows.mending().mendSurvivor(range, this::readSurvivors)
                : List.of();
        if (older == null) {
            return false;
        } else if (older.isEmpty()) {
            findings.mended.add(range);
        }
        for (RowChange.Hole hole : older) {
            findings.outdated.add(
                    Doubts.ofOlderRows(hole.span().positions(), hole.through()).build());
        }
        return older.isEmpty();
    }

    private boolean isAnyOtherLeft(Configuration members) {
        return Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
                .anyMatch(node -> node != context.self() && !plan.getLostList().contains(node));
    }

    private void review() {
        if (RecoveryPlans.isRunning(plan) || !RecoveryPlans.hasWork(plan)) {
            return;
        }
        for (Replica replica : replicas.all()) {
            if (replica.service() instanceof BucketService service
                    && replica.machine() instanceof Bucket bucket
                    && !findings.done.covers(bucket.range())
                    && review.isDue(bucket, service)
                    && (!review.needsRows() || review.seal(bucket, service))
                    && !searching) {
                DoubtReview step = review;
                TornKeys torn = step.newSearch(bucket);
                Range range = bucket.range();
                Runnable propose = () -> step.propose(replica, service, range, torn);
                if (step.needsRows()) {
                    read(replica, range, torn::read, propose, this::review);
                } else {
                    propose.run();
                }
            }
        }
    }

    /** One pass at a time. One that has not seen all is begun again at a later tick. */
    private void read(Replica replica, Range range, Consumer<RowChange> visitor, Runnable sawAll, Runnable next) {
        searching = true;
        new RowPass(context.rows, batchBytes()).run(replica, range, visitor, isWhole -> {
            searching = false;
            if (isWhole) {
                sawAll.run();
                next.run();
            }
        });
    }
}
