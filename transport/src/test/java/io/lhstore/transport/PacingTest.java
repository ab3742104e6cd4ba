package io.lhstore.transport;

import static io.lhstore.transport.Pacing.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacingTest {
    private static final long MILLI = 1_000_000;
    private static final long TURN = 100_000;

    private long now;
    private long lost = 1;
    private final Pacing pacing = new Pacing(() -> now, () -> lost);

    /** A second of turns. Returns the rest after the last. */
    private long run(long pause, long waitForCore, int clients) {
        long rest = 0;
        for (long end = now + 1000 * MILLI; now < end; ) {
            now += pause;
            lost += waitForCore;
            rest = turn(clients);
        }
        return rest;
    }

    private long turn(int clients) {
        pacing.beginTurn(now);
        now += TURN;
        return pacing.restAfterTurn(clients);
    }

    private long starve() {
        return run(2 * MILLI, 2 * TURN, CROWD);
    }

    /** Begins a sync, and returns how long after that the next may begin. */
    private long spacing(int clients) {
        assertThat(pacing.untilSync(false)).isZero();
        assertThat(pacing.untilSync(false)).as("for the thread's next node").isZero();
        var unused = turn(clients);
        long wait = pacing.untilSync(false);
        return wait == 0 ? 0 : wait + TURN;
    }

    @Test
    void aQuietThreadNeverWaits() {
        pacing.runNodes();
        assertThat(run(4 * TURN, 0, CROWD)).isNegative();
        assertThat(spacing(CROWD)).isZero();
    }

    @Test
    void aBusyThreadWaitsHalfAsLongAsOneThatLacksACore() {
        pacing.runNodes();
        assertThat(run(0, 0, CROWD)).isEqualTo(Pacing.TURN_NANOS / 2 - TURN);
        assertThat(spacing(CROWD)).isEqualTo(Pacing.SYNC_NANOS / 2);

        assertThat(starve()).isEqualTo(Pacing.TURN_NANOS - TURN);
        assertThat(spacing(CROWD)).isEqualTo(Pacing.SYNC_NANOS);
        now += Pacing.SYNC_NANOS - TURN;
        assertThat(pacing.untilSync(false)).isZero();
    }

    @Test
    void theWaitsEndWithTheirCause() {
        var unused = starve();
        assertThat(run(2 * MILLI, 0, CROWD)).isNegative();

        assertThat(run(0, 0, CROWD)).isPositive();
        now += 1000 * MILLI;
        assertThat(turn(CROWD)).isNegative();
        assertThat(pacing.pressure()).isZero();
    }

    @Test
    void aNodeThatIsHalfBusyDoesNotRest() {
        assertThat(run(TURN, 0, CROWD)).isPositive();
        pacing.runNodes();
        assertThat(run(TURN, 0, CROWD)).isNegative();
        assertThat(run(TURN / 2, 0, CROWD)).isPositive();
    }

    @Test
    void aFewClientsNeverWait() {
        pacing.runNodes();
        assertThat(run(0, MILLI, 2)).isNegative();
        assertThat(spacing(2)).isZero();
    }

    @Test
    void neitherAnIdleThreadNorOneThatMostlyRunsLacksACore() {
        assertThat(run(10 * MILLI, 2 * MILLI, CROWD)).isNegative();
        var unused = run(TURN / 4, TURN / 8, CROWD);
        assertThat(pacing.pressure()).isEqualTo(0.5);
    }

    @Test
    void urgentWorkSuspendsTheWaitsForAMoment() {
        pacing.runNodes();
        var unused = starve();
        assertThat(spacing(CROWD)).isPositive();
        pacing.hurry();
        assertThat(pacing.untilSync(false)).isZero();
        assertThat(turn(CROWD)).isNegative();

        now += Pacing.HURRY_NANOS;
        assertThat(turn(CROWD)).isPositive();
        assertThat(pacing.untilSync(false)).isPositive();
    }

    @Test
    void aLeadersOwnEntryWaitsUntilAnotherLeadersComes() {
        assertThat(pacing.untilSync(true)).isEqualTo(Pacing.OWN_ENTRY_NANOS);
        now += 1000;
        assertThat(pacing.untilSync(true)).isEqualTo(Pacing.OWN_ENTRY_NANOS - 1000);
        assertThat(pacing.untilSync(false)).isZero();
    }

    @Test
    void thatWaitEndsByItselfAndBeginsAgainForTheNextEntry() {
        now += pacing.untilSync(true);
        assertThat(pacing.untilSync(true)).isZero();
        assertThat(pacing.untilSync(true)).isEqualTo(Pacing.OWN_ENTRY_NANOS);
    }
}
