package io.lhstore.server.http;

import io.lhstore.client.LimitExceededException;
import io.lhstore.client.UnavailableException;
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
    private final Room.Share room;

    private ByteArrayOutputStream body = new ByteArrayOutputStream();
    private @Nullable HttpRequest head;
    private boolean isAnswering;
    private boolean isSending;
    private boolean isRefused;

    HttpConnection(HttpService.Api api, InetSocketAddress listen, Room room) {
        this.api = api;
        this.listen = listen;
        this.room = room.new Share();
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
            } else if (findsRoom(context, bytes)) {
                content.content().readBytes(body, bytes);
                if (content instanceof LastHttpContent) {
                    serve(context, head);
                }
            }
        }
    }

    private boolean findsRoom(ChannelHandlerContext context, int bytes) {
        try {
            room.take(bytes);
            return true;
        } catch (LimitExceededException | UnavailableException full) {
            refuse(context, full instanceof UnavailableException ? 503 : 413, String.valueOf(full.getMessage()));
            return false;
        }
    }

    private void begin(ChannelHandlerContext context, HttpRequest request) {
        head = request;
        String unsupported = WriteHeaders.problem(request);
        if (isFromWebPage(request.headers())) {
            refuse(context, 403, "web pages may not call the gateway");
        } else if (context.pipeline().get(SslHandler.class) == null && !LocalCallers.isMeantFor(listen, request)) {
            refuse(context, 403, "use the gateway's loopback address");
        } else if (unsupported != null) {
            refuse(context, 400, unsupported);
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
                request.method().name(),
                request.uri(),
                body.toByteArray(),
                tls == null ? null : Tls.otherSide(tls),
                room,
                System.nanoTime(),
                context.channel()::isActive);
        body = new ByteArrayOutputStream();
        isAnswering = true;
        context.channel().config().setAutoRead(false);
        boolean keepAlive = HttpUtil.isKeepAlive(request);
        Thread answering = Thread.ofVirtual().unstarted(() -> {
            try {
                Exchange.Answer answer = api.answer(exchange);
                room.shrinkTo(answer.body().length);
                FullHttpResponse response = response(answer, keepAlive);
                context.executor().execute(() -> send(context, response, keepAlive));
            } catch (RuntimeException | Error failure) {
                room.shrinkTo(0);
                context.close();
                throw failure;
            }
        });
        // After a pause of this process, the connection's end may have come with the request. That is read first.
        context.executor().execute(answering::start);
    }

    private void send(ChannelHandlerContext context, FullHttpResponse response, boolean keepAlive) {
        isAnswering = false;
        isSending = true;
        context.writeAndFlush(response).addListener(sent -> {
            isSending = false;
            room.shrinkTo(0);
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
        room.shrinkTo(0);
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
        // Netty's first event comes whatever progress a write has made.
        if (event instanceof IdleStateEvent idle && !isAnswering && !(isSending && idle.isFirst())) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        isRefused = true;
        if (!isAnswering) {
            dropBody();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
