package io.lhstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Writes straight to the kernel, past Netty's pipeline, queue and promises. For the channel's thread, while Netty has nothing queued. */
public final class PlainSocket {
    private final Socket socket;
    private final @Nullable Liveness liveness;

    private PlainSocket(Socket socket, @Nullable Liveness liveness) {
        this.socket = socket;
        this.liveness = liveness;
    }

    /** For a channel that has all its handlers. Null with TLS, and without epoll. */
    public static @Nullable PlainSocket of(Channel channel) {
        return channel instanceof UnixChannel plain && channel.pipeline().get(SslHandler.class) == null
                ? new PlainSocket((Socket) plain.fd(), channel.pipeline().get(Liveness.class))
                : null;
    }

    /** Reads from a direct buffer as much as the kernel takes at once. */
    public void send(ByteBuf bytes) throws IOException {
        if (liveness != null) {
            liveness.aboutToSend();
        }
        ByteBuffer all = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
        bytes.skipBytes(socket.send(all, all.position(), all.limit()));
    }
}
