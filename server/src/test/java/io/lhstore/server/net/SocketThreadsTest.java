package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.server.loop.NodeLoop;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SocketThreadsTest {
    private final NodeLoop loop = new NodeLoop();

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aCrowdGetsAsFewThreadsAsKeepUpAndGivesThemBack() {
        SocketThreads threads = onCores(16);
        assertThat(settle(threads, 2000, 0.5, 0)).isZero();
        assertThat(settle(threads, 2000, 0.9, 1.9)).isEqualTo(3);
        assertThat(settle(threads, 2000, 0.7, 0.4)).isOne();
        assertThat(settle(threads, 2000, 0.1, 0.1)).isZero();
    }

    @Test
    void aLoneLoopGivesUpOnlyAsManyClientsAsItMust() {
        SocketThreads threads = onCores(6);

        assertThat(partsAfterReviews(threads, 0.65, 0.4)).isEqualTo(3);
        assertThat(partsAfterReviews(threads, 0.45, 0.36)).isOne();
        assertThat(partsAfterReviews(threads, 0.4, 0.2)).isZero();
    }

    /** Of four. The loads are those of the node's own work, and of all its clients' sockets. */
    private static long partsAfterReviews(SocketThreads threads, double nodeLoad, double socketLoad) {
        long parts = 0;
        for (int review = 0; review < 200; review++) {
            parts = LongStream.range(0, 4)
                    .filter(connection -> threads.homeOf(connection) != null)
                    .count();
            double given = socketLoad * (double) parts / 4;
            threads.adjust(2000, nodeLoad + socketLoad - given, given);
        }
        return parts;
    }

    @Test
    void fewClientsAndSmallMachinesGetNone() {
        assertThat(settle(onCores(16), 8, 1, 0)).isZero();
        assertThat(settle(onCores(2), 2000, 1, 0)).isZero();
        assertThat(settle(onCores(4), 2000, 1, 3)).isEqualTo(2);
    }

    @Test
    void theSocketsOfSeveralLoopsGetThreadsByTheirLoadAlone() {
        SocketThreads threads = onCores(16, 8);
        assertThat(settle(threads, 2, 0.6, 0)).isZero();
        assertThat(settle(threads, 2, 0.6, 1.3)).isEqualTo(2);
        assertThat(LongStream.range(0, 3).mapToObj(threads::homeOf))
                .doesNotHaveDuplicates()
                .containsNull();
        assertThat(settle(threads, 2000, 0.2, 0.2)).isZero();
    }

    @Test
    void aThreadsLongTurnCountsAsAQueueUntilItHasBeenIdleForLonger() {
        SocketThread thread = new SocketThread(List.of());
        long turn = TimeUnit.MINUTES.toNanos(1);
        long before = System.nanoTime();
        thread.turnTook(turn);
        assertThat(thread.queueNanos(before)).isEqualTo(turn);
        assertThat(thread.queueNanos(System.nanoTime() + 2 * turn)).isZero();
        thread.stop();
    }

    private SocketThreads onCores(int cores) {
        return onCores(cores, 1);
    }

    private SocketThreads onCores(int cores, int loops) {
        return new SocketThreads(loop, Collections.nCopies(loops, new Inbox(loop, new Traffic(1 << 20), loops)), cores);
    }

    private static int settle(SocketThreads threads, int clients, double loopLoad, double threadLoad) {
        for (int review = 0; review < 100; review++) {
            threads.adjust(clients, loopLoad, threadLoad);
        }
        return threads.inUse();
    }
}
