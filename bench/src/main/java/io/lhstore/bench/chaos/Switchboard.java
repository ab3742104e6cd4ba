package io.lhstore.bench.chaos;

import io.lhstore.checker.History;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.Address;
import io.lhstore.transport.FrameDecoder;
import io.lhstore.transport.FrameEncoder;
import io.lhstore.transport.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A proxy in front of each node, at the address that the node advertises. A frame names its sender, so any direction of
 * any pair can be cut. As with TCP, a connection never has a hole: after a lost frame it stays silent in that direction,
 * and healing closes it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the connection, which both sides see.
final class Switchboard implements AutoCloseable {
    /** The sender of a frame from a client, or from a node that doesn't know its id yet. */
    static final int CLIENT = 0;

    /** Which frames are lost, by node id. */
    interface Cut {
        boolean loses(int from, int to);
    }

    private static final String HOST = "127.0.0.1";
    private static final Cut NONE = (from, to) -> false;

    private final EventLoopGroup loop = Transport.newLoops(1, "switchboard");
    private final ChannelGroup silenced = new DefaultChannelGroup(loop.next());
    private final History history;
    private Cut cut = NONE;

    Switchboard(History history) {
        this.history = history;
    }

    /** Opens the proxy of a node, on a free port if that is 0, and returns its address. */
    String route(int node, int port, Supplier<String> listening) {
        Channel proxy = new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel caller) {
                        Transport.tune(caller);
                        new Call(node, caller, Address.parse(listening.get())).connect();
                    }
                })
                .bind(HOST, port)
                .syncUninterruptibly()
                .channel();
        return HOST + ":" + ((InetSocketAddress) proxy.localAddress()).getPort();
    }

    /** Adds to the cuts in force. */
    void cut(Cut more) {
        loop.execute(() -> {
            Cut before = cut;
            cut = (from, to) -> before.loses(from, to) || more.loses(from, to);
        });
    }

    void heal() {
        loop.execute(() -> {
            cut = NONE;
            silenced.close();
        });
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private final class Call {
        private final int node;
        private final Channel caller;
        private final Address listening;
        private int callerId = CLIENT;

        Call(int node, Channel caller, Address listening) {
            this.node = node;
            this.caller = caller;
            this.listening = listening;
        }

        void connect() {
            ChannelFuture connecting = Transport.connect(loop, listening, null, new Direction(caller, false));
            Channel callee = connecting.channel();
            caller.pipeline().addLast(new FrameEncoder(), new FrameDecoder(), new Direction(callee, true));
            connecting.addListener(connected -> caller.config().setAutoRead(connected.isSuccess()));
            callee.closeFuture().addListener(closed -> caller.close());
            caller.closeFuture().addListener(closed -> callee.close());
        }

        private final class Direction extends SimpleChannelInboundHandler<Frame> {
            private final Channel target;
            private final boolean toNode;
            private boolean silent;

            Direction(Channel target, boolean toNode) {
                this.target = target;
                this.toNode = toNode;
            }

            @Override
            protected void channelRead0(ChannelHandlerContext context, Frame frame) {
                if (toNode) {
                    callerId = frame.getFrom();
                }
                for (Response response : frame.getResponsesList()) {
                    history.forwarded("a request that node " + node + " answered", response.getForwards());
                }
                if (!silent && (toNode ? cut.loses(callerId, node) : cut.loses(node, callerId))) {
                    silent = true;
                    silenced.add(caller);
                }
                if (!silent) {
                    target.write(frame, target.voidPromise());
                }
            }

            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                target.flush();
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        }
    }
}
