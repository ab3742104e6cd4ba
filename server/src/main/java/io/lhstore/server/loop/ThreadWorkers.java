package io.lhstore.server.loop;

import com.sun.management.ThreadMXBean;
import io.lhstore.core.io.Workers;
import io.lhstore.storage.os.ThreadPriority;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** A pool of threads for each lane. Once any work has failed, no other starts: a failed fsync is never retried. */
public final class ThreadWorkers implements Workers, AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int LARGE_RESULT_BYTES = 512 << 10;
    /** A loop that has been shut down fires no timer. */
    private static final int PATIENCE_SECONDS = 5;

    private final NodeLoop loop;
    private final ObjLongConsumer<Lane> workNanos;
    private final Map<Lane, ExecutorService> pools = new EnumMap<>(Lane.class);

    public ThreadWorkers(NodeLoop loop, int readers, ObjLongConsumer<Lane> workNanos) {
        this.loop = loop;
        this.workNanos = workNanos;
        for (Lane lane : Lane.values()) {
            int threads = switch (lane) {
                case LOG, WRITE -> 1;
                case READ -> readers;
                case BULK -> Math.max(3, readers / 2);
            };
            ThreadPriority priority = switch (lane) {
                case LOG -> ThreadPriority.LOG;
                case WRITE, READ -> ThreadPriority.ORDINARY;
                case BULK -> ThreadPriority.BACKGROUND;
            };
            String name = "lhstore-" + lane.name().toLowerCase(Locale.ROOT);
            pools.put(lane, Executors.newFixedThreadPool(threads, priority.threads(name)));
        }
    }

    @Override
    public <T> void run(Lane lane, Supplier<T> work, Consumer<T> done) {
        Objects.requireNonNull(pools.get(lane)).execute(() -> {
            if (loop.stopped().isDone()) {
                return;
            }
            try {
                long start = System.nanoTime();
                long allocated = THREADS.getCurrentThreadAllocatedBytes();
                T result = work.get();
                workNanos.accept(lane, System.nanoTime() - start);
                loop.execute(() -> loop.guard(() -> done.accept(result)));
                boolean reads = lane == Lane.READ || lane == Lane.BULK;
                if (reads && THREADS.getCurrentThreadAllocatedBytes() - allocated > LARGE_RESULT_BYTES) {
                    awaitNextTurn();
                }
            } catch (Throwable failure) {
                loop.stopped().completeExceptionally(failure);
            }
        });
    }

    /**
     * Nobody knows a value's size before it is read, and threads read faster than the loop sends. So each thread has at
     * most one large result on the heap: the flush of this turn hands it to the network, which has its own limit.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The timer only completes a future.
    private void awaitNextTurn() {
        CompletableFuture<Void> next = new CompletableFuture<>();
        // A timer that a task sets fires no sooner than the next turn.
        loop.execute(() -> loop.schedule(() -> next.complete(null), 0, TimeUnit.SECONDS));
        next.completeOnTimeout(null, PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A failure stops the node.
    public void after(long micros, Runnable action) {
        loop.schedule(() -> loop.guard(action), micros, TimeUnit.MICROSECONDS);
    }

    @Override
    public boolean maySync(boolean own) {
        return loop.maySync(own);
    }

    /** Waits for running work, without interrupting it: an interrupt would close a file channel under it. */
    @Override
    public void close() {
        pools.values().forEach(ExecutorService::close);
    }
}
