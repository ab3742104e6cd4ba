package io.lhstore.server.net;

import io.lhstore.transport.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the memory of connections that have yet to show a certificate. The oldest makes way, so that callers which
 * stall keep nobody out. On the node's loop.
 */
final class Handshakes {
    /** A channel and its TLS engine, with the keys and ciphers of a handshake that is half done. */
    private static final int OPENING_BYTES = 16 << 10;
    /** The JDK keeps what arrives in a buffer and again for the transcript's hash, and both grow by doubling. */
    private static final int COPIES = 4;

    private final long limitBytes;
    private final Traffic traffic;
    private final SequencedMap<Channel, Long> charged = new LinkedHashMap<>();
    private long bytes;

    Handshakes(long limitBytes, Traffic traffic) {
        this.limitBytes = limitBytes;
        this.traffic = traffic;
    }

    void begin(Channel channel, Tls tls) {
        SslHandler handler = tls.accepting(channel);
        var meter = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                int arrived = ((ByteBuf) message).readableBytes();
                context.fireChannelRead(message);
                if (charged.containsKey(channel)) {
                    charge(channel, (long) COPIES * arrived);
                }
            }
        };
        channel.pipeline().addLast(meter, handler);
        charge(channel, OPENING_BYTES);
        handler.handshakeFuture().addListener(ended -> {
            release(channel);
            if (ended.isSuccess()) {
                channel.pipeline().remove(meter);
            }
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
    private void charge(Channel channel, long more) {
        charged.merge(channel, more, Long::sum);
        bytes += more;
        while (bytes > limitBytes) {
            Map.Entry<Channel, Long> oldest = charged.firstEntry();
            release(oldest.getKey());
            traffic.refused(oldest.getKey().remoteAddress(), "unfinished handshakes fill this node's buffers");
            // Below the TLS handler, which would wait to say goodbye.
            oldest.getKey().pipeline().firstContext().close();
        }
    }

    private void release(Channel channel) {
        Long held = charged.remove(channel);
        bytes -= held == null ? 0 : held;
    }
}
