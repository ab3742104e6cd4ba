package io.lhstore.client.engine;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.calls.Gates;
import io.lhstore.client.engine.calls.Tally;
import io.lhstore.client.engine.calls.Timers;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;

/**
 * Bounds the transactions in progress. New ones wait here, before they have a snapshot or have cost the cluster
 * anything, so those that are under way keep their speed.
 */
final class Admission {
    private static final int QUEUE_LIMIT = 200_000;
    private static final int EXPIRY_CHECK_MILLIS = 100;
    private static final int HOLD_CHECK_MILLIS = 10;

    private record Waiter(CompletableFuture<Void> admitted, long arrival, long deadline) {}

    private final Timers timers;
    private final Tally tally;
    private final IntUnaryOperator toHold;
    private final BooleanSupplier mayStart;
    private int limit;
    private final Timers.Chore expiry;
    /** It does nothing but have the engine flushed. */
    private final Timers.Chore holdCheck;

    private final Queue<Waiter> queue = new ArrayDeque<>();
    private int inProgress;

    /** @param toHold given the number in progress, how many should wait briefly although there is room */
    Admission(Timers timers, Tally tally, int limit, IntUnaryOperator toHold, BooleanSupplier mayStart) {
        this.mayStart = mayStart;
        this.tally = tally;
        this.toHold = toHold;
        this.timers = timers;
        this.limit = limit;
        this.expiry = timers.chore(EXPIRY_CHECK_MILLIS, this::expire);
        this.holdCheck = timers.chore(HOLD_CHECK_MILLIS, () -> false);
    }

    /** If the result completes normally, the caller must {@link #leave}. */
    CompletableFuture<Void> enter(long deadline) {
        if (queue.isEmpty() && isOpen() && toHold.applyAsInt(inProgress) == 0 && mayStart.getAsBoolean()) {
            inProgress++;
            return Gates.OPEN;
        }
        if (queue.size() >= QUEUE_LIMIT) {
            return CompletableFuture.failedFuture(overloaded());
        }
        Waiter waiter = new Waiter(new CompletableFuture<>(), timers.now(), deadline);
        queue.add(waiter);
        expiry.wake();
        return waiter.admitted;
    }

    void limit(int newLimit) {
        limit = newLimit;
    }

    int inProgress() {
        return inProgress;
    }

    void leave() {
        inProgress--;
    }

    /** Apart from {@link #leave}, so that a run of transactions that fail at once does not recurse. */
    void admit() {
        while (!queue.isEmpty() && isOpen()) {
            if (isHeld(queue.element())) {
                holdCheck.wake();
                return;
            }
            if (!mayStart.getAsBoolean()) {
                return;
            }
            inProgress++;
            tally.queuedMillis += timers.now() - queue.element().arrival;
            queue.remove().admitted.complete(null);
        }
    }

    void close() {
        while (!queue.isEmpty()) {
            queue.remove().admitted.completeExceptionally(Calls.closedError());
        }
    }

    private boolean isOpen() {
        return inProgress < limit;
    }

    /** Holding back must not use up a short timeout. */
    private boolean isHeld(Waiter first) {
        long longest = Math.min(Restraint.LONGEST_MILLIS, (first.deadline - first.arrival) / 10);
        return queue.size() <= toHold.applyAsInt(inProgress) && timers.now() - first.arrival < longest;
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
