package io.lhstore.lab.floor;

import io.lhstore.transport.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One thread with a connection to each other peer. It takes all that has come, and then writes once to each connection. */
@SuppressWarnings({"FutureReturnValueIgnored", "EnumOrdinal"})
abstract class Peer {
    static final int KEY = 48;

    /** The mean, once it is compressed. */
    static final int PAGE = 1370;

    static final int SMALL = 120;
    static final int NUMBER = 8;

    private static final int HEADER = 13;
    private static final int REDIAL_MILLIS = 200;
    private static final Message[] MESSAGES = Message.values();

    final Floor.Layout layout;
    final int me;
    final EventLoop loop = Transport.newLoops(1, "floor-loop").next();

    /** Completes when this peer has all its connections. */
    final CompletableFuture<Void> connected = new CompletableFuture<>();

    private final Link[] links;
    private final List<Link> unwritten = new ArrayList<>();
    private final ByteBuf noise = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(4096));
    private final CRC32C checksum = new CRC32C();
    private int missing;
    private long gapNanos;
    private boolean turnWanted;
    private boolean writeScheduled;

    Peer(Floor.Layout layout, int me) {
        this.layout = layout;
        this.me = me;
        links = new Link[layout.places().size()];
        missing = me < layout.firstWorker() ? links.length - 1 : layout.firstWorker();
    }

    /** The frame's bytes are those that {@code in} has from {@code at} on. */
    abstract void receive(int from, Message message, int a, int b, ByteBuf in, int at, int length);

    abstract void endTurn();

    /** Each peer dials those before it. Workers have nothing to say to each other. */
    final void open() {
        Floor.Place place = layout.places().get(me);
        new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new Link());
                    }
                })
                .bind(place.listenHost(), place.address().port())
                .syncUninterruptibly();
        for (int other = 0; other < Math.min(me, layout.firstWorker()); other++) {
            dial(other);
        }
    }

    private void dial(int other) {
        var link = new Link();
        ChannelFuture opened = Transport.open(loop, layout.places().get(other).address(), null, link);
        opened.addListener(_ -> {
            if (opened.isSuccess()) {
                link.leadsTo(other);
                send(other, Message.HELLO, me, 0, 0);
                wantTurn();
            } else {
                link.out.release();
                loop.schedule(() -> dial(other), REDIAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }

    final void gap(Duration gap) {
        loop.execute(() -> gapNanos = gap.toNanos());
    }

    final CompletableFuture<Void> stutter(Duration pause, Duration period) {
        var pauses = loop.scheduleAtFixedRate(
                () -> LockSupport.parkNanos(pause.toNanos()), 0, period.toNanos(), TimeUnit.NANOSECONDS);
        var lasting = new CompletableFuture<Void>();
        lasting.whenComplete((_, _) -> pauses.cancel(false));
        return lasting;
    }

    void close() {
        loop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    final void send(int to, Message message, int a, int b, int length) {
        send(to, message, a, b, noise, 0, length);
    }

    final void send(int to, Message message, int a, int b, ByteBuf bytes, int at, int length) {
        Link link = links[to];
        link.out.writeByte(message.ordinal()).writeInt(a).writeInt(b).writeInt(length);
        link.out.writeBytes(bytes, at, length);
        if (message != Message.SECONDARY && !link.wanted) {
            link.wanted = true;
            unwritten.add(link);
        }
    }

    /** Has {@link #endTurn} run once every connection that is ready has been read. */
    final void wantTurn() {
        if (!turnWanted) {
            turnWanted = true;
            loop.execute(() -> {
                turnWanted = false;
                endTurn();
                write();
            });
        }
    }

    /** With a gap, all connections share its beat, so that one wake-up serves them all. */
    private void write() {
        long now = System.nanoTime();
        long beat = gapNanos == 0 ? now : now - Math.floorMod(now, gapNanos);
        unwritten.removeIf(link -> link.writeIn(beat));
        if (!unwritten.isEmpty() && !writeScheduled) {
            writeScheduled = true;
            Runnable again = () -> {
                writeScheduled = false;
                write();
            };
            loop.schedule(again, beat + gapNanos - now, TimeUnit.NANOSECONDS);
        }
    }

    private final class Link extends ByteToMessageDecoder {
        private ByteBuf out = newBuffer();
        private @Nullable Channel channel;
        private int other;
        private boolean wanted;
        private long lastBeat;

        private static ByteBuf newBuffer() {
            return ByteBufAllocator.DEFAULT.directBuffer(16 << 10);
        }

        void leadsTo(int peer) {
            other = peer;
            links[peer] = this;
            if (--missing == 0) {
                connected.complete(null);
            }
        }

        boolean writeIn(long beat) {
            if (beat == lastBeat || channel == null) {
                return false;
            }
            lastBeat = beat;
            wanted = false;
            channel.writeAndFlush(out, channel.voidPromise());
            out = newBuffer();
            return true;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            channel = context.channel();
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> none) {
            int at = in.readerIndex();
            int end = in.writerIndex();
            while (end - at >= HEADER && end - at - HEADER >= in.getInt(at + 9)) {
                Message message = MESSAGES[in.getByte(at)];
                int length = in.getInt(at + 9);
                if (message == Message.HELLO) {
                    leadsTo(in.getInt(at + 1));
                } else {
                    receive(other, message, in.getInt(at + 1), in.getInt(at + 5), in, at + HEADER, length);
                }
                at += HEADER + length;
            }
            checksum.update(in.nioBuffer(in.readerIndex(), at - in.readerIndex()));
            in.readerIndex(at);
            wantTurn();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // The transactions that needed it never end, and so count as failed.
            context.close();
        }
    }
}
