package io.lhstore.transport.link;

import io.lhstore.transport.Address;
import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.PacedLoop;
import io.lhstore.transport.PlainSocket;
import io.lhstore.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A trunk's real socket, written to as its thread's {@link FlushPolicy} says. The trunk is only entered under a lock,
 * which an agent's threads share. No system call on a socket is made under it.
 */
public class TrunkChannel extends ChannelInboundHandlerAdapter implements Trunk.Socket {
    private static final int FIRST_BUFFER_BYTES = 4096;

    private final Object lock;
    private final PacedLoop firstLoop;

    @SuppressWarnings("NullAway.Init") // Set by carry, before any other call.
    private Trunk trunk;

    private volatile @Nullable Channel channel;
    /** Once it is connected. */
    private FlushPolicy.@Nullable Link link;

    private @Nullable PlainSocket plain;

    /** The writes that Netty has yet to end, under the lock. Nothing may overtake them. */
    private int queued;

    public TrunkChannel(PacedLoop loop, Object lock) {
        this.firstLoop = loop;
        this.lock = lock;
    }

    /** Before it is dialled, or joins the pipeline of an accepted connection. */
    public final <T extends Trunk> T carry(Function<Trunk.Socket, T> maker) {
        synchronized (lock) {
            T made = maker.apply(this);
            trunk = made;
            made.greet();
            return made;
        }
    }

    /** In a later task. A failure closes the trunk. */
    public final void dial(Address address, @Nullable Function<Channel, SslHandler> tls) {
        attempt(() -> Transport.open(firstLoop, address, tls, new Arrival()), this::failed);
    }

    /** The same, but by the agent's short cut if it has one. */
    public final void dialAgent(Address address, @Nullable Function<Channel, SslHandler> tls) {
        Transport.shortCutTo(address)
                .ifPresentOrElse(
                        local -> attempt(
                                () -> Transport.open(firstLoop, local, tls, new Arrival()),
                                absent -> dial(address, tls)),
                        () -> dial(address, tls));
    }

    private void attempt(Supplier<ChannelFuture> connect, Consumer<Throwable> otherwise) {
        // If not even a socket could be made, the listener runs on another thread.
        later(() -> connect.get().addListener(attempt -> {
            if (!attempt.isSuccess()) {
                later(() -> otherwise.accept(attempt.cause()));
            }
        }));
    }

    /** A handler can be in only one pipeline, so this one joins that of the attempt which succeeds. */
    private final class Arrival extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.pipeline().replace(this, null, TrunkChannel.this);
        }
    }

    private PacedLoop loop() {
        Channel own = channel;
        return own == null ? firstLoop : (PacedLoop) own.eventLoop();
    }

    @Override
    public final ByteBuf buffer() {
        return ByteBufAllocator.DEFAULT.ioBuffer(FIRST_BUFFER_BYTES);
    }

    @Override
    public final void wantsWrite(int bytes, boolean urgent) {
        PacedLoop loop = loop();
        if (!loop.inEventLoop()) {
            later(() -> wantsWrite(bytes, urgent));
        } else if (link != null) {
            loop.policy().queued(link, bytes, urgent);
        }
    }

    /** A thread that is ending closes its sockets by itself. */
    private void later(Runnable task) {
        if (!loop().isShuttingDown()) {
            loop().execute(task);
        }
    }

    private void write(Channel to) {
        if (!to.eventLoop().inEventLoop()) {
            // It has moved to another thread, whose writes this one's must not follow.
            wantsWrite(0, true);
            return;
        }
        ByteBuf bytes;
        PlainSocket straight;
        synchronized (lock) {
            bytes = trunk.take(Objects.requireNonNull(link));
            if (bytes == null) {
                return;
            }
            straight = queued++ == 0 && to.isActive() ? plain : null;
        }
        int size = bytes.readableBytes();
        try {
            if (straight != null) {
                straight.send(bytes);
            }
        } catch (IOException failure) {
            bytes.release();
            failed(failure);
            return;
        }
        if (!bytes.isReadable()) {
            bytes.release();
            written(size);
            return;
        }
        to.writeAndFlush(bytes).addListener(written -> {
            if (written.isSuccess()) {
                written(size);
            } else {
                failed(written.cause());
            }
        });
    }

    private void written(int bytes) {
        synchronized (lock) {
            queued--;
            trunk.written(bytes);
        }
    }

    /** Writes at once what waits, and says whether the kernel has it all. The connection may then move to another thread. */
    protected final boolean drain() {
        if (link != null) {
            loop().policy().writeNow(link);
        }
        synchronized (lock) {
            return queued == 0;
        }
    }

    @Override
    public final void close(ByteBuf last) {
        if (loop().isShuttingDown()) {
            last.release();
            return;
        }
        later(() -> {
            Channel own = channel;
            if (own == null) {
                last.release();
            } else {
                var unused = own.writeAndFlush(last).channel().close();
            }
        });
    }

    protected FlushPolicy.Link newLink(Channel own, Runnable write) {
        return Transport.link(own, write);
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        Channel own = context.channel();
        channel = own;
        link = newLink(own, () -> write(own));
        plain = PlainSocket.of(own);
        if (context.pipeline().get(SslHandler.class) == null) {
            Transport.readIntoThreadsBuffer(own);
        }
        wantsWrite(0, true);
        synchronized (lock) {
            if (trunk.isClosed()) {
                close(buffer());
            }
        }
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        loop().beginTurn();
        try {
            synchronized (lock) {
                trunk.read(bytes);
            }
        } finally {
            bytes.release();
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        end("the connection was closed");
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failed(cause);
    }

    protected void failed(Throwable cause) {
        end(Transport.explain(cause));
    }

    private void end(String reason) {
        synchronized (lock) {
            trunk.close(reason);
        }
    }
}
