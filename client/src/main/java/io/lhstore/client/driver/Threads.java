package io.lhstore.client.driver;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads for callers' functions, which all stores in this JVM share. They are daemons, and start when first used. */
public final class Threads {
    private static final int POOL_THREADS = 256;

    /** For functions that block. */
    public static final Executor BLOCKING = Runtime.version().feature() >= 21 ? virtualThreads() : pool();

    /** For observers' runs. The system preempts these, so one that computes for ever stops no other. */
    static final Executor RUNS = Executors.newCachedThreadPool(new DefaultThreadFactory("lhstore-run", true));

    private Threads() {}

    /** By reflection, since this library is compiled for Java 17. */
    private static Executor virtualThreads() {
        try {
            return (Executor)
                    Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("no virtual threads on Java " + Runtime.version(), e);
        }
    }

    private static Executor pool() {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                POOL_THREADS,
                POOL_THREADS,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("lhstore-async", true));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
