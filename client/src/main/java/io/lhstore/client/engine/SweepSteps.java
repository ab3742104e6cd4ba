package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.StoreException;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.SweepStep;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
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

    /** A value may have megabytes, and nobody knows before it has come. */
    private static final int OLD_VALUES_AT_ONCE = 4;

    private static final int TRANSACTION_BYTES = 256 << 10;

    private final Engine engine;
    private final Queue<CompletableFuture<Long>> starts = new ArrayDeque<>();
    private long startsTakenAt;

    SweepSteps(Engine engine) {
        this.engine = engine;
    }

    /** Fails only by a bug. */
    CompletableFuture<?> take(SweepStep step) {
        Txn txn = new Txn(engine, null, null);
        return start(step.plan().getTimestamp())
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

        Attempt(SweepStep step, Txn txn, long start) {
            this.step = step;
            this.txn = txn;
            this.start = start;
            SweepPlan plan = step.plan();
            task = plan.getTask();
            txn.startAt(start);
            scan.setLimit(step.mostKeys())
                    .setSince(isRewind() ? task.getTo() : 0)
                    .setKeysOnly(!isRewind())
                    .getFilterBuilder()
                    .setWrittenBefore(plan.getWrittenBefore())
                    .setLast(step.lastPosition())
                    .setRowPrefix(task.getRowPrefix())
                    .setColumnPrefix(task.getColumnPrefix());
        }

        private boolean isRewind() {
            return task.getAction() == SweepTask.Action.REWIND;
        }

        private boolean hasMore() {
            return !resume.isEmpty() && !ScanFilters.isBeyond(scan.getFilter(), resume);
        }

        /** Gives the call that ends the step. */
        CompletableFuture<Runnable> run() {
            return engine.call(Engine.request(step.from(), start).setChanges(scan), deadline)
                    .thenCompose(this::write)
                    .thenCompose(written -> commit())
                    .thenApply(committed -> () -> step.succeeded(writes.view().size(), hasMore() ? resume : null));
        }

        private CompletableFuture<Void> write(Response page) {
            if (page.getCode() != Response.Code.OK) {
                throw Engine.failure(page);
            }
            resume = page.getResume();
            if (isRewind()) {
                return putBack(page.getEntriesList());
            }
            for (Response.Entry entry : page.getEntriesList()) {
                writes.delete(
                        task.getAction() == SweepTask.Action.BACKFILL
                                ? Notices.trigger(task.getName(), entry.getKey(), start)
                                : entry.getKey());
            }
            return CompletableFuture.completedFuture(null);
        }

        private CompletableFuture<Void> putBack(List<Response.Entry> changed) {
            if (changed.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            } else if (writes.bytes() > TRANSACTION_BYTES) {
                resume = changed.get(0).getKey();
                return CompletableFuture.completedFuture(null);
            }
            List<ByteString> keys = changed.stream()
                    .limit(OLD_VALUES_AT_ONCE)
                    .map(Response.Entry::getKey)
                    .toList();
            step.sending(keys.size());
            return Txn.getEach(engine, keys, task.getTo(), deadline, (index, old) -> putBack(changed.get(index), old))
                    .thenCompose(read -> putBack(changed.subList(keys.size(), changed.size())));
        }

        private @Nullable StoreException putBack(Response.Entry now, Response old) {
            if (old.getCode() != Response.Code.OK) {
                return Engine.failure(old);
            }
            if (old.hasValue() == now.getDeleted() || !old.getValue().equals(now.getValue())) {
                writes.copy(now.getKey(), old.hasValue() ? Optional.of(old.getValue()) : Optional.empty());
            }
            return null;
        }

        private CompletableFuture<Long> commit() {
            if (task.getDryRun()) {
                return CompletableFuture.completedFuture(start);
            }
            step.sending(writes.view().size());
            return txn.commit(writes, commit -> commit.runUpTo(() -> step.plan().getLease()));
        }
    }
}
