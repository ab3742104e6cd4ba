package io.lhstore.client.engine.coordinator;

import com.google.protobuf.ByteString;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.StoreException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Turns;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.RowCounts;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.SweepMarks;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.request.SweepStep;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the steps of a node's sweeps. Each is an ordinary transaction that reads a page of keys at its start, and writes
 * those. So it meets a conflict if one of them is written after it has looked.
 */
final class SweepSteps {
    /** A scan at a new timestamp has the rows' stage drained first, so starts are taken ahead, and used for a while. */
    private static final int STARTS_AT_ONCE = 256;

    private static final int START_MILLIS = 1000;

    private static final ByteString CLIENT = new ClientTag("lhstore-sweep", "", true).pack();

    private final Engine engine;
    private final Queue<CompletableFuture<Long>> starts = new ArrayDeque<>();
    private long startsTakenAt;

    SweepSteps(Engine engine) {
        this.engine = engine;
    }

    /** Fails only by a bug. */
    CompletableFuture<?> take(SweepStep step) {
        if (step.plan().getCountAt() != 0) {
            return count(step);
        }
        Txn txn = new Txn(engine, null, null);
        return start(step.after())
                .thenCompose(start -> {
                    long lease = step.plan().getLease();
                    return start < lease
                            ? new Attempt(step, txn, start).run()
                            : CompletableFuture.<Runnable>completedFuture(() -> step.lapsed(lease));
                })
                .exceptionally(failure -> () -> giveUp(step, Engine.cause(failure)))
                .thenAccept(ending -> {
                    txn.close();
                    ending.run();
                });
    }

    /** Reads one bucket's ledger for a sweep that was stopped. The read's mark keeps any late step from committing. */
    private CompletableFuture<?> count(SweepStep step) {
        long snapshot = step.plan().getCountAt();
        ScanFilter filter = ScanFilter.newBuilder()
                .setNoKeys(true)
                .setLast(step.lastPosition())
                .setJob(step.job())
                .setPass(step.plan().getTimestamp())
                .build();
        Request.Scan.Builder nothing =
                Request.Scan.newBuilder().setSince(snapshot).setKeysOnly(true).setFilter(filter);
        return engine.call(
                        Calls.request(step.from(), snapshot).setChanges(nothing).setClient(CLIENT), engine.deadline())
                .handle((page, failure) -> {
                    if (failure != null || page.getCode() != Response.Code.OK) {
                        step.failed();
                    } else {
                        step.succeeded(0, page.getSwept(), within(filter, page.getResume()));
                    }
                    return step;
                });
    }

    /** Null if the part ends before it. */
    private static @Nullable ByteString within(ScanFilter filter, ByteString resume) {
        return resume.isEmpty() || ScanFilters.isBeyond(filter, resume) ? null : resume;
    }

    private void giveUp(SweepStep step, Throwable failure) {
        if (!(failure instanceof StoreException)) {
            throw new IllegalStateException(failure);
        }
        starts.clear();
        // The fence waits for a rewind, so it is not the transaction that has grown too old.
        if (failure instanceof SnapshotTooOldException
                && step.plan().getTask().getAction() == SweepTask.Action.REWIND) {
            step.doomed(String.valueOf(failure.getMessage()));
        } else {
            step.failed();
        }
    }

    private CompletableFuture<Long> start(long above) {
        if (starts.isEmpty() || engine.timers.now() - startsTakenAt > START_MILLIS) {
            starts.clear();
            startsTakenAt = engine.timers.now();
            while (starts.size() < STARTS_AT_ONCE) {
                starts.add(engine.timestamp());
            }
        }
        return starts.remove()
                .thenCompose(start -> start > above ? CompletableFuture.completedFuture(start) : engine.timestamp());
    }

    private final class Attempt {
        final SweepStep step;
        final SweepTask task;
        final Txn txn;
        final long start;
        final long deadline = engine.deadline();
        final Request.Scan.Builder scan = Request.Scan.newBuilder();
        final Writes writes = new Writes();
        ByteString resume = ByteString.EMPTY;
        ByteString last = ByteString.EMPTY;
        int keys;
        long counted;

        Attempt(SweepStep step, Txn txn, long start) {
            this.step = step;
            this.txn = txn;
            this.start = start;
            SweepPlan plan = step.plan();
            task = plan.getTask();
            txn.startAt(start);
            writes.trustNames();
            scan.setLimit(step.mostKeys())
                    .setSince(isRewind() ? task.getTo() : 0)
                    .setKeysOnly(!isRewind())
                    .getFilterBuilder()
                    .setWrittenBefore(SweepPlans.bound(plan))
                    .setUndo(isRewind())
                    .setLast(step.lastPosition())
                    .setStoredSince(task.getDropsTable() ? task.getTo() : 0)
                    .setTable(task.getTable().getId())
                    .setRowPrefix(task.getRowPrefix())
                    .setColumnPrefix(task.getColumnPrefix());
            boolean deletesRefills =
                    plan.getRefillsCount() > 0 && task.getAction() != SweepTask.Action.BACKFILL && !task.getDryRun();
            scan.getFilterBuilder()
                    .setSkipUndecided(step.skipsUndecided())
                    .setUnhidden(task.getAgain() || deletesRefills);
            if (plan.getTallied()) {
                scan.getFilterBuilder().setJob(step.job()).setPass(plan.getTimestamp());
                scan.getFilterBuilder().setSkipLost(step.skipsLost());
            }
        }

