package io.lhstore.server.http;

import io.lhstore.client.UnavailableException;
import io.lhstore.server.os.ServiceManager;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import io.lhstore.transport.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A port for HTTP/1.1. Each request is answered on a virtual thread of its own. */
public final class HttpService implements AutoCloseable {
    /** What is served. */
    public interface Api {
        /** It may block, and must not throw. */
        Exchange.Answer answer(Exchange request);

        /** The answer to a request that is turned away unread. */
        Exchange.Answer refusal(int status, String message);
    }

    /** The largest value fits, even as JSON's escapes. */
    public static final int BODY_BYTES = 64 << 20;

    /** A row, a column and a page's token, all escaped. */
    private static final int LINE_BYTES = 128 << 10;

    private static final int IDLE_SECONDS = 120;

    private final EventLoopGroup loops =
            Transport.newLoops(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8), "lhstore-http");

    private HttpService() {}

    /** Returns once it listens. */
    public static HttpService start(Address listen, @Nullable Tls tls, Api api) {
        return start(listen, tls, api, IDLE_SECONDS);
    }

    static HttpService start(Address listen, @Nullable Tls tls, Api api, int idleSeconds) {
        InetSocketAddress socket = LocalCallers.resolve(listen, tls != null);
        Room room = new Room(Runtime.getRuntime().maxMemory());
        HttpService service = new HttpService();
        ChannelFuture bound = new ServerBootstrap()
                .group(service.loops)
                .channel(Transport.serverChannel())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new IdleStateHandler(true, 0, 0, idleSeconds, TimeUnit.SECONDS));
                        if (tls != null) {
                            channel.pipeline().addLast(tls.accepting(channel));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(
                                                new HttpDecoderConfig().setMaxInitialLineLength(LINE_BYTES)),
                                        new FlowControlHandler(),
                                        new HttpConnection(api, socket, room));
                    }
                })
                .bind(socket)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            service.close();
            throw new UnavailableException(
                    "cannot listen on " + listen + ": " + Transport.explain(bound.cause()), bound.cause());
        }
        if (tls != null) {
            var _ = service.loops.scheduleWithFixedDelay(tls::review, 1, 1, TimeUnit.SECONDS);
        }
        ServiceManager.sayReady();
        return service;
    }

    public void awaitClose() {
        var _ = loops.terminationFuture().awaitUninterruptibly();
    }

    @Override
    public void close() {
        var _ = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
