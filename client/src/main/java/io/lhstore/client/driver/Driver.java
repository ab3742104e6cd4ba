package io.lhstore.client.driver;

import io.lhstore.client.Statistics;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.KnownCluster;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.transport.Tls;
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

/** Gives an engine its thread and its clock. Any thread queues events, and a step at the end of a turn runs them all. */
public final class Driver {
    private static final int EVENTS_PER_STEP = 4096;

    private final ClientLoop loop = ClientLoop.assign();
    private final long origin = System.nanoTime();
    private final Queue<Consumer<Engine>> events = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean stepQueued = new AtomicBoolean();
    private final AtomicLong busyNanos = new AtomicLong();
    private final List<String> addresses;
    private final Options options;
    private final Engine engine;
    private volatile boolean closed;
    private @Nullable ScheduledFuture<?> alarm;
    private long alarmAt = Long.MAX_VALUE;

    Driver(KnownCluster cluster, @Nullable Tls tls, Options options) {
        this.addresses = cluster.seeds();
        this.options = options;
        loop.countEngines(1);
        Runnable step = this::step;
        this.engine = new Engine(
                cluster,
                options,
                ThreadLocalRandom.current().nextLong(),
                new Connections(loop, tls, this::post, () -> loop.starts.take(step)));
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
    <T> CompletableFuture<T> submitAnyway(Function<Engine, CompletableFuture<T>> call) {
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
        if (!closed) {
            loop.countEngines(-1);
        }
        closed = true;
        return submitAnyway(Engine::close);
    }

    void post(Consumer<Engine> event) {
        events.add(event);
        queueStep();
    }

    private void queueStep() {
        if (!stepQueued.get() && stepQueued.compareAndSet(false, true)) {
            loop.atEndOfTurn(this::step);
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
            engine.flush();
        } finally {
            // The conversion saturates, so "never" stays never.
            setAlarm(TimeUnit.MILLISECONDS.toNanos(engine.nextTick()));
            busyNanos.addAndGet(nanos() - began);
            stepQueued.set(false);
            if (!events.isEmpty()) {
                queueStep();
            }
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
