package io.lhstore.server.loop;

import io.lhstore.core.io.Workers;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** A pool of threads for each lane. Once any work has failed, no other starts: a failed fsync is never retried. */
public final class ThreadWorkers implements Workers, AutoCloseable {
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
            String name = "lhstore-" + lane.name().toLowerCase(Locale.ROOT);
            pools.put(lane, Executors.newFixedThreadPool(threads, new DefaultThreadFactory(name, true)));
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
                T result = work.get();
                workNanos.accept(lane, System.nanoTime() - start);
                loop.execute(() -> loop.guard(() -> done.accept(result)));
            } catch (Throwable failure) {
                loop.stopped().completeExceptionally(failure);
            }
        });
    }

    /** Waits for running work, without interrupting it: an interrupt would close a file channel under it. */
    @Override
    public void close() {
        pools.values().forEach(ExecutorService::close);
    }
}
