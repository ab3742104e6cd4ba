package io.lhstore.server.net;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.transport.FrameSender;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The frames that one connection has been given and the kernel has not taken. Any thread may count one. */
final class SendQueue {
    /** Above the window for large answers, so that a client that is fetching those can still commit. */
    private static final int STOP_READING_BYTES = 4 * Limits.FRAME_TARGET_BYTES;
    /** Once a frame of this size has left, answers that were held back may have room. */
    static final int LARGE_FRAME_BYTES = 64 << 10;

    private final Channel channel;
    private final Traffic traffic;
    private final Runnable drained;
    private final Consumer<Throwable> failed;
    private final AtomicLong bytes = new AtomicLong();
    private final FrameSender sender;
    private int unwritten;

    /** Whose share of the memory the unwritten frames are counted in. */
    private boolean forPeer;

    SendQueue(Channel channel, Traffic traffic, Runnable drained, Consumer<Throwable> failed) {
        this.channel = channel;
        this.traffic = traffic;
        this.drained = drained;
        this.failed = failed;
        sender = new FrameSender(channel, this::left);
    }

    long bytes() {
        return bytes.get();
    }

    /** From the socket's thread. Frames that are on their way to that thread don't count. */
    boolean isWriting() {
        return unwritten > 0;
    }

    /** Only frames for a peer are ever dropped, and an empty queue takes one of any size. */
    boolean isFullForPeer() {
        long queued = bytes.get();
        return queued > traffic.limitBytes / 2 || (queued > 0 && traffic.queuedForPeers.sum() > traffic.limitBytes);
    }

    void count(int change, boolean forPeer) {
        bytes.addAndGet(change);
        (forPeer ? traffic.queuedForPeers : traffic.queuedForClients).add(change);
    }

    /** From the socket's thread, for a frame that has been counted. It leaves at the next {@link #flush}. */
    void add(Frame frame, boolean forPeer) {
        this.forPeer = forPeer;
        unwritten++;
        sender.add(frame);
    }

    private void left(int frames, int size, @Nullable Throwable failure) {
        unwritten -= frames;
        count(-size, forPeer);
        reviewReading(forPeer);
        if (failure != null) {
            failed.accept(failure);
        } else if (size >= LARGE_FRAME_BYTES) {
            drained.run();
        }
    }

    void flush(boolean forPeer) {
        sender.flush();
        if (unwritten > 0) {
            reviewReading(forPeer);
        }
    }

    /** A client that does not take its answers gets to ask nothing more. Two peers doing that would deadlock. */
    private void reviewReading(boolean peer) {
        reviewReading(channel, peer ? 0 : bytes.get(), traffic);
    }

    static void reviewReading(Channel channel, long queued, Traffic traffic) {
        boolean wanted =
                queued == 0 || (queued <= STOP_READING_BYTES && traffic.queuedForClients.sum() <= traffic.limitBytes);
        if (wanted != channel.config().isAutoRead()) {
            channel.config().setAutoRead(wanted);
        }
    }
}
