package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.storage.os.ThreadPriority;
import io.lhstore.transport.PacedLoop;
import io.lhstore.transport.Pacing;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Reads, decodes, encodes and writes for a share of the connections, such as those of a crowd of clients, whose frames
 * carry so little that the system calls cost more than the requests. It and the loops hand each other batches.
 */
final class SocketThread extends PacedLoop {
    private record Turn(long nanos, long endedAt) {}

    private final Arrivals arrivals;
    private volatile long threadId;
    private volatile Turn lastTurn = new Turn(0, 0);

    SocketThread(List<Inbox> inboxes) {
        super(ThreadPriority.LOOP.threads(new DefaultThreadFactory("lhstore-sockets", true)), true);
        arrivals = Arrivals.fromSockets(inboxes);
        execute(() -> threadId = Thread.currentThread().threadId());
    }

    long cpuNanos() {
        return threadId == 0 ? 0 : ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
    }

    /** From any thread. A frame waits for about a turn, unless this thread has been idle since the last one. */
    long queueNanos(long now) {
        Turn turn = lastTurn;
        return now - turn.endedAt < 2 * turn.nanos ? turn.nanos : 0;
    }

    @Override
    protected void turnTook(long nanos) {
        lastTurn = new Turn(nanos, System.nanoTime());
    }

    void stop() {
        Future<?> _ = shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    /** From this thread. */
    void arrived(int addressee, long connection, Frame frame, int bytes) {
        beginTurn();
        arrivals.add(addressee, connection, frame, bytes);
    }

    @Override
    protected int clients() {
        return Pacing.CROWD;
    }

    @Override
    protected void endTurn() {
        arrivals.flush();
    }
}
