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
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Switchboard} on real sockets. Nearly all of its time goes into system calls, which its threads make side
 * by side. They take turns only to copy bytes from one connection to another.
 */
public final class LinkAgent implements AutoCloseable {
    /** A frame that changes threads may cost a wake-up, so a thread is added only for this many more connections. */
    private static final int CONNECTIONS_PER_THREAD = 64;

    private static final int MOST_THREADS = 8;
    private static final long MEMORY_BYTES = 128 << 20;
    private static final int GREETING_SECONDS = 60;

    private final class Loop extends PacedLoop {
        final AtomicInteger connections = new AtomicInteger();

        Loop() {
            super(new DefaultThreadFactory("lhstore-link", true));
        }

        @Override
        protected int clients() {
            return connections.get();
        }

        @Override
        protected void endTurn() {
            policy().oneOf(threadsInUse);
        }
    }

    private final @Nullable Tls tls;
    private final List<Loop> loops = Stream.generate(Loop::new)
            .limit(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST_THREADS))
            .toList();
    private final Switchboard board = new Switchboard(this::dial, MEMORY_BYTES);
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private volatile int threadsInUse;

    private LinkAgent(@Nullable Tls tls) {
        this.tls = tls;
    }

    /** Returns once it listens. */
    public static LinkAgent start(Address listen, @Nullable Tls tls) {
        InetSocketAddress socket = LocalCallers.resolve(listen, tls != null);
        LinkAgent agent = new LinkAgent(tls);
        Loop first = agent.loops.getFirst();
        agent.listen(listen, Transport.serverChannel(), socket);
        Transport.shortCutTo(listen)
                .ifPresent(local -> agent.listen(listen, EpollServerDomainSocketChannel.class, local));
        var _ = first.scheduleWithFixedDelay(agent::tick, 0, Switchboard.TICK_MILLIS, TimeUnit.MILLISECONDS);
        ServiceManager.sayReady();
        return agent;
    }

    private void listen(Address name, Class<? extends ServerChannel> type, SocketAddress socket) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops.getFirst())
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
        figures.put("threads", threadsInUse);
        figures.put(
                "flush_pressure_percent",
                100 * loops.stream().mapToDouble(Loop::pressure).max().orElseThrow());
        return figures;
    }

    private void tick() {
        if (tls != null) {
            tls.review();
        }
        threadsInUse = (int) loops.stream().filter(loop -> loop.clients() > 0).count();
        synchronized (board) {
            board.tick();
        }
    }

    private Loop leastBusy() {
        int connections = loops.stream().mapToInt(Loop::clients).sum();
        return loops.stream()
                .limit(1 + connections / CONNECTIONS_PER_THREAD)
                .min(Comparator.comparingInt(Loop::clients))
                .orElseThrow();
    }

    private void accept(Channel channel) {
        Loop loop = leastBusy();
        count(channel, loop);
        Transport.tune(channel);
        if (tls != null) {
            channel.pipeline().addLast(new Handshake(tls));
        }
        channel.pipeline().addLast(new ReadTimeoutHandler(GREETING_SECONDS), new Greeting(loop));
        var _ = loop.register(channel);
    }

    private static void count(Channel channel, Loop loop) {
        loop.connections.incrementAndGet();
        channel.closeFuture().addListener(closed -> loop.connections.decrementAndGet());
    }

    private <T extends Trunk> T dial(String process, Function<Trunk.Socket, T> trunk) {
        Loop loop = leastBusy();
        TrunkChannel channel = new Socket(loop) {
            @Override
            protected void connected(Channel own) {
                count(own, loop);
            }
        };
        T made = channel.carry(trunk);
        channel.dial(Address.parse(process), tls == null ? null : tls::connecting);
        return made;
    }

    private class Socket extends TrunkChannel {
        Socket(Loop loop) {
            super(loop, board);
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
        private final Loop loop;

        Greeting(Loop loop) {
            this.loop = loop;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws SSLPeerUnverifiedException {
            ByteBuf bytes = (ByteBuf) message;
            if (bytes.getByte(bytes.readerIndex()) == 'G') {
                AgentPages.serve(context.pipeline(), LinkAgent.this::metrics);
            } else {
                SslHandler secured = context.pipeline().get(SslHandler.class);
                String subject = secured == null ? "" : Tls.describe(Tls.otherSide(secured));
                Socket socket = new Socket(loop);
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
        loops.stream()
                .map(loop -> loop.shutdownGracefully(0, 0, TimeUnit.SECONDS))
                .toList()
                .forEach(ended -> {
                    var _ = ended.awaitUninterruptibly();
                });
        stopped.complete(null);
    }
}
