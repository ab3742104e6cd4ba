package io.lhstore.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sockets: epoll on Linux, and NIO elsewhere. */
public final class Transport {
    /** Threads for lookups and handshakes end when idle for this long, so that a client leaves none behind. */
    static final int HELPER_IDLE_MILLIS = 100;

    private static final int CONNECT_MILLIS = 2000;
    /** Linux stops delaying acknowledgements only once one of them has waited in vain, for 40 ms or more. */
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    /** Large enough that one read takes a whole batch. The buffer is held only during the read. */
    private static final AdaptiveRecvByteBufAllocator READ_SIZES =
            new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 256 << 10);

    private Transport() {}

    /** Event loops on daemon threads. */
    public static EventLoopGroup newLoops(int threads, String name) {
        return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true), ioHandlers());
    }

    public static IoHandlerFactory ioHandlers() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static Class<? extends ServerChannel> serverChannel() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /**
     * Opens a connection to a node. Once the future succeeds, write {@code Frame}s to its channel; {@code handler}
     * reads {@code Frame}s, and closes the channel on any exception. A host name is looked up on a helper thread,
     * and its addresses take turns as connections end.
     */
    public static ChannelFuture connect(
            EventLoopGroup loops, Address address, @Nullable Tls tls, ChannelHandler handler) {
        return open(
                loops, address, tls == null ? null : tls::connecting, new FrameEncoder(), new FrameDecoder(), handler);
    }

    /** The same for handlers that read and write bytes. */
    public static ChannelFuture open(
            EventLoopGroup loops,
            Address address,
            @Nullable Function<Channel, SslHandler> tls,
            ChannelHandler... handlers) {
        SocketAddress remote = address.isNumeric()
                ? address.resolve()
                : InetSocketAddress.createUnresolved(address.host(), address.port());
        return open(loops, remote, tls, handlers);
    }

    /** The same for any kind of socket. */
    public static ChannelFuture open(
            EventLoopGroup loops,
            SocketAddress remote,
            @Nullable Function<Channel, SslHandler> tls,
            ChannelHandler... handlers) {
        Class<? extends Channel> tcp = Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
        return new Bootstrap()
                .group(loops)
                .channel(remote instanceof DomainSocketAddress ? EpollDomainSocketChannel.class : tcp)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        tune(channel);
                        if (remote instanceof InetSocketAddress named && named.isUnresolved()) {
                            channel.pipeline()
                                    .addLast(HostName.of(named.getHostString()).connector(named.getPort()));
                        }
                        if (tls != null) {
                            channel.pipeline().addLast(tls.apply(channel));
                        }
                        channel.pipeline().addLast(handlers);
                    }
                })
                .connect(remote);
    }

    /**
     * The Unix socket on which a link agent at a loopback address also listens, since it is cheaper. Just those programs
     * reach it that reach the address.
     */
    public static Optional<SocketAddress> shortCutTo(Address agent) {
        boolean loopback = agent.host().equals("localhost")
                || (agent.isNumeric() && agent.resolve().getAddress().isLoopbackAddress());
        return loopback && Epoll.isAvailable()
                ? Optional.of(new DomainSocketAddress("\0lhstore-link-" + agent))
                : Optional.empty();
    }

    /** For a connection without TLS, whose handler keeps none of the bytes that it reads. */
    public static void readIntoThreadsBuffer(Channel channel) {
        channel.config().setRecvByteBufAllocator(ThreadReads.INSTANCE);
    }

    /** Why a connection failed, in words for the user. */
    public static String explain(Throwable thrown) {
        Throwable failure = thrown;
        while (failure.getCause() != null) {
            failure = failure.getCause();
        }
        String message = Objects.requireNonNullElse(
                failure.getMessage(), failure.getClass().getSimpleName());
        return isRefusal(failure) ? "connection refused: is a node running there?" : message;
    }

    /** Whether a machine has answered that nothing listens there. Only the text tells, where Linux's number is in any language. */
    public static boolean isRefusal(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return message.contains("Connection refused") || message.contains("error(-111)");
    }

    public static String remoteAddress(Channel channel) {
        if (channel instanceof EpollDomainSocketChannel local) {
            try {
                return "process " + local.peerCredentials().pid();
            } catch (IOException closed) {
                return "a process";
            }
        }
        return String.valueOf(channel.remoteAddress()).replaceFirst(".*/", "");
    }

    /** For a connection that has just been made. Its round trip is that of its handshake, as the kernel timed it. */
    public static FlushPolicy.Link link(Channel channel, Runnable write) {
        // Within a machine, a slow handshake says only that the processors were busy.
        if (!(channel instanceof EpollSocketChannel socket)
                || !socket.isActive()
                || socket.localAddress()
                        .getAddress()
                        .equals(socket.remoteAddress().getAddress())) {
            return new FlushPolicy.Link(write, 0);
        }
        return new FlushPolicy.Link(
                delayingAcknowledgements(socket, write),
                TimeUnit.MICROSECONDS.toNanos(socket.tcpInfo().rtt()));
    }

    /** After a quiet spell Linux spends a packet on acknowledging each frame, though an answer is about to follow. */
    private static Runnable delayingAcknowledgements(EpollSocketChannel socket, Runnable write) {
        return new Runnable() {
            private long writtenAt = System.nanoTime() - QUIET_NANOS;

            @Override
            public void run() {
                long now = System.nanoTime();
                if (now - writtenAt >= QUIET_NANOS && socket.isActive()) {
                    socket.config().setTcpQuickAck(false);
                }
                writtenAt = now;
                write.run();
            }
        };
    }

    /** The socket options of every connection, opened or accepted. */
    public static void tune(Channel channel) {
        channel.config().setRecvByteBufAllocator(READ_SIZES);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (channel instanceof EpollSocketChannel) {
            channel.pipeline().addFirst(new Liveness(channel, Liveness.QUIET_MILLIS));
        }
    }
}
