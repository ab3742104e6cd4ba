package io.lhstore.client.driver;

import io.lhstore.client.Statistics;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.KnownCluster;
import io.lhstore.client.engine.Options;
import io.lhstore.transport.Spacing;
import io.lhstore.transport.Tls;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives an engine its thread and its clock. Any thread queues events; a step runs all of them.
 *
 * <p>A frame costs a node far more than a request does, so a busy engine flushes only at intervals, which grow with its
 * load. An engine with few calls in progress flushes at once. */
public final class Driver {
    private static final int EVENTS_PER_STEP = 4096;
    private static final int UNPACED_CALLS = 16;
    private static final long GAP_NANOS_PER_CALL = 5_000;
    private static final long LONGEST_GAP_NANOS = 500_000;

    private final EventLoop loop = Threads.LOOPS.next();
    private final long origin = System.nanoTime();
    private final Queue<Consumer<Engine>> events = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean stepQueued = new AtomicBoolean();
    private final AtomicLong busyNanos = new AtomicLong();
    private final List<String> addresses;
    private final Options options;
    private final Spacing spacing = new Spacing();
    private final Engine engine;
    private volatile boolean closed;
    private @Nullable ScheduledFuture<?> alarm;
    private long flushedAt;
    private long networkGap;
    private long spacedNanos;
    private long alarmAt = Long.MAX_VALUE;

    Driver(KnownCluster cluster, @Nullable Tls tls, Options options) {
        this.addresses = cluster.seeds();
        this.options = options;
        this.engine = new Engine(
                cluster,
                options,
                ThreadLocalRandom.current().nextLong(),
                new Connections(loop, tls, spacing, this::post));
    }

    /** The addresses that the user gave. */
    public List<String> addresses() {
        return addresses;
    }

    public long timeoutMillis() {
        return options.timeoutMillis();
    }

    /** Only for the methods that any thread may call. */
    Engine engine() {
        return engine;
    }

    public <T> T await(Function<Engine, CompletableFuture<T>> call) {
        return join(submit(call));
    }

    /** Starts the call on the engine's thread. */
    public <T> CompletableFuture<T> submit(Function<Engine, CompletableFuture<T>> call) {
        if (closed) {
            throw new IllegalStateException("the store is closed");
        }
        return submitAnyway(call);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private <T> CompletableFuture<T> submitAnyway(Function<Engine, CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        post(engine -> {
            try {
                call.apply(engine).whenComplete((value, failure) -> {
                    if (failure == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Waits for the result. An error is thrown as itself, with the waiter's stack in place of the event loop's. */
    public static <T> T join(CompletableFuture<T> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof RuntimeException failure) {
                failure.fillInStackTrace();
                throw failure;
            }
            throw e;
        }
    }

    Statistics statistics() {
        return join(submitAnyway(engine -> CompletableFuture.completedFuture(engine.statistics())));
    }

    /** The time spent in steps so far. */
    long busyNanos() {
        return busyNanos.get();
    }

    CompletableFuture<Void> close() {
        closed = true;
        return submitAnyway(Engine::close);
    }

    void post(Consumer<Engine> event) {
        events.add(event);
        queueStep();
    }

    private void queueStep() {
        if (!stepQueued.get() && stepQueued.compareAndSet(false, true)) {
            loop.execute(this::step);
        }
    }

    private void step() {
        long began = nanos();
        try {
            engine.tick(TimeUnit.NANOSECONDS.toMillis(began));
            Consumer<Engine> event;
            for (int i = 0; i < EVENTS_PER_STEP && (event = events.poll()) != null; i++) {
                event.accept(engine);
            }
            long gap = Math.min(LONGEST_GAP_NANOS, Math.max(0, engine.load() - UNPACED_CALLS) * GAP_NANOS_PER_CALL);
            gap = Math.max(gap, networkGap);
            if (began - flushedAt >= gap) {
                flushedAt = began;
                flush();
            } else {
                setAlarm(flushedAt + gap);
            }
        } finally {
            // The conversion saturates, so "never" stays never.
            setAlarm(TimeUnit.MILLISECONDS.toNanos(engine.nextTick()));
            busyNanos.addAndGet(nanos() - began - spacedNanos);
            spacedNanos = 0;
            stepQueued.set(false);
            if (!events.isEmpty()) {
                queueStep();
            }
        }
    }

    private void flush() {
        long began = nanos();
        engine.flush();
        networkGap = spacing.takeGapNanos();
        if (networkGap > 0) {
            // Spaced writes cost the same at any load, so another lane would double them and relieve nothing.
            spacedNanos = nanos() - began;
        }
    }

    private void setAlarm(long next) {
        if (next >= alarmAt) {
            return;
        }
        if (alarm != null) {
            alarm.cancel(false);
        }
        alarmAt = next;
        alarm = loop.schedule(this::ring, next - nanos(), TimeUnit.NANOSECONDS);
    }

    private void ring() {
        alarm = null;
        alarmAt = Long.MAX_VALUE;
        queueStep();
    }

    private long nanos() {
        return System.nanoTime() - origin;
    }
}
