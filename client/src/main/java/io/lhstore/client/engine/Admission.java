package io.lhstore.client.engine;

import io.lhstore.client.UnavailableException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the transactions in progress. New ones wait here, before they have a snapshot or have cost the cluster
 * anything, so those that are under way keep their speed.
 */
final class Admission {
    private static final int QUEUE_LIMIT = 200_000;
    private static final int CHECK_MILLIS = 100;

    private record Waiter(CompletableFuture<Void> admitted, long deadline) {}

    private final Timers timers;
    private int limit;
    private final Timers.Chore expiry;
    private final Queue<Waiter> queue = new ArrayDeque<>();
    private int inProgress;

    Admission(Timers timers, int limit) {
        this.timers = timers;
        this.limit = limit;
        this.expiry = timers.chore(CHECK_MILLIS, this::expire);
    }

    /** If the result completes normally, the caller must {@link #leave}. */
    CompletableFuture<Void> enter(long deadline) {
        if (inProgress < limit && queue.isEmpty()) {
            inProgress++;
            return CompletableFuture.completedFuture(null);
        }
        if (queue.size() >= QUEUE_LIMIT) {
            return CompletableFuture.failedFuture(overloaded());
        }
        Waiter waiter = new Waiter(new CompletableFuture<>(), deadline);
        queue.add(waiter);
        expiry.wake();
        return waiter.admitted;
    }

    void limit(int newLimit) {
        limit = newLimit;
    }

    void leave() {
        inProgress--;
    }

    /** Apart from {@link #leave}, so that a run of transactions that fail at once does not recurse. */
    void admit() {
        while (inProgress < limit && !queue.isEmpty()) {
            inProgress++;
            queue.remove().admitted.complete(null);
        }
    }

    void close() {
        while (!queue.isEmpty()) {
            queue.remove().admitted.completeExceptionally(Calls.closedError());
        }
    }

    private boolean expire() {
        while (!queue.isEmpty() && queue.element().deadline <= timers.now()) {
            queue.remove().admitted.completeExceptionally(overloaded());
        }
        return !queue.isEmpty();
    }

    private UnavailableException overloaded() {
        return new UnavailableException("overloaded: this store has " + inProgress + " transactions in progress and "
                + queue.size() + " waiting");
    }
}
