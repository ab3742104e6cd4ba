package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.storage.os.ThreadPriority;
import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.PacedLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/**
 * Reads, decodes, encodes and writes for a share of a crowd of clients, whose frames carry so little that the system
 * calls cost more than the requests. It and the node's loop hand each other batches.
 */
final class SocketThread extends PacedLoop {
    /** Beyond this many bytes that the node's loop has not taken, this thread waits, and so do its clients. */
    private static final int BACKLOG_BYTES = 2 << 20;
    /** The node's loop starts on this many while the rest are being read. */
    private static final int BATCH_FRAMES = 32;
    /** What a parsed frame takes beside its bytes. */
    private static final int FRAME_OVERHEAD_BYTES = 256;

    private record Turn(long nanos, long endedAt) {}

    private record Parcel(Connection connection, Frame frame) {}

    private final NodeLoop node;
    private final ObjLongConsumer<Frame> receiver;
    private final Semaphore backlog = new Semaphore(BACKLOG_BYTES);

    private volatile long threadId;
    private volatile Turn lastTurn = new Turn(0, 0);

    // This thread's.
    private List<Parcel> arrived = new ArrayList<>();
    private int arrivedBytes;

    // The node's loop's.
    private List<Parcel> replies = new ArrayList<>();

    SocketThread(NodeLoop node, ObjLongConsumer<Frame> receiver) {
        super(ThreadPriority.LOOP.threads(new DefaultThreadFactory("lhstore-sockets", true)));
        this.node = node;
        this.receiver = receiver;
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
    void arrived(Connection connection, Frame frame, int bytes) {
        beginTurn();
        arrived.add(new Parcel(connection, frame));
        arrivedBytes += FRAME_OVERHEAD_BYTES + bytes;
        if (arrivedBytes >= BACKLOG_BYTES / 4 || arrived.size() >= BATCH_FRAMES) {
            endTurn();
        }
    }

    @Override
    protected int clients() {
        return FlushPolicy.CROWD;
    }

    @Override
    protected void endTurn() {
        if (arrived.isEmpty()) {
            return;
        }
        List<Parcel> batch = arrived;
        int bytes = Math.min(arrivedBytes, BACKLOG_BYTES);
        arrived = new ArrayList<>(batch.size());
        arrivedBytes = 0;
        if (awaitRoom(bytes)) {
            node.execute(() -> {
                backlog.release(bytes);
                batch.forEach(parcel -> receiver.accept(parcel.frame, parcel.connection.number));
            });
        }
    }

    private boolean awaitRoom(int bytes) {
        try {
            while (!node.isShuttingDown()) {
                if (backlog.tryAcquire(bytes, 1, TimeUnit.SECONDS)) {
                    return true;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return false;
    }

    /** From the node's loop. */
    void reply(Connection connection, Frame frame) {
        replies.add(new Parcel(connection, frame));
    }

    /** From the node's loop. */
    void sendReplies() {
        if (replies.isEmpty()) {
            return;
        }
        List<Parcel> batch = replies;
        replies = new ArrayList<>(batch.size());
        execute(() -> send(batch));
    }

    private void send(List<Parcel> batch) {
        batch.forEach(parcel -> parcel.connection.sendCounted(parcel.frame));
    }
}
