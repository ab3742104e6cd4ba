package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThriftTest {
    private static final long MILLI = 1_000_000;
    private static final long THIN_TURN = 100_000;

    private long now;
    private long day = 1000 * Thrift.BAR_NANOS;
    private long lost = 1;
    private final Thrift thrift = new Thrift(() -> now, () -> day + now, () -> lost);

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
    void aStarvedLoopSyncsOnceInEachBarOfTheDay() {
        starve();
        now += 10;
        syncInOneTurn();

        assertThat(thrift.untilSync()).isEqualTo(Thrift.BAR_NANOS - 10);
        now += Thrift.BAR_NANOS - 10;
        assertThat(thrift.untilSync()).isZero();
    }

    @Test
    void aBusyLoopThatHasACoreSyncsAtOnce() {
        run(MILLI, 9 * THIN_TURN, 0, FlushPolicy.CROWD);

        syncInOneTurn();
        syncInOneTurn();
    }

    @Test
    void barsEndSoonAfterTheirCauseThoughTheClockStepsBack() {
        thrift.noteShared();
        syncInOneTurn();
        day -= 500 * Thrift.BAR_NANOS;
        syncInOneTurn();
        assertThat(thrift.untilSync()).isPositive();

        now += Thrift.LASTING_NANOS;
        syncInOneTurn();
        syncInOneTurn();
    }

    private void syncInOneTurn() {
        assertThat(thrift.untilSync()).isZero();
        assertThat(thrift.untilSync()).as("for the thread's next node").isZero();
        thrift.restAfterTurn(THIN_TURN, FlushPolicy.CROWD);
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