        private boolean isRewind() {
            return task.getAction() == SweepTask.Action.REWIND;
        }

        /** Gives the call that ends the step. */
        CompletableFuture<Runnable> run() {
            return engine.call(
                            Calls.request(step.from(), start).setChanges(scan).setClient(CLIENT), deadline)
                    .thenCompose(this::choose)
                    .thenCompose(written -> isLastResort() ? commitInTurn() : commit())
                    .thenApply(committed -> () -> step.succeeded(keys, counted, within(scan.getFilter(), resume)));
        }

        private CompletableFuture<Void> choose(Response page) {
            if (page.getCode() != Response.Code.OK) {
                throw Engine.failure(page);
            }
            resume = page.getResume();
            if (!step.skipsUndecided()) {
                page.getGapsList().forEach(step::skipped);
            }
            List<Response.Entry> due = page.getEntriesList().stream()
                    .filter(entry -> isRewind() || SweepPlans.covers(step.plan(), entry.getCommit()))
                    .toList();
            List<ByteString> terms = due.stream()
                    .map(Response.Entry::getKey)
                    .filter(RecipeKeys::isTerm)
                    .toList();
            CompletableFuture<List<Response.Entry>> amended = SweepPlans.expires(task)
                    ? new IdleCounters(txn, writes, step.plan()).amend(due)
                    : isRewind()
                            ? new DeletedVersions(engine, writes, SweepPlans.bound(step.plan()), start).amend(due)
                            : CompletableFuture.completedFuture(due);
            return amended.thenAcceptBoth(
                    engine.lookalikes.among(terms, txn::get),
                    (entries, lookalikes) -> write(page, entries, lookalikes));
        }

        private void write(Response page, List<Response.Entry> due, Set<ByteString> lookalikes) {
            boolean tallied = step.plan().getTallied() && !task.getDryRun();
            for (Response.Entry entry : due) {
                SweepTask asked = lookalikes.contains(entry.getKey()) ? SweepPlans.forLookalikes(task) : task;
                if (task.getDropsTable() && entry.getDeleted()) {
                    continue;
                } else if (SweepPlans.leavesToRecipe(asked, entry.getKey())) {
                    step.leftToRecipe(entry.getKey());
                    continue;
                } else if (task.getAction() == SweepTask.Action.BACKFILL) {
                    writes.delete(
                            tallied
                                    ? SweepMarks.trigger(task.getName(), entry.getKey(), step.job())
                                    : Notices.trigger(task.getName(), entry.getKey(), start));
                } else if (!SweepPlans.takes(asked, entry.getKey())
                        || (entry.getDeleted() && RowCounts.includes(entry.getKey()))) {
                    continue;
                } else {
                    boolean restores = isRewind() && !entry.getDeleted();
                    writes.copy(entry.getKey(), restores ? Optional.of(entry.getValue()) : Optional.empty());
                    if (lookalikes.contains(entry.getKey()) && step.featureLevel() >= FeatureLevel.VOUCHERS) {
                        writes.delete(Notices.voucher(entry.getKey(), start));
                    }
                    if (restores) {
                        notifyCombiner(entry.getKey());
                    }
                }
                keys++;
                last = entry.getKey();
            }
            counted = !tallied ? keys : page.hasSwept() ? page.getSwept() + keys : 0;
            if (tallied && keys > 0) {
                writes.deleteAsPrimary(SweepMarks.tally(
                        Keys.position(last), step.job(), step.plan().getTimestamp(), keys, start));
                // However the bucket splits, the next step is then in the one that has this tally.
                resume = page.hasSwept() ? resume : last.concat(ByteString.copyFrom(new byte[1]));
            }
        }

        /** Additions that come back must be folded again. This node may not have heard of their combiner's definition. */
        private void notifyCombiner(ByteString key) {
            String combiner = CombinerQueues.ownerOf(key);
            if (combiner != null) {
                writes.delete(Notices.trigger(combiner, RowSpan.rowOf(key), start));
            }
        }

        /** Failures have shrunk the step to one key. One that skips undecided locks must not wait for any. */
        private boolean isLastResort() {
            return scan.getLimit() == 1 && keys == 1 && !step.skipsUndecided() && !task.getDryRun();
        }

        /** Writers that lock the key and never commit leave it due, and could otherwise refuse every step. */
        private CompletableFuture<Long> commitInTurn() {
            // A transaction gives up its turn on a key that it does not write.
            Turns turns = writes.view().containsKey(last) ? txn.turns() : new Turns(engine);
            turns.want(last, start);
            return turns.acquire(deadline)
                    .thenCompose(granted -> commit())
                    .whenComplete((committed, failure) -> turns.releaseAll());
        }

        private CompletableFuture<Long> commit() {
            if (task.getDryRun()) {
                return CompletableFuture.completedFuture(start);
            }

            return txn.commit(writes, commit -> {
                commit.sendFor(CLIENT);
                return commit.runUpTo(() -> step.plan().getLease());
            });
        }
    }
}
