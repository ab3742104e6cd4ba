package io.lhstore.client.process;

import io.lhstore.client.UnavailableException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stands in for virtual threads before Java 21. It runs so many tasks at once, and the others wait in order. */
final class PlatformThreads implements Executor {
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final Semaphore room;
    private final int most;
    private final Executor threads;

    /** @param threads gives each task a thread at once */
    PlatformThreads(int most, Executor threads) {
        this.most = most;
        this.threads = threads;
        room = new Semaphore(most);
    }

    /** A call that has no thread after that long fails, and never runs. */
    @SuppressWarnings("FutureReturnValueIgnored")
    <T extends @Nullable Object> CompletableFuture<T> supply(Supplier<T> call, long timeoutMillis) {
        CompletableFuture<Boolean> inTime = new CompletableFuture<>();
        CompletableFuture<T> result = AsyncCalls.supply(
                () -> {
                    if (!inTime.complete(true)) {
                        throw noThread();
                    }
                    return call.get();
                },
                this);
        Threads.expire(inTime, timeoutMillis);
        inTime.thenAccept(began -> {
            if (!began) {
                Threads.FAILURES.execute(() -> AsyncCalls.fail(result, noThread()));
            }
        });
        return result;
    }

    private static UnavailableException noThread() {
        return new UnavailableException(
                "overloaded: timed out behind other asynchronous calls, which have all threads");
    }

    @Override
    public void execute(Runnable task) {
        waiting.add(task);
        try {
            addThread();
        } catch (OutOfMemoryError noThread) {
            // A process may have only so many. Those at work will come to the task.
            if (room.availablePermits() == most && waiting.remove(task)) {
                throw noThread;
            }
        }
    }

    private void addThread() {
        if (!waiting.isEmpty() && room.tryAcquire()) {
            try {
                threads.execute(this::work);
            } catch (RuntimeException | Error noThread) {
                room.release();
                throw noThread;
            }
        }
    }

    private void work() {
        try {
            for (Runnable task = waiting.poll(); task != null; task = waiting.poll()) {
                task.run();
                // A task's interrupt is not meant for the next.
                var unused = Thread.interrupted();
            }
        } finally {
            room.release();
            addThread();
        }
    }
}
