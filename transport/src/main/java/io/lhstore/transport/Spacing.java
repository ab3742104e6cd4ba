package io.lhstore.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Lets a busy connection to another machine send about once a round trip. A network runs out of packets long before it
 * runs out of bytes, and such a wait costs little beside the round trip itself. A quiet connection never waits, since
 * it would gather nothing.
 */
public final class Spacing extends ChannelOutboundHandlerAdapter {
    /** Writes that may follow each other at once, after a quiet spell. */
    static final int BURST = 3;

    /** Longer distances, and handshakes that met a queue, count as this. */
    private static final long LONGEST_GAP_NANOS = 4_000_000;

    /** Up to this, a loop's own {@link Pace} gathers as much. */
    private static final long SHORTEST_GAP_NANOS = 250_000;

    private final long gapNanos;
    private final LongSupplier clock;
    private long nextAt;
    private boolean waiting;

    Spacing(long gapNanos, LongSupplier clock) {
        this.gapNanos = gapNanos;
        this.clock = clock;
        nextAt = clock.getAsLong() - BURST * gapNanos;
    }

    /** For a connection that has just been made. Its round trip is that of its handshake, as the kernel timed it. */
    public static void apply(Channel channel) {
        // Within a machine, a slow handshake says only that the processors were busy.
        if (channel instanceof EpollSocketChannel socket
                && socket.isActive()
                && !socket.localAddress()
                        .getAddress()
                        .equals(socket.remoteAddress().getAddress())) {
            long gap = Math.min(TimeUnit.MICROSECONDS.toNanos(socket.tcpInfo().rtt()), LONGEST_GAP_NANOS);
            if (gap >= SHORTEST_GAP_NANOS) {
                channel.pipeline().addLast(new Spacing(gap, System::nanoTime));
            }
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (waiting) {
            return;
        }
        long now = clock.getAsLong();
        long wait = Math.max(nextAt - now, (1 - BURST) * gapNanos);
        nextAt = now + wait + gapNanos;
        if (wait <= 0) {
            context.flush();
            return;
        }
        waiting = true;
        Runnable due = () -> {
            waiting = false;
            context.flush();
        };
        Future<?> unused = context.executor().schedule(due, wait, TimeUnit.NANOSECONDS);
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        Future<?> unused = context.flush().close(promise);
    }
}
