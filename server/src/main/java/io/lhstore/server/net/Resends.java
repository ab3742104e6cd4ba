package io.lhstore.server.net;

import io.lhstore.core.io.Surroundings.Segments;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the TCP segments that this node's own sockets had to send again. That shows loss which round trips between nodes
 * do not: a busy connection repairs a loss at once, while a client's quiet one waits 200 ms for it.
 */
final class Resends {
    /** A question costs a tenth of what a frame does. So a node that sends much asks only once in several frames. */
    private static final int QUESTIONS_PER_PERIOD = 100;

    private static final int MOST_FRAMES_PER_QUESTION = 8;

    private final LongAdder sent = new LongAdder();
    private final LongAdder resent = new LongAdder();
    private volatile int period;
    private volatile int framesPerQuestion;

    /** For one loop. */
    final class Reader {
        private final boolean setsPeriods;
        private Segments before = new Segments(0, 0);

        /** @param setsPeriods true for one of the loops */
        Reader(boolean setsPeriods) {
            this.setsPeriods = setsPeriods;
        }

        /** Since the last call. */
        @SuppressWarnings("NonAtomicVolatileUpdate") // No other thread writes it.
        Segments take() {

            Segments now = new Segments(sent.sum(), resent.sum());
            Segments since = new Segments(now.sent() - before.sent(), now.resent() - before.resent());
            before = now;
            if (setsPeriods) {
                period++;
                framesPerQuestion = (int) Math.min(since.sent() / QUESTIONS_PER_PERIOD, MOST_FRAMES_PER_QUESTION);
            }
            return since;
        }
    }

    /** For one connection, on its thread. It asks the kernel at most once in a period. */
    final class Meter {
        private int readIn = -1;
        private long frames;
        private long bytes;
        private long resentBefore;

        void sending(Channel channel, int frameBytes) {
            if (frames >= framesPerQuestion
                    && readIn != period
                    && channel instanceof EpollSocketChannel socket
                    && socket.isActive()) {
                readIn = period;
                EpollTcpInfo info = socket.tcpInfo();
                note(info.totalRetrans(), info.sndMss());
            }
            frames++;
            bytes += frameBytes;
        }

        /** A connection that has stopped working resends again and again, and counts as no worse than losing all. */
        void note(long resentInAll, long segmentBytes) {
            long segments = Math.max(frames, bytes / Math.max(1, segmentBytes));
            sent.add(segments);
            resent.add(Math.min(segments, resentInAll - resentBefore));
            resentBefore = resentInAll;
            frames = 0;
            bytes = 0;
        }
    }
}
