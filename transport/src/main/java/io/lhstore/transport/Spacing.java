package io.lhstore.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * How long a sender lets frames gather between two flushes. A network runs out of packets long before it runs out of
 * bytes, and a wait of about a round trip costs little beside the round trip itself. So each write buys a share of its
 * connection's round trip: a flush to a few peers delays little, and one within a machine nothing.
 */
public final class Spacing {
    private static final int WRITES_PER_ROUND_TRIP = 8;
    private static final int LONGEST_GAP_IN_ROUND_TRIPS = 2;

    /** Longer distances, and handshakes that met a queue, count as this. */
    private static final long LONGEST_ROUND_TRIP_NANOS = 2_000_000;

    /** Up to this, the loops' own pace gathers as much. */
    private static final long SHORTEST_ROUND_TRIP_NANOS = 250_000;

    private long sum;
    private long longest;

    /** For a connection that has just been made: its handshake, as the kernel timed it, or 0 if that is negligible. */
    public static long roundTripNanos(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
            return 0;
        }
        if (socket.localAddress().getAddress().equals(socket.remoteAddress().getAddress())) {
            // Within a machine, a slow handshake says only that the processors were busy.
            return 0;
        }
        long measured = TimeUnit.MICROSECONDS.toNanos(socket.tcpInfo().rtt());
        return measured < SHORTEST_ROUND_TRIP_NANOS ? 0 : Math.min(measured, LONGEST_ROUND_TRIP_NANOS);
    }

    public void wrote(long roundTripNanos) {
        sum += roundTripNanos;
        longest = Math.max(longest, roundTripNanos);
    }

    /** The least time until the next flush, after the writes since the last call. */
    public long takeGapNanos() {
        long gap = Math.min(sum / WRITES_PER_ROUND_TRIP, longest * LONGEST_GAP_IN_ROUND_TRIPS);
        sum = 0;
        longest = 0;
        return gap;
    }
}
