package io.lhstore.client.driver;

import io.lhstore.client.engine.Engine;
import io.lhstore.client.process.Threads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call, from its caller to the engine and back. It is always in its session's queue or among its {@link Errands}. */
abstract sealed class Errand<T> implements Consumer<Engine>, BiConsumer<T, @Nullable Throwable> {
    /** In place of a limit. */
    static final long UNWATCHED = Long.MAX_VALUE / 2;

    final Session session;
    private final Function<Engine, CompletableFuture<T>> call;
    private final long limitMillis;

    /** What its caller had left as it made the call. */
    long patienceMillis = UNWATCHED;

    /** In the session's time. 0 until it has reached the engine. */
    long dueAt;

    int looksOverdue;

    @Nullable
    Errand<?> previous;

    @Nullable
    Errand<?> next;

    private Errand(Session session, Function<Engine, CompletableFuture<T>> call, long limitMillis) {
        this.session = session;
        this.call = call;
        this.limitMillis = limitMillis;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public final void accept(Engine engine) {
        dueAt = session.stepMillis() + limitMillis;
        session.errands.add(this);
        try {
            engine.beginWithin(patienceMillis, call).whenComplete(this);
        } catch (RuntimeException e) {
            accept(null, e);
        }
    }

    /** A future catches whatever its stages throw. An {@link Error} among that has left the engine in some half-way state. */
    @Override
    public final void accept(@Nullable T value, @Nullable Throwable failure) {
        try {
            if (failure != null && Engine.cause(failure) instanceof Error error) {
                session.lose(error);
            } else {
                end(value, failure);
                session.errands.remove(this);
            }
        } catch (Throwable undelivered) {
            session.lose(undelivered);
        }
    }

    abstract void end(@Nullable T value, @Nullable Throwable failure);

    /** Its session is over, and the engine will do nothing more for it. */
    abstract void abandon();

    /** For a caller that blocks. Once it is made, neither waiting nor waking needs memory. */
    static final class Awaited<T> extends Errand<T> implements ForkJoinPool.ManagedBlocker {
        private final Thread caller = Thread.currentThread();
        private volatile boolean ended;
        private boolean abandoned;
        private @Nullable T value;
        private @Nullable Throwable failure;

        Awaited(Session session, Function<Engine, CompletableFuture<T>> call, long limitMillis) {
            super(session, call, limitMillis);
        }

        @Override
        void end(@Nullable T value, @Nullable Throwable failure) {
            this.value = value;
            this.failure = failure;
            wake();
        }

        @Override
        void abandon() {
            if (!ended) {
                abandoned = true;
                wake();
            }
        }

        private void wake() {
            ended = true;
            LockSupport.unpark(caller);
        }

        /** Waits for the end, and says whether that was the session's. */
        boolean isAbandoned() {
            try {
                ForkJoinPool.managedBlock(this);
            } catch (Throwable noSpareThread) {
                block();
            }
            return abandoned;
        }

        @SuppressWarnings("NullAway") // The value is the call's own.
        T result() {
            if (isAbandoned()) {
                throw session.whyOver();
            } else if (failure != null) {
                throw Threads.forCaller(failure);
            }
            return value;
        }

        @Override
        public boolean isReleasable() {
            return ended;
        }

        @Override
        public boolean block() {
            boolean interrupted = false;
            while (!ended) {
                LockSupport.park(this);
                interrupted |= Thread.interrupted();
            }
            if (interrupted) {
                caller.interrupt();
            }
            return true;
        }
    }

    static final class Promised<T> extends Errand<T> {
        final Answer<T> answer;

        Promised(Session session, Function<Engine, CompletableFuture<T>> call, long limitMillis) {
            super(session, call, limitMillis);
            answer = new Answer<>(session);
        }

        @Override
        void end(@Nullable T value, @Nullable Throwable failure) {
            if (failure == null) {
                answer.complete(value);
            } else {
                answer.completeExceptionally(failure);
            }
        }

        @Override
        void abandon() {
            answer.completeExceptionally(session.whyOver());
        }
    }
}
