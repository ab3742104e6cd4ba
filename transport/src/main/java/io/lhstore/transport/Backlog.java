package io.lhstore.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The bytes of a connection's frames that the other machine has not acknowledged. Only Linux tells: elsewhere, none. */
public final class Backlog {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    /** Where {@code tcpi_bytes_acked} lies, which Netty's own view of the structure leaves out. */
    private static final int ACKNOWLEDGED_AT = 120;

    private static final RawUnixChannelOption INFO =
            new RawUnixChannelOption("LHSTORE_TCP_INFO", IPPROTO_TCP, TCP_INFO, ACKNOWLEDGED_AT + Long.BYTES);

    /** Headers and TLS are acknowledged too. A look this often keeps them from counting towards much later frames. */
    private static final int LOOK_BYTES = 256 << 10;

    private final Channel channel;
    private long bytes;
    private long addedSinceLook;
    private long acknowledged;

    /** For a connection that has just been made. */
    public Backlog(Channel channel) {
        this.channel = channel;
    }

    /** Call before the frame is written. */
    public void add(int frameBytes) {
        if (addedSinceLook >= LOOK_BYTES) {
            look();
        }
        bytes += frameBytes;
        addedSinceLook += frameBytes;
    }

    public long bytes() {
        if (bytes > 0) {
            look();
        }
        return bytes;
    }

    private void look() {
        long total = everAcknowledged();
        bytes = total == 0 ? 0 : Math.max(0, bytes - (total - acknowledged));
        acknowledged = total;
        addedSinceLook = 0;
    }

    /** 0 if the system does not tell. The handshake counts as a byte. */
    private long everAcknowledged() {
        try {
            ByteBuffer info = channel instanceof EpollSocketChannel && channel.isActive()
                    ? channel.config().getOption(INFO)
                    : null;
            return info == null ? 0 : info.order(ByteOrder.nativeOrder()).getLong(ACKNOWLEDGED_AT);
        } catch (ChannelException closedOrUnsupported) {
            return 0;
        }
    }
}
