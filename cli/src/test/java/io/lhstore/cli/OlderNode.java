package io.lhstore.cli;

import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.transport.Address;
import io.lhstore.transport.FrameDecoder;
import io.lhstore.transport.FrameEncoder;
import io.lhstore.transport.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A proxy that makes a node look like one from before detached rechecks: it names that level, and ignores their flag. */
final class OlderNode implements AutoCloseable {
    private final EventLoopGroup loop = Transport.newLoops(1, "older-node");

    /** For the node to advertise. */
    final String address;

    OlderNode(Supplier<String> listenAddress) {
        Channel server = new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel client) {
                        connect(client, Address.parse(listenAddress.get()));
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
        address = "127.0.0.1:" + ((InetSocketAddress) server.localAddress()).getPort();
    }

    private void connect(Channel client, Address to) {
        var _ = new Bootstrap()
                .group(loop)
                .channel(client.getClass())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel node) {
                        pass(client, node);
                        pass(node, client);
                    }
                })
                .connect(to.host(), to.port())
                .addListener(_ -> client.config().setAutoRead(true));
    }

    private static void pass(Channel from, Channel to) {
        var _ = from.closeFuture().addListener(_ -> {
            var _ = to.close();
        });
        from.pipeline().addLast(new FrameEncoder(), new FrameDecoder(), new SimpleChannelInboundHandler<Frame>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, Frame frame) {
                Frame.Builder older = frame.toBuilder()
                        .setClusterLevel(Math.min(frame.getClusterLevel(), FeatureLevel.DETACHED_RECHECKS - 1));
                older.getRequestsBuilderList().stream()
                        .filter(Request.Builder::hasRecheck)
                        .forEach(request -> request.getRecheckBuilder().clearDetached());
                var _ = to.writeAndFlush(older.build());
            }
        });
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
