package io.lhstore.transport;

import io.lhstore.protocol.wire.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sends all of one connection's frames, from its thread. While the socket keeps up, short ones go straight from the
 * thread's buffer to the kernel. Netty queues whatever has to wait, and all that goes through TLS.
 */
public final class FrameSender {
    private static final int SHORT_BYTES = 64 << 10;
    private static final ThreadBuffer BUFFER = new ThreadBuffer(Wire.PREAMBLE_BYTES + SHORT_BYTES);

    public interface Listener {
        /** The kernel has taken so many frames, or never will. The bytes are without their headers. */
        void left(int frames, int bytes, @Nullable Throwable failure);
    }

    private final Channel channel;
    private final Listener listener;
    private final FrameEncoder encoder;
    private final @Nullable PlainSocket socket;
    private final Queue<Frame> gathered = new ArrayDeque<>(2);
    private long gatheredBytes;

    /** The writes that Netty has yet to end. Nothing may overtake them. */
    private int queued;

    /** For a channel that has all its handlers. */
    public FrameSender(Channel channel, Listener listener) {
        this.channel = channel;
        this.listener = listener;
        encoder = channel.pipeline().get(FrameEncoder.class);
        socket = PlainSocket.of(channel);
    }

    /** It leaves at the next {@link #flush}. */
    public void add(Frame frame) {
        gathered.add(frame);
        gatheredBytes += frame.getSerializedSize();
    }

    public void flush() {
        if (gathered.isEmpty()) {
            return;
        }
        boolean isShort = gatheredBytes + (long) gathered.size() * Wire.HEADER_BYTES <= SHORT_BYTES;
        if (socket != null && queued == 0 && isShort && channel.isActive()) {
            sendTo(socket);
        } else {
            while (!gathered.isEmpty()) {
                Frame frame = take();
                queue(frame, 1, frame.getSerializedSize());
            }
            channel.flush();
        }
    }

    private void sendTo(PlainSocket open) {
        int frames = gathered.size();
        int bytes = (int) gatheredBytes;
        ByteBuf out = BUFFER.cleared();
        try {
            while (!gathered.isEmpty()) {
                encoder.append(take(), out);
            }
            open.send(out);
        } catch (IOException failure) {
            listener.left(frames, bytes, failure);
            return;
        }
        if (out.isReadable()) {
            queue(channel.alloc().ioBuffer(out.readableBytes()).writeBytes(out), frames, bytes);
            channel.flush();
        } else {
            listener.left(frames, bytes, null);
        }
    }

    private Frame take() {
        Frame frame = gathered.remove();
        gatheredBytes -= frame.getSerializedSize();
        return frame;
    }

    private void queue(Object message, int frames, int bytes) {
        queued++;
        channel.write(message).addListener(written -> {
            queued--;
            listener.left(frames, bytes, written.cause());
        });
    }
}
