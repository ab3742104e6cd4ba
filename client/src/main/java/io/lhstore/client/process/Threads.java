package io.lhstore.client.process;

import io.lhstore.client.engine.Engine;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads for callers' functions and their deadlines, which all stores in this JVM share. They are daemons, start when
 * first used, and stay idle only while a store is open: a thread keeps the class loader that it came from.
 */
public final class Threads {
    private static final int MOST_PLATFORM_THREADS = 4096;
    private static final int IDLE_MILLIS = 60_000;
    private static final int LAST_IDLE_MILLIS = 10;
    private static final int SHORTAGE_MILLIS = 20;

    /** For observers' runs. The system preempts these, so one that computes for ever stops no other. */
    public static final ThreadPoolExecutor RUNS = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_MILLIS,
            TimeUnit.MILLISECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("lhstore-run", true));

    /** Not that of {@link CompletableFuture}, which never ends, and keeps the class loader of its first user. */
    private static final ScheduledThreadPoolExecutor TIMER =
            new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("lhstore-timer", true));

    /** For functions that block. */
    private static final Executor BLOCKING =
            Runtime.version().feature() >= 21 ? virtualThreads() : new PlatformThreads(MOST_PLATFORM_THREADS, RUNS);

    /** Fails the calls that {@link #BLOCKING} had no thread for. Their callers' stages may block, so the timer runs none. */
    static final Executor FAILURES = new PlatformThreads(16, RUNS);

    private static int stores;

    static {
        TIMER.allowCoreThreadTimeOut(true);
        TIMER.setRemoveOnCancelPolicy(true);
    }

    private Threads() {}

    /** Makes a blocking call on another thread, for which it waits no longer than that. */
    public static <T extends @Nullable Object> CompletableFuture<T> supply(Supplier<T> call, long timeoutMillis) {
        return BLOCKING instanceof PlatformThreads few
                ? few.supply(call, timeoutMillis)
                : AsyncCalls.supply(call, BLOCKING);
    }

    /** Runs the listener where it holds up no network thread, and drops what comes while so many of its calls are unfinished. */
    public static <T> Consumer<T> aside(Consumer<? super T> listener, int mostAtOnce) {
        Semaphore room = new Semaphore(mostAtOnce);
        return event -> {
            if (room.tryAcquire()) {
                BLOCKING.execute(() -> {
                    try {
                        listener.accept(event);
                    } finally {
                        room.release();
                    }
                });
            }
        };
    }

    /** A store has opened, or with -1 closed. */
    public static synchronized void countStores(int change) {
        stores += change;
        for (ThreadPoolExecutor threads : List.of(RUNS, TIMER)) {
            threads.setKeepAliveTime(stores > 0 ? IDLE_MILLIS : LAST_IDLE_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Completes it with false after that long, unless it is complete by then. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static void expire(CompletableFuture<Boolean> inTime, long millis) {
        Future<?> expiry = TIMER.schedule(() -> inTime.complete(false), millis, TimeUnit.MILLISECONDS);
        inTime.whenComplete((ended, failure) -> expiry.cancel(false));
    }

    /**
     * Runs the work on that many threads, and throws what one of them threw. It waits for the threads themselves, since a
     * future that finds no memory for its failure never completes.
     */
    public static void runAll(int count, Runnable work) {
        Helper[] helpers = new Helper[count];
        for (int i = 0; i < count; i++) {
            helpers[i] = new Helper(work);
            helpers[i].start();
        }
        for (Helper helper : helpers) {
            while (helper.isAlive()) {
                pause(SHORTAGE_MILLIS);
            }
        }
        for (Helper helper : helpers) {
            if (helper.failure instanceof Error error) {
                throw error;
            } else if (helper.failure != null) {
                throw forCaller(helper.failure);
            }
        }
    }

    private static final class Helper extends Thread {
        private final Runnable work;
        private volatile @Nullable Throwable failure;

        Helper(Runnable work) {
            super("lhstore-helper");
            this.work = work;
            setDaemon(true);
        }

        @Override
        public void run() {
            try {
                work.run();
            } catch (Throwable thrown) {
                failure = thrown;
            }
        }
    }

    /** Like every wait of a store, this one ignores interrupts and leaves them set. It needs no memory. */
    public static void pause(long millis) {
        long began = System.nanoTime();
        long nanos = TimeUnit.MILLISECONDS.toNanos(millis);
        boolean interrupted = false;
        for (long left = nanos; left > 0; left = nanos - (System.nanoTime() - began)) {
            LockSupport.parkNanos(left);
            interrupted |= Thread.interrupted();
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    /** Between two tries at something that found the heap full. */
    public static void awaitMemory() {
        pause(SHORTAGE_MILLIS);
    }

    /** By reflection, since this library is compiled for Java 17. */
    private static Executor virtualThreads() {
        try {
            return (Executor)
                    Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("no virtual threads on Java " + Runtime.version(), e);
        }
    }

    public static RuntimeException forCaller(Throwable thrown) {
        if (Engine.cause(thrown) instanceof RuntimeException failure) {
            failure.fillInStackTrace();
            return failure;
        }
        return new CompletionException(Engine.cause(thrown));
    }
}
