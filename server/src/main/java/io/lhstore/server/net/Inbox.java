package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.transport.FlushPolicy;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/**
 * The frames that other threads have for one loop. A thread that reads sockets waits while the loop is behind, and so
 * do the senders. But a loop that has siblings is waited for only so long, and what is too much for it is then dropped.
 */
final class Inbox {
    /** Beyond this many bytes that the loop has not taken, a thread that reads sockets waits. */
    static final int BACKLOG_BYTES = 2 << 20;

    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long POLL_MILLIS = 20;

    record Parcel(long connection, Frame frame) {}

    final NodeLoop loop;
    private final Traffic traffic;
    private final boolean alone;
    private final long limitBytes;
    private ObjLongConsumer<Frame> receiver = (frame, connection) -> {};
    private volatile long bytes;

    /** When the loop last took something, or last had nothing to take. */
    private volatile long movedAt;

    Inbox(NodeLoop loop, Traffic traffic, int loops) {
        this.loop = loop;
        this.traffic = traffic;
        alone = loops == 1;
        limitBytes = alone ? Long.MAX_VALUE : Math.max(BACKLOG_BYTES, traffic.limitBytes / loops);
    }

    /** From the loop. */
    void receiveWith(ObjLongConsumer<Frame> receiver) {
        this.receiver = receiver;
    }

    long bytes() {
        return bytes;
    }

    boolean isStuck() {
        return bytes > 0 && System.nanoTime() - movedAt > STUCK_NANOS;
    }

    synchronized void awaitRoom(long size) {
        try {
            while (bytes > 0
                    && bytes + size > BACKLOG_BYTES
                    && (alone || System.nanoTime() - movedAt < PATIENCE_NANOS)
                    && !loop.isShuttingDown()) {
                wait(POLL_MILLIS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /**
     * @param hurried else a loop that sleeps is left to its next tick, unless much has gathered for it
     * @param taken runs on the loop, before it has the frames
     */
    void post(List<Parcel> batch, long size, boolean hurried, Runnable taken) {
        if (!count(size)) {
            traffic.framesDropped.add(batch.size());
            return;
        }
        Runnable take = () -> {
            release(size);
            taken.run();
            batch.forEach(parcel -> deliver(parcel.connection, parcel.frame));
        };
        if (hurried || bytes > BACKLOG_BYTES / 4) {
            loop.later(take);
        } else {
            loop.onceAwake(take);
        }
    }

    /** From the loop. */
    void deliver(long connection, Frame frame) {
        if (FlushPolicy.isUrgent(frame)) {
            loop.pacing().hurry();
        }
        loop.guard(() -> receiver.accept(frame, connection));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only readers go without the lock.
    private synchronized boolean count(long size) {
        if (bytes == 0) {
            movedAt = System.nanoTime();
        } else if (bytes > limitBytes) {
            return false;
        }
        bytes += size;
        return true;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    private synchronized void release(long size) {
        bytes -= size;
        movedAt = System.nanoTime();
        notifyAll();
    }
}
