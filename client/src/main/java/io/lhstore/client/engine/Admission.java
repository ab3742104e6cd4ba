package io.lhstore.client.engine;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.calls.Tally;
import io.lhstore.client.engine.waiting.Gates;
import io.lhstore.client.engine.waiting.Timers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    private final LongConsumer waited;
    private final @Nullable Supplier<UnavailableException> refusal;
    private final IntUnaryOperator toHold;
    private final BooleanSupplier mayStart;
    private int limit;
    private final Timers.Chore expiry;
    /** It does nothing but have the engine flushed. */
    private final Timers.Chore holdCheck;

    private final Queue<Waiter> queue = new ArrayDeque<>();
    private int inProgress;

    /** No waiter's is earlier. Those that have waited elsewhere come out of order. */
    private long firstDeadline = Long.MAX_VALUE;

    /** @param toHold given the number in progress, how many should wait briefly although there is room */
    Admission(Timers timers, Tally tally, int limit, IntUnaryOperator toHold, BooleanSupplier mayStart) {
        this(timers, limit, toHold, mayStart, millis -> tally.queuedMillis += millis, null);
    }

    /** For a limit that is not the store's own. */
    Admission(
            Timers timers,
            int limit,
            BooleanSupplier mayStart,
            LongConsumer waited,
            Supplier<UnavailableException> refusal) {
        this(timers, limit, inProgress -> 0, mayStart, waited, refusal);
    }

    private Admission(
            Timers timers,
            int limit,
            IntUnaryOperator toHold,
            BooleanSupplier mayStart,
            LongConsumer waited,
            @Nullable Supplier<UnavailableException> refusal) {
        this.mayStart = mayStart;
        this.waited = waited;
        this.refusal = refusal;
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
        firstDeadline = Math.min(firstDeadline, deadline);
        expiry.wake();
        return waiter.admitted;
    }

    void limit(int newLimit) {
        limit = newLimit;
    }

    int inProgress() {
        return inProgress;
    }

    int waiters() {
        return queue.size();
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
            waited.accept(timers.now() - queue.element().arrival);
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
        long now = timers.now();
        if (firstDeadline <= now) {
            List<Waiter> expired =
                    queue.stream().filter(waiter -> waiter.deadline <= now).toList();
            queue.removeIf(waiter -> waiter.deadline <= now);
            firstDeadline = queue.stream().mapToLong(Waiter::deadline).min().orElse(Long.MAX_VALUE);
            expired.forEach(waiter -> waiter.admitted.completeExceptionally(overloaded()));
        }
        return !queue.isEmpty();
    }

    private UnavailableException overloaded() {
        return refusal != null
                ? refusal.get()
                : new UnavailableException("overloaded: this store has " + inProgress + " transactions in progress and "
                        + queue.size() + " waiting");
    }
}
