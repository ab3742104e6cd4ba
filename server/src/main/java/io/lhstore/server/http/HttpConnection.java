package io.lhstore.server.http;

import io.lhstore.transport.Tls;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gathers one caller's requests, and reads the next only when the last one's answer has left. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if the other side has gone.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    /** To close at once would reset a caller that is still sending, before it has read why. */
    private static final int LINGER_SECONDS = 5;

    private static final String TOO_LARGE = "a request's body may have " + (HttpService.BODY_BYTES >> 20) + " MiB";

    private final HttpService.Api api;
    private final InetSocketAddress listen;

    /** Bytes of bodies, for all connections. */
    private final Semaphore room;

    private ByteArrayOutputStream body = new ByteArrayOutputStream();
    private @Nullable HttpRequest head;
    private boolean isAnswering;
    private boolean isRefused;

    HttpConnection(HttpService.Api api, InetSocketAddress listen, Semaphore room) {
        this.api = api;
        this.listen = listen;
        this.room = room;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
        if (isRefused) {
            return;
        } else if (part.decoderResult().isFailure()) {
            refuse(context, 400, "bad HTTP: " + part.decoderResult().cause().getMessage());
        } else if (part instanceof HttpRequest request) {
            begin(context, request);
        } else if (part instanceof HttpContent content && head != null) {
            int bytes = content.content().readableBytes();
            if (body.size() + bytes > HttpService.BODY_BYTES) {
                refuse(context, 413, TOO_LARGE);
            } else if (!room.tryAcquire(bytes)) {
                refuse(context, 503, "other requests fill the gateway's memory: try again");
            } else {
                content.content().readBytes(body, bytes);
                if (content instanceof LastHttpContent) {
                    serve(context, head);
                }
            }
        }
    }

    private void begin(ChannelHandlerContext context, HttpRequest request) {
        head = request;
        if (isFromWebPage(request.headers())) {
            refuse(context, 403, "web pages may not call the gateway");
        } else if (context.pipeline().get(SslHandler.class) == null && !LocalCallers.isMeantFor(listen, request)) {
            refuse(context, 403, "use the gateway's loopback address");
        } else if (HttpUtil.getContentLength(request, 0L) > HttpService.BODY_BYTES) {
            refuse(context, 413, TOO_LARGE);
        } else if (HttpUtil.is100ContinueExpected(request)) {
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    /** A browser sends one of these with whatever a page asks for, and may hold a certificate too. */
    private static boolean isFromWebPage(HttpHeaders headers) {
        return headers.contains(HttpHeaderNames.ORIGIN)
                || !headers.get("sec-fetch-site", "none").equals("none");
    }

    private void serve(ChannelHandlerContext context, HttpRequest request) throws IOException {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        Exchange exchange = new Exchange(
                request.method().name(), request.uri(), body.toByteArray(), tls == null ? null : Tls.otherSide(tls));
        int held = body.size();
        body = new ByteArrayOutputStream();
        isAnswering = true;
        context.channel().config().setAutoRead(false);
        boolean keepAlive = HttpUtil.isKeepAlive(request);
        Thread.startVirtualThread(() -> {
            try {
                FullHttpResponse response = response(api.answer(exchange), keepAlive);
                context.executor().execute(() -> send(context, response, keepAlive));
            } catch (RuntimeException | Error failure) {
                context.close();
                throw failure;
            } finally {
                room.release(held);
            }
        });
    }

    private void send(ChannelHandlerContext context, FullHttpResponse response, boolean keepAlive) {
        isAnswering = false;
        context.writeAndFlush(response).addListener(sent -> {
            if (keepAlive && sent.isSuccess()) {
                context.channel().config().setAutoRead(true);
            } else {
                context.close();
            }
        });
    }

    private void refuse(ChannelHandlerContext context, int status, String message) {
        isRefused = true;
        dropBody();
        context.writeAndFlush(response(api.refusal(status, message), false));
        context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    }

    private void dropBody() {
        room.release(body.size());
        body = new ByteArrayOutputStream();
    }

    private static FullHttpResponse response(Exchange.Answer answer, boolean keepAlive) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(answer.status()),
                Unpooled.wrappedBuffer(answer.body()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, answer.type())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, answer.body().length)
                .set(HttpHeaderNames.CONNECTION, keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set("x-content-type-options", "nosniff");
        return response;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && !isAnswering) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        isRefused = true;
        dropBody();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
