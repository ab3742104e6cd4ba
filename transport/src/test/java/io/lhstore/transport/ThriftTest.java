package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThriftTest {
    private static final long MILLI = 1_000_000;
    private static final long THIN_TURN = 100_000;

    private long now;
    private long lost = 1;
    private final Thrift thrift = new Thrift(() -> now, () -> lost);

    /** A second of turns. Returns the rest after the last. */
    private long run(long every, long work, long waitForCore, int clients) {
        long rest = 0;
        for (long end = now + 1000 * MILLI; now < end; ) {
            now += every;
            lost += waitForCore;
            rest = thrift.restAfterTurn(work, clients);
        }
        return rest;
    }

    private long starve() {
        return run(2 * MILLI, THIN_TURN, 2 * THIN_TURN, FlushPolicy.CROWD);
    }

    @Test
    void turnsAreSpacedUntilCoresAreFree() {
        assertThat(starve()).isEqualTo(Thrift.TURN_NANOS - THIN_TURN);
        assertThat(run(2 * MILLI, THIN_TURN, 0, FlushPolicy.CROWD)).isNegative();
    }

    @Test
    void fewClientsAnIdleLoopAndOneThatMostlyRunsDoNotWait() {
        assertThat(run(2 * MILLI, THIN_TURN, MILLI, 2)).isNegative();
        assertThat(run(10 * MILLI, THIN_TURN, 2 * MILLI, FlushPolicy.CROWD)).isNegative();
        run(MILLI, 8 * THIN_TURN, THIN_TURN, FlushPolicy.CROWD);
        assertThat(thrift.pressure()).isZero();
    }

    @Test
    void urgentWorkSuspendsTheWaitsForAMoment() {
        starve();
        thrift.hurry();
        assertThat(thrift.restAfterTurn(THIN_TURN, FlushPolicy.CROWD)).isNegative();
        now += Thrift.HURRY_NANOS;
        assertThat(thrift.restAfterTurn(THIN_TURN, FlushPolicy.CROWD)).isPositive();
    }
}
