package io.lhstore.server.os;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.unix.DomainSocketAddress;
import org.slf4j.LoggerFactory;

/** Talks to systemd as sd_notify(3) does, if that has started this process as a unit of {@code Type=notify}. */
public final class ServiceManager {
    private ServiceManager() {}

    public static void sayReady(EventLoopGroup loop) {
        String socket = System.getenv("NOTIFY_SOCKET");
        if (socket == null || socket.isEmpty()) {
            return;
        }
        ChannelFuture opened = new Bootstrap()
                .group(loop)
                .channel(EpollDomainDatagramChannel.class)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(new DomainSocketAddress(socket.replaceFirst("^@", "\0")));
        opened.addListener(_ -> opened.channel()
                .writeAndFlush(Unpooled.copiedBuffer("READY=1\n", UTF_8))
                .addListener(ChannelFutureListener.CLOSE)
                .addListener(sent -> {
                    if (!sent.isSuccess()) {
                        LoggerFactory.getLogger(ServiceManager.class)
                                .warn(
                                        "cannot tell systemd that this process is ready: {}",
                                        sent.cause().toString());
                    }
                }));
    }
}
