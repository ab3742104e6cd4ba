package io.lhstore.server.monitor;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers one request and closes the connection. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if the other side has gone.
final class HttpExchange extends SimpleChannelInboundHandler<HttpObject> {
    @SuppressWarnings("ArrayRecordComponent") // Answers are never compared.
    record Answer(HttpResponseStatus status, String type, byte[] body) {
        static Answer text(HttpResponseStatus status, String text) {
            return new Answer(status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
        }
    }

    private final Function<HttpRequest, CompletableFuture<Answer>> pages;
    private boolean asked;

    HttpExchange(Function<HttpRequest, CompletableFuture<Answer>> pages) {
        this.pages = pages;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part.decoderResult().isFailure()) {
            context.close();
        } else if (part instanceof HttpRequest request && !asked) {
            asked = true;
            pages.apply(request)
                    .exceptionally(failure ->
                            Answer.text(HttpResponseStatus.SERVICE_UNAVAILABLE, String.valueOf(failure.getCause())))
                    .thenAccept(
                            answer -> context.writeAndFlush(response(answer)).addListener(ChannelFutureListener.CLOSE));
        }
    }

    private static FullHttpResponse response(Answer answer) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, answer.status(), Unpooled.wrappedBuffer(answer.body()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, answer.type())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, answer.body().length)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'self'; img-src data:; frame-ancestors 'none'")
                .set("x-content-type-options", "nosniff");
        return response;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
