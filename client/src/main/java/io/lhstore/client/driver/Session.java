package io.lhstore.client.driver;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The life of one engine, with its thread and its clock. Any thread queues events, and a step at the end of a turn runs
 * them all. It is over once it has closed, or is <em>lost</em> with its {@link ClientLoop}. To the cluster, a lost engine
 * is a client that has died.
 */
final class Session extends Driver {
    private static final int EVENTS_PER_STEP = 4096;

    /** An alarm that would ring this much too soon is set anew: the engine has no calls left, and need not be woken. */
    private static final long EARLY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    final Lane lane;

    /** Other threads may use only the methods that say so. */
    final Engine engine;

    final Errands errands = new Errands();

    /** For the engine's thread, which runs them once the session is lost. They must not block. */
    final Queue<Runnable> whenLost = new ArrayDeque<>();

    private final ClientLoop loop;
    private final long origin = System.nanoTime();
    private final Queue<Consumer<Engine>> events = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean stepQueued = new AtomicBoolean();
    private final Runnable step = this::step;
    private volatile boolean closed;
    private @Nullable CompletableFuture<Void> delivered;
    private boolean counted;
    private long stepMillis;
    private @Nullable ScheduledFuture<?> alarm;
    private long alarmAt = Long.MAX_VALUE;

    private Session(Lane lane, ClientLoop loop) {
        this.lane = lane;
        this.loop = loop;
        engine = lane.newEngine(loop, this::post, () -> loop.starts.take(step));
    }

    static Session open(Lane lane) {
        ClientLoop loop = ClientLoop.assign();
        try {
            Session session = new Session(lane, loop);
            loop.sessions.add(session);
            return session;
        } catch (Throwable failure) {
            loop.release();
            throw failure;
        }
    }

    @Override
    public List<String> addresses() {
        return lane.addresses();
    }

    @Override
    public long timeoutMillis() {
        return lane.timeoutMillis();
    }

    @Override
    Session session() {
        return this;
    }

    void checkOpen() {
        if (lane.isClosed()) {
            throw new IllegalStateException("the store is closed");
        }
    }

    /** If this throws, the call has not begun. */
    <T> Errand.Awaited<T> begin(Function<Engine, CompletableFuture<T>> call, long limitMillis) {
        return begin(new Errand.Awaited<>(this, call, limitMillis));
    }

    <E extends Errand<?>> E begin(E errand) {
        checkOpen();
        errand.patienceMillis = lane.patience.getAsLong();
        post(errand);
        return errand;
    }

    /** Also while the store closes. */
    <T> Errand.Awaited<T> beginAnyway(Function<Engine, CompletableFuture<T>> call, long limitMillis) {
        Errand.Awaited<T> errand = new Errand.Awaited<>(this, call, limitMillis);
        post(errand);
        return errand;
    }

    /** The call is abandoned once the engine has closed. */
    Errand.Awaited<Void> close() {
        return beginAnyway(
                engine -> {
                    delivered = engine.close();
                    return new CompletableFuture<>();
                },
                Errand.UNWATCHED);
    }

    /** Waits for its thread to end, if no other session needs that. */
    void awaitThread() {
        loop.awaitEndIfUnused();
    }

    /** From any thread, when something was left half done. Needs no memory. */
    void lose(Throwable cause) {
        loop.fail(cause);
    }

    boolean isLost() {
        return loop.failure() != null && !closed;
    }

    boolean isOver() {
        return closed || loop.failure() != null;
    }

    UnavailableException whyOver() {
        Throwable cause = loop.failure();
        return closed || cause == null
                ? new UnavailableException("the store is closed")
                : new UnavailableException("the store had to start anew, after ".concat(cause.toString()), cause);
    }

    /** The event runs unless the session is over first. One that can't be queued loses the session. */
    void post(Consumer<Engine> event) {
        boolean queued = false;
        try {
            queued = events.add(event);
            if (!isOver()) {
                queueStep();
            }
        } catch (Throwable failure) {
            lose(failure);
        }
        // Whoever takes it from the queue ends it.
        if (isOver() && (!queued || events.remove(event)) && event instanceof Errand<?> errand) {
            errand.abandon();
        }
    }

    private void queueStep() {
        if (!stepQueued.get() && stepQueued.compareAndSet(false, true)) {
            loop.atEndOfTurn(step);
        }
    }

    private void step() {
        try {
            if (!isOver()) {
                runEvents();
            }
        } catch (Error failure) {
            lose(failure);
        }
    }

    private void runEvents() {
        long began = nanos();
        stepMillis = TimeUnit.NANOSECONDS.toMillis(began);
        try {
            engine.tick(stepMillis);
            Consumer<Engine> event;
            for (int i = 0; i < EVENTS_PER_STEP && !isOver() && (event = events.poll()) != null; i++) {
                event.accept(engine);
            }
            if (!isOver()) {
                engine.flush();
            }
        } finally {
            lane.busyNanos.addAndGet(nanos() - began);
            if (delivered != null && delivered.isDone()) {
                endClosed();
            } else if (errands.findsDropped(stepMillis)) {
                lose(new IllegalStateException("a call had outlived its deadline"));
            } else {
                // The conversion saturates, so "never" stays never.
                setAlarm(TimeUnit.MILLISECONDS.toNanos(Math.min(engine.nextTick(), errands.nextLook())));
                stepQueued.set(false);
                if (!events.isEmpty()) {
                    queueStep();
                }
            }
        }
    }

    private void endClosed() {
        count();
        if (alarm != null) {
            alarm.cancel(false);
        }
        closed = true;
        try {
            loop.release();
        } finally {
            wakeCallers();
        }
        errands.abandonAll();
        loop.sessions.remove(this);
    }

    /** On its thread, once it is over. Needs no memory. */
    void wakeCallers() {
        for (Consumer<Engine> event = events.poll(); event != null; event = events.poll()) {
            if (event instanceof Errand<?> errand) {
                errands.add(errand);
            }
        }
        errands.abandonAwaited();
    }

    /** After {@link #wakeCallers}. If this throws, another call goes on where it was. */
    void endLost() {
        errands.abandonAll();
        while (!whenLost.isEmpty()) {
            whenLost.element().run();
            whenLost.remove();
        }
        count();
    }

    private void count() {
        if (!counted) {
            lane.count(engine.statistics());
            counted = true;
        }
    }

    private void setAlarm(long next) {
        if (next >= alarmAt && next - alarmAt < EARLY_NANOS) {
            return;
        }
        if (alarm != null) {
            alarm.cancel(false);
        }
        alarmAt = next;
        alarm = next == Long.MAX_VALUE ? null : loop.schedule(this::ring, next - nanos(), TimeUnit.NANOSECONDS);
    }

    private void ring() {
        alarm = null;
        alarmAt = Long.MAX_VALUE;
        queueStep();
    }

    /** The engine's time, for its thread. */
    long stepMillis() {
        return stepMillis;
    }

    long millis() {
        return TimeUnit.NANOSECONDS.toMillis(nanos());
    }

    private long nanos() {
        return System.nanoTime() - origin;
    }
}
