package io.lhstore.server.net;

import io.lhstore.transport.Tls;
import io.lhstore.transport.link.Trunk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Holds an accepted connection until its first byte, which comes after any TLS handshake. That byte tells HTTP, frames
 * and a link agent apart, so the one port, and the one rule about who may use it, serves all.
 */
final class Reception extends ChannelInboundHandlerAdapter {
    private static final int PATIENCE_SECONDS = 60;
    /** A fatal TLS alert. */
    private static final byte[] UNEXPECTED_MESSAGE = {21, 3, 3, 0, 2, 2, 10};

    private final Traffic traffic;
    private final Revocations revocations;
    private final BiConsumer<ChannelPipeline, Holder> http;
    private final BiConsumer<ChannelPipeline, Holder> frames;
    private final BiConsumer<ChannelPipeline, Holder> agents;

    @SuppressWarnings("NullAway.Init") // Set when the handler joins its pipeline, before any other call.
    private Future<?> deadline;

    Reception(
            Traffic traffic,
            Revocations revocations,
            BiConsumer<ChannelPipeline, Holder> http,
            BiConsumer<ChannelPipeline, Holder> frames,
            BiConsumer<ChannelPipeline, Holder> agents) {
        this.traffic = traffic;
        this.revocations = revocations;
        this.http = http;
        this.frames = frames;
        this.agents = agents;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        deadline = context.executor()
                .schedule(() -> refuse(context, "it said nothing"), PATIENCE_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        deadline.cancel(false);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        Optional<Holder> holder = holderOf(context.pipeline().get(SslHandler.class));
        if (holder.isEmpty()) {
            bytes.release();
            refuse(context, "its certificate has expired, or names no role");
            return;
        }
        byte first = bytes.getByte(bytes.readerIndex());
        Runnable end = context.channel()::close;
        revocations.watch(holder.get(), end);
        context.channel().closeFuture().addListener(closed -> revocations.forget(end));
        // GET or HEAD.
        boolean isHttp = first == 'G' || first == 'H';
        // A client that sends frames is first told why.
        if ((isHttp || first == Trunk.FIRST_BYTE) && revocations.includes(holder.get())) {
            bytes.release();
            refuse(context, Revocations.REASON);
            return;
        } else if (isHttp) {
            http.accept(context.pipeline(), holder.get());
        } else if (first == Trunk.FIRST_BYTE) {
            agents.accept(context.pipeline(), holder.get());
        } else {
            frames.accept(context.pipeline(), holder.get());
        }
        context.pipeline().remove(this);
        context.fireChannelRead(bytes);
    }

    /** Netty would hang up on plain text without a word. From an alert, the caller can tell that it needs TLS. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The connection closes next in any case.
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake
                && handshake.cause() instanceof NotSslRecordException) {
            context.pipeline().context(SslHandler.class).writeAndFlush(Unpooled.wrappedBuffer(UNEXPECTED_MESSAGE));
        }
    }

    private static Optional<Holder> holderOf(@Nullable SslHandler tls) {
        try {
            if (tls == null) {
                return Optional.of(Holder.NODE);
            }
            return Instant.now().isAfter(Tls.expiry(tls))
                    ? Optional.empty()
                    : Holder.of(Tls.describe(Tls.otherSide(tls)));
        } catch (SSLPeerUnverifiedException e) {
            return Optional.empty();
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException && !(cause instanceof SSLException)) {
            context.close();
        } else {
            refuse(
                    context,
                    cause.getCause() instanceof NotSslRecordException
                            ? "it does not use TLS"
                            : String.valueOf(cause.getMessage()));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void refuse(ChannelHandlerContext context, String reason) {
        traffic.refused(context.channel().remoteAddress(), reason);
        context.close();
    }
}
