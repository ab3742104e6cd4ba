package io.lhstore.client.driver;

import io.lhstore.client.process.Threads;
import io.lhstore.transport.PacedLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One of the network threads that all stores in this JVM share. Each turn ends with a step of the engines that have
 * events. It ends with its last session.
 *
 * <p>An {@link Error} can strike between any two lines, so nothing that this thread owns is trusted after one. The loop
 * then <em>fails</em>: it runs no engine again, ends all calls, closes its sockets, and is replaced.
 */
final class ClientLoop extends PacedLoop {
    /** Waking a thread costs as much as several frames, so a few busy threads do better than one for every core. */
    static final int COUNT = count(Runtime.getRuntime().availableProcessors());

    /** What must be free before a failed loop cleans up. A class whose first use finds the heap full is lost for good. */
    private static final int ROOM_BYTES = 1 << 20;

    private static final int LONGEST_END_MILLIS = 1000;
    private static final ThreadFactory THREADS = new DefaultThreadFactory("lhstore-client", true);
    private static final @Nullable ClientLoop[] ALL = new ClientLoop[COUNT];
    private static int last = -1;

    final Starts starts = new Starts();

    /** Only this thread removes any. */
    final List<Session> sessions = new CopyOnWriteArrayList<>();

    private final Queue<Runnable> steps = new ArrayDeque<>();
    private final int place;
    private volatile int users;
    private volatile @Nullable Throwable failure;
    private volatile @Nullable Thread thread;
    private boolean givingUp;

    private ClientLoop(int place) {
        super(THREADS);
        this.place = place;
    }

    private static int count(int cores) {
        return Math.max(Math.min(4, cores), cores * 3 / 5);
    }

    /** Its thread runs until each caller has {@linkplain #release released} it. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Written under the class's lock.
    static synchronized ClientLoop assign() {
        last = (last + 1) % COUNT;
        ClientLoop loop = ALL[last];
        if (loop == null || loop.failure != null) {
            loop = new ClientLoop(last);
            loop.startThread();
            ALL[last] = loop;
        }
        loop.users++;
        return loop;
    }

    /** Now, so that there is always a thread to end the calls. */
    private void startThread() {
        try {
            execute(() -> {});
        } catch (Throwable noThread) {
            ioHandler().destroy();
            throw noThread;
        }
    }

    @SuppressWarnings({"NonAtomicVolatileUpdate", "ReferenceEquality"})
    void release() {
        synchronized (ClientLoop.class) {
            if (--users > 0) {
                return;
            }
            if (ALL[place] == this) {
                ALL[place] = null;
            }
        }
        var unused = shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    /** An application server may close the class loader next, which a thread that still runs would need. */
    void awaitEndIfUnused() {
        Thread own = thread;
        if (own != null && users == 0) {
            boolean interrupted = Thread.interrupted();
            try {
                own.join(LONGEST_END_MILLIS);
            } catch (InterruptedException e) {
                interrupted = true;
            }
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** From any thread. Needs no memory. */
    void fail(Throwable cause) {
        if (failure == null && !isShuttingDown()) {
            failure = cause;
            wakeup(false);
        }
    }

    @Nullable
    Throwable failure() {
        return failure;
    }

    @Override
    protected int clients() {
        return users;
    }

    /** From any thread. */
    void atEndOfTurn(Runnable step) {
        try {
            if (inEventLoop()) {
                beginTurn();
                steps.add(step);
            } else {
                execute(() -> atEndOfTurn(step));
            }
        } catch (Throwable dropped) {
            fail(dropped);
        }
    }

    @Override
    protected void endTurn() {
        starts.beginTurn(step -> safeExecute(step));
        for (int due = steps.size(); due > 0; due--) {
            safeExecute(steps.remove());
        }
    }

    /** This comes after the turn's last writes, one of which may have failed and so asked for a step. */
    @Override
    protected void turnTook(long nanos) {
        if (!steps.isEmpty() || starts.areWanted()) {
            execute(this::beginTurn);
        }
    }

    /** Netty asks this before it sleeps. */
    @Override
    protected boolean hasTasks() {
        return (failure != null && !givingUp) || super.hasTasks();
    }

    /** Netty asks this after each turn. */
    @Override
    protected boolean confirmShutdown() {
        return (failure != null && !givingUp) || super.confirmShutdown();
    }

    @Override
    protected void run() {
        thread = Thread.currentThread();
        try {
            super.run();
        } catch (Throwable fatal) {
            fail(fatal);
        }
        if (failure != null) {
            giveUp();
        }
    }

    /** Blocked callers come first, since all else may have to wait for memory. */
    private void giveUp() {
        givingUp = true;
        for (int i = 0; i < sessions.size(); i++) {
            sessions.get(i).wakeCallers();
        }
        while (true) {
            try {
                byte[] unusedRoom = new byte[ROOM_BYTES];
                for (Session session : sessions) {
                    session.endLost();
                }
                var unused = shutdownGracefully(0, 0, TimeUnit.SECONDS);
                ioHandler().prepareToDestroy();
                super.confirmShutdown();
                return;
            } catch (VirtualMachineError shortage) {
                Threads.awaitMemory();
            }
        }
    }
}
