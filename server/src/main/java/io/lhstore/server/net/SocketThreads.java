package io.lhstore.server.net;

import io.lhstore.server.loop.NodeLoop;
import io.lhstore.transport.FlushPolicy;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which thread serves each client's socket. A hand-off costs a wake-up, so the node's loop keeps them all until
 * a crowd of clients keeps it busy, and then as few {@link SocketThread}s take over as can keep up. Where
 * several loops share the sockets, the thread that owns those keeps a share of them, and peers' sockets are spread too.
 */
final class SocketThreads {
    static final int REVIEW_MILLIS = 100;

    // In cores, by processor time, so that a machine with none to spare starts no threads.
    private static final double LOOP_BUSY = 0.75;
    private static final double THREAD_BUSY = 0.7;
    private static final double EASY = 0.5;
    private static final int CALM_REVIEWS = 20;
    private static final ThreadMXBean CPU = ManagementFactory.getThreadMXBean();

    private final List<Inbox> inboxes;
    private final boolean shared;
    private final int most;
    private final List<SocketThread> started = new ArrayList<>();
    private volatile List<SocketThread> inUse = List.of();
    private long reviewedAt = System.nanoTime();
    private long loopNanos;
    private long threadNanos;
    private int calmReviews;

    SocketThreads(NodeLoop loop, List<Inbox> inboxes, int cores) {
        this.inboxes = inboxes;
        shared = inboxes.size() > 1;
        most = cores <= 2 ? 0 : cores / 2;
        loop.terminationFuture().addListener(ended -> started.forEach(SocketThread::stop));
    }

    /** From any thread. Null stands for the thread that owns the sockets. */
    @Nullable
    SocketThread homeOf(long connection) {
        List<SocketThread> threads = inUse;
        int place = threads.isEmpty() ? 0 : (int) (connection % (threads.size() + (shared ? 1 : 0)));
        return place < threads.size() ? threads.get(place) : null;
    }

    int inUse() {
        return inUse.size();
    }

    /** The highest of any thread. */
    double pressure() {
        return inUse.stream().mapToDouble(SocketThread::pressure).max().orElse(0);
    }

    /** The longest of any thread. */
    long queueNanos(long now) {
        return inUse.stream().mapToLong(thread -> thread.queueNanos(now)).max().orElse(0);
    }

    /** From the thread that owns the sockets. */
    void review(int clients) {
        long now = System.nanoTime();
        long loopBefore = loopNanos;
        long threadsBefore = threadNanos;
        loopNanos = CPU.getCurrentThreadCpuTime();
        threadNanos = started.stream().mapToLong(SocketThread::cpuNanos).sum();
        double elapsed = (double) (now - reviewedAt);
        reviewedAt = now;
        adjust(clients, (loopNanos - loopBefore) / elapsed, (threadNanos - threadsBefore) / elapsed);
    }

    /** One thread more at once, or one fewer after a calm spell. The loads are in cores. */
    void adjust(int clients, double loopLoad, double threadLoad) {
        int count = inUse.size();
        boolean busy;
        boolean calm;
        if (shared) {
            busy = loopLoad + threadLoad > THREAD_BUSY * (count + 1);
            calm = loopLoad + threadLoad < EASY * count;
        } else {
            boolean crowd = clients >= FlushPolicy.CROWD;
            busy = crowd && (count == 0 ? loopLoad > LOOP_BUSY : threadLoad > THREAD_BUSY * count);
            calm = !crowd || (count == 1 ? loopLoad + threadLoad < EASY : threadLoad < EASY * (count - 1));
        }
        calmReviews = count > 0 && calm ? calmReviews + 1 : 0;
        if (busy && count < most) {
            use(count + 1);
        } else if (calmReviews >= CALM_REVIEWS) {
            use(count - 1);
        }
    }

    void use(int count) {
        while (started.size() < count) {
            started.add(new SocketThread(inboxes));
        }
        inUse = List.copyOf(started.subList(0, count));
        calmReviews = 0;
    }
}
