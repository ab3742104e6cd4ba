package io.lhstore.client.process;

import io.lhstore.client.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a store's calls that don't block. A blocking call holds its caller's thread, but nothing else stops a loop of
 * these from filling the executor's queue and the engine's.
 */
public final class AsyncCalls {
    static final int LIMIT = 200_000;

    private final int limit;
    private final Semaphore room;

    /** @param running how many may be in progress, beside those that wait */
    public AsyncCalls(int running) {
        limit = (int) Math.min(Integer.MAX_VALUE, (long) LIMIT + running);
        room = new Semaphore(limit);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The caller gets the call's own future.
    public <T extends @Nullable Object> CompletableFuture<T> start(Supplier<CompletableFuture<T>> call) {
        if (!room.tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new UnavailableException("overloaded: this store has " + limit + " unfinished asynchronous calls"));
        }
        try {
            CompletableFuture<T> result = call.get();
            result.whenComplete((value, failure) -> room.release());
            return result;
        } catch (RuntimeException | Error e) {
            room.release();
            throw e;
        }
    }

    /** As {@link CompletableFuture#supplyAsync}, whose result never completes if there is no memory for its failure. */
    public static <T extends @Nullable Object> CompletableFuture<T> supply(Supplier<T> call, Executor threads) {
        CompletableFuture<T> result = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                if (!result.isDone()) {
                    result.complete(call.get());
                }
            } catch (Throwable failure) {
                fail(result, failure);
            }
        });
        return result;
    }

    static void fail(CompletableFuture<?> result, Throwable failure) {
        while (!result.isDone()) {
            try {
                result.completeExceptionally(
                        failure instanceof CompletionException ? failure : new CompletionException(failure));
            } catch (OutOfMemoryError shortage) {
                Threads.awaitMemory();
            }
        }
    }
}
