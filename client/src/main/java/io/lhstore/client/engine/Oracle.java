package io.lhstore.client.engine;

import io.lhstore.client.RefusedException;
import io.lhstore.client.StoreException;
import io.lhstore.client.engine.calls.Call;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.calls.KnownCluster;
import io.lhstore.client.engine.calls.Timers;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of the oracle: batches timestamps, and reports the oldest open snapshot. A batch is closed before
 * it is sent, so every timestamp is issued after it was asked for.
 */
final class Oracle {
    private static final int BATCHES_IN_FLIGHT = 8;
    private static final int CHECK_MILLIS = 100;
    private static final int REPORT_MILLIS = Limits.SNAPSHOT_HOLD_MILLIS / 5;

    private record Waiter(
            CompletableFuture<Long> timestamp, @Nullable CompletableFuture<Long> preview, long deadline) {}

    private final Timers timers;
    private final Calls calls;
    private final KnownCluster cluster;
    private final Timers.Chore checker;
    private final Map<Call, List<Waiter>> inFlight = new LinkedHashMap<>();
    private final List<Waiter> waiting = new ArrayList<>();
    /** The timestamps of the open snapshots. */
    private final Map<Txn, Long> open = new LinkedHashMap<>();

    private long oldestOpen;
    private long newestAtCheck;
    /** No report can keep a snapshot below this, in the generation {@link #fenceOf}. */
    private long fence;

    private long fenceOf;
    private long reported;
    private long reportedAt;
    private @Nullable Call latest;

    Oracle(Timers timers, Calls calls, KnownCluster cluster) {
        this.cluster = cluster;
        this.timers = timers;
        this.calls = calls;
        calls.voided.watch(open::values);
        this.checker = timers.chore(CHECK_MILLIS, this::check);
    }

    CompletableFuture<Long> timestamp(long deadline) {
        return timestamp(null, deadline);
    }

    /** The preview may come a round trip sooner, or never. It means nothing unless the result turns out equal to it. */
    CompletableFuture<Long> timestamp(@Nullable CompletableFuture<Long> preview, long deadline) {
        Waiter waiter = new Waiter(new CompletableFuture<>(), preview, deadline);
        waiting.add(waiter);
        checker.wake();
        return waiter.timestamp;
    }

    void hold(Txn txn, long timestamp) {
        open.put(txn, timestamp);
        if (canKeep(timestamp)) {
            oldestOpen = oldestOpen == 0 ? timestamp : Math.min(oldestOpen, timestamp);
        }
        checker.wake();
    }

    /** A report of any other snapshot would only stop clean-up. */
    boolean canKeep(long timestamp) {
        return timestamp >= fence || fenceOf != calls.cluster();
    }

    void release(Txn txn) {
        open.remove(txn);
    }

    void flush() {
        while (!waiting.isEmpty() && inFlight.size() < BATCHES_IN_FLIGHT) {
            List<Waiter> taken = waiting.subList(0, Math.min(waiting.size(), Limits.TIMESTAMP_BATCH));
            List<Waiter> batch = List.copyOf(taken);
            taken.clear();
            send(batch);
        }
    }

    private void send(List<Waiter> batch) {
        long deadline = Long.MIN_VALUE;
        boolean preview = false;
        for (Waiter waiter : batch) {
            deadline = Math.max(deadline, waiter.deadline);
            preview |= waiter.preview != null;
        }
        reported = oldestOpen;
        reportedAt = timers.now();
        Request.Builder request = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder()
                        .setCount(batch.size())
                        .setOldestOpen(oldestOpen)
                        .setPreview(preview));
        latest = new Call(request, deadline, response -> issue(batch, response), failure -> fail(batch, failure));
        inFlight.put(latest, batch);
        calls.start(latest);
    }

    private void issue(List<Waiter> batch, Response response) {
        if (response.getCode() == Response.Code.PREVIEW) {
            preview(batch, response.getTimestamp());
            return;
        }
        if (response.getCode() != Response.Code.OK) {
            fail(batch, new RefusedException("the oracle answered " + response.getCode()));
            return;
        }
        forget(batch);
        fence = response.getFence();
        fenceOf = calls.cluster();
        cluster.noteIssued(calls.cluster(), response.getTimestamp(), response.getTimestamp() + batch.size() - 1);
        for (int i = 0; i < batch.size(); i++) {
            batch.get(i).timestamp.complete(response.getTimestamp() + i);
        }
    }

    private static void preview(List<Waiter> batch, long first) {
        for (int i = 0; i < batch.size(); i++) {
            CompletableFuture<Long> preview = batch.get(i).preview;
            if (preview != null) {
                preview.complete(first + i);
            }
        }
    }

    private void fail(List<Waiter> batch, StoreException failure) {
        forget(batch);
        batch.forEach(waiter -> waiter.timestamp.completeExceptionally(failure));
    }

    @SuppressWarnings("ReferenceEquality")
    private void forget(List<Waiter> batch) {
        inFlight.values().removeIf(other -> other == batch);
    }

    private boolean check() {
        expireWaiters();
        LongSummaryStatistics kept = open.values().stream()
                .mapToLong(Long::longValue)
                .filter(this::canKeep)
                .summaryStatistics();
        oldestOpen = kept.getCount() == 0 ? 0 : kept.getMin();
        // A snapshot that is gone by the next check needs no report of its own.
        boolean lasting = oldestOpen != 0 && oldestOpen <= newestAtCheck;
        newestAtCheck = kept.getMax();
        boolean covered = reported != 0 && reported <= oldestOpen && timers.now() - reportedAt < REPORT_MILLIS;
        if (lasting && !covered && waiting.isEmpty()) {
            waiting.add(new Waiter(new CompletableFuture<>(), null, timers.now() + REPORT_MILLIS));
        }
        return !open.isEmpty() || !waiting.isEmpty() || !inFlight.isEmpty();
    }

    /** A batch lasts as long as its most patient waiter, and the others must not wait for that. */
    private void expireWaiters() {
        if (latest == null) {
            return;
        }
        List<Waiter> all = new ArrayList<>(waiting);
        inFlight.values().forEach(all::addAll);
        waiting.removeIf(waiter -> waiter.deadline <= timers.now());
        Call oldest = inFlight.isEmpty() ? latest : inFlight.keySet().iterator().next();
        for (Waiter waiter : all) {
            if (waiter.deadline <= timers.now() && !waiter.timestamp.isDone()) {
                waiter.timestamp.completeExceptionally(Calls.timedOut(oldest));
            }
        }
    }

    /** Forgets the open snapshots, so that a closed engine stops reporting them. */
    void close() {
        open.clear();
    }
}
