package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.transport.FlushPolicy;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which thread serves each client's socket. A hand-off costs a wake-up, so the node's loop keeps them all until
 * a crowd of clients keeps it busy, and then as few {@link SocketThread}s take over as can keep up.
 */
final class SocketThreads {
    static final int REVIEW_MILLIS = 100;

    // In cores, by processor time, so that a machine with none to spare starts no threads.
    private static final double LOOP_BUSY = 0.75;
    private static final double THREAD_BUSY = 0.7;
    private static final double EASY = 0.5;
    private static final int CALM_REVIEWS = 20;
    private static final ThreadMXBean CPU = ManagementFactory.getThreadMXBean();

    private final NodeLoop loop;
    private final ObjLongConsumer<Frame> receiver;
    private final int most;
    private final List<SocketThread> started = new ArrayList<>();
    private volatile List<SocketThread> inUse = List.of();
    private long reviewedAt = System.nanoTime();
    private long loopNanos;
    private long threadNanos;
    private int calmReviews;

    SocketThreads(NodeLoop loop, ObjLongConsumer<Frame> receiver, int cores) {
        this.loop = loop;
        this.receiver = receiver;
        most = cores <= 2 ? 0 : cores / 2;
        loop.terminationFuture().addListener(ended -> started.forEach(SocketThread::stop));
    }

    /** From any thread. Null stands for the node's loop. */
    @Nullable
    SocketThread homeOf(long connection) {
        List<SocketThread> threads = inUse;
        return threads.isEmpty() ? null : threads.get((int) (connection % threads.size()));
    }

    int inUse() {
        return inUse.size();
    }

    /** The longest of any thread. */
    long queueNanos(long now) {
        return inUse.stream().mapToLong(thread -> thread.queueNanos(now)).max().orElse(0);
    }

    void sendReplies() {
        started.forEach(SocketThread::sendReplies);
    }

    /** From the node's loop. */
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
        boolean busy = count == 0 ? loopLoad > LOOP_BUSY : threadLoad > THREAD_BUSY * count;
        boolean calm = count == 1 ? loopLoad + threadLoad < EASY : threadLoad < EASY * (count - 1);
        calmReviews = count > 0 && (calm || clients < FlushPolicy.CROWD) ? calmReviews + 1 : 0;
        if (busy && clients >= FlushPolicy.CROWD && count < most) {
            use(count + 1);
        } else if (calmReviews >= CALM_REVIEWS) {
            use(count - 1);
        }
    }

    void use(int count) {
        while (started.size() < count) {
            started.add(new SocketThread(loop, receiver));
        }
        inUse = List.copyOf(started.subList(0, count));
        calmReviews = 0;
    }
}
