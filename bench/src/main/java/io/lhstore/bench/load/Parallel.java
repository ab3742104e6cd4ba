package io.lhstore.bench.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Untimed bulk work, such as loading and auditing, on virtual threads. */
public final class Parallel {
    private Parallel() {}

    /** Runs the task for 0 to {@code count - 1}. The first failure stops the rest, and is thrown. */
    public static void forEach(int count, int concurrency, IntConsumer task) {
        var next = new AtomicLong();
        Runnable worker = () -> {
            try {
                for (long index; (index = next.getAndIncrement()) < count; ) {
                    task.accept((int) index);
                }
            } finally {
                next.set(count);
            }
        };
        try {
            CompletableFuture.allOf(
                            Stream.generate(() -> CompletableFuture.runAsync(worker, Thread::startVirtualThread))
                                    .limit(concurrency)
                                    .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
