package io.lhstore.server.link;

import io.lhstore.client.UnavailableException;
import io.lhstore.server.http.LocalCallers;
import io.lhstore.server.monitor.AgentPages;
import io.lhstore.server.os.ServiceManager;
import io.lhstore.transport.Address;
import io.lhstore.transport.PacedLoop;
import io.lhstore.transport.Tls;
import io.lhstore.transport.Transport;
import io.lhstore.transport.link.Switchboard;
import io.lhstore.transport.link.Trunk;
import io.lhstore.transport.link.TrunkChannel;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Switchboard} on real sockets. Nearly all of its time goes into system calls, which its threads make side
 * by side. They take turns only to copy bytes from one connection to another.
 */
public final class LinkAgent implements AutoCloseable {
    private static final long MEMORY_BYTES = 128 << 20;
    private static final int GREETING_SECONDS = 60;

    private final @Nullable Tls tls;
    private final AgentThreads threads;
    private final Switchboard board = new Switchboard(this::dial, this::afterHold, MEMORY_BYTES);
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();

    // Counted apart, so that the few busy connections to nodes are spread evenly.
    private final AtomicInteger workers = new AtomicInteger();
    private final AtomicInteger nodes = new AtomicInteger();

    private LinkAgent(@Nullable Tls tls, AgentThreads threads) {
        this.threads = threads;
        this.tls = tls;
    }

    /** Returns once it listens. */
    public static LinkAgent start(Address listen, @Nullable Tls tls) {
        InetSocketAddress socket = LocalCallers.resolve(listen, tls != null);
        return start(listen, socket, tls, AgentThreads.forThisMachine());
    }

    static LinkAgent start(Address listen, InetSocketAddress socket, @Nullable Tls tls, AgentThreads threads) {
        LinkAgent agent = new LinkAgent(tls, threads);
        PacedLoop first = agent.threads.first();
        agent.listen(listen, Transport.serverChannel(), socket);
        Transport.shortCutTo(listen)
                .ifPresent(local -> agent.listen(listen, EpollServerDomainSocketChannel.class, local));
        var _ = first.scheduleWithFixedDelay(agent::tick, 0, Switchboard.TICK_MILLIS, TimeUnit.MILLISECONDS);
        ServiceManager.sayReady();
        return agent;
    }

    private void listen(Address name, Class<? extends ServerChannel> type, SocketAddress socket) {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads.first())
                .channel(type)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object accepted) {
                        accept((Channel) accepted);
                    }
                })
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(socket)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new UnavailableException(
                    "cannot listen on " + name + ": " + Transport.explain(bound.cause()), bound.cause());
        }
    }

    /** Completes when it has been closed, or with the error after which it can't be trusted. */
    public CompletableFuture<Void> stopped() {
        return stopped;
    }

    public Map<String, Number> metrics() {
        Map<String, Number> figures = new TreeMap<>();
        synchronized (board) {
            figures.putAll(board.metrics());
        }
        figures.put("threads", threads.inUse());
        figures.put("flush_pressure_percent", 100 * threads.pressure());
        return figures;
    }

    private void tick() {
        if (tls != null) {
            tls.review();
        }
        threads.review();
        synchronized (board) {
            board.tick();
        }
    }

    private void afterHold(Runnable task) {
        Runnable locked = () -> {
            synchronized (board) {
                task.run();
            }
        };
        if (!threads.first().isShuttingDown()) {
            var _ = threads.first().schedule(locked, Switchboard.HOLD_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void accept(Channel channel) {
        int number = workers.getAndIncrement();
        Transport.tune(channel);
        if (tls != null) {
            channel.pipeline().addLast(new Handshake(tls));
        }
        channel.pipeline().addLast(new ReadTimeoutHandler(GREETING_SECONDS), new Greeting(number));
        var _ = threads.homeOf(number).register(channel);
    }

    private <T extends Trunk> T dial(String process, Function<Trunk.Socket, T> trunk) {
        TrunkChannel channel = new Socket(nodes.getAndIncrement());
        T made = channel.carry(trunk);
        channel.dial(Address.parse(process), tls == null ? null : tls::connecting);
        return made;
    }

    private final class Socket extends TrunkChannel {
        private final int number;
        private boolean moving;

        Socket(int number) {
            super(threads.homeOf(number), board);
            this.number = number;
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            Channel channel = context.channel();
            PacedLoop home = threads.homeOf(number);
            if (!home.inEventLoop() && !moving && channel.isActive() && drain()) {
                moving = true;
                ChannelPromise arrived = new DefaultChannelPromise(channel, home).addListener(_ -> moving = false);
                channel.deregister().addListener(_ -> {
                    var _ = home.register(arrived);
                });
            }
        }

        @Override
        protected void failed(Throwable cause) {
            if (cause instanceof Error) {
                stopped.completeExceptionally(cause);
            }
            super.failed(cause);
        }
    }

    /** OpenSSL believes a client's certificate only from the side that begins. A worker that uses it first sends an R. */
    private static final class Handshake extends ChannelInboundHandlerAdapter {
        private final Tls tls;

        Handshake(Tls tls) {
            this.tls = tls;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            boolean reversed = bytes.getByte(bytes.readerIndex()) == 'R';
            Channel channel = context.channel();
            context.pipeline().replace(this, null, reversed ? tls.greetingWorker(channel) : tls.accepting(channel));
            context.fireChannelRead(bytes.skipBytes(reversed ? 1 : 0));
        }
    }

    /** The first byte, after any TLS handshake, tells a worker from HTTP. */
    private final class Greeting extends ChannelInboundHandlerAdapter {
        private final int number;

        Greeting(int number) {
            this.number = number;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws SSLPeerUnverifiedException {
            ByteBuf bytes = (ByteBuf) message;
            if (bytes.getByte(bytes.readerIndex()) == 'G') {
                AgentPages.serve(context.pipeline(), LinkAgent.this::metrics);
            } else {
                SslHandler secured = context.pipeline().get(SslHandler.class);
                String subject = secured == null ? "" : Tls.describe(Tls.otherSide(secured));
                Socket socket = new Socket(number);
                var _ = socket.carry(own -> board.accept(own, Transport.remoteAddress(context.channel()), subject));
                context.pipeline().addLast(socket).remove(ReadTimeoutHandler.class);
            }
            context.pipeline().remove(this);
            context.fireChannelRead(bytes);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }

    @Override
    public void close() {
        threads.close();
        stopped.complete(null);
    }
}
