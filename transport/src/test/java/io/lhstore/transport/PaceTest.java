package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long TURN = 50_000;

    private final Pace pace = new Pace(0);
    private long now;

    @Test
    void aQuietLoopNeverRests() {
        assertThat(restAfterTurns(10_000, 4 * TURN)).isNegative();
    }

    @Test
    void aBusyLoopRestsUntilItHasBeenQuiet() {
        assertThat(restAfterTurns(30_000, 0)).isEqualTo(Pace.LONGEST_PERIOD_NANOS - TURN);
        now += 1_000_000_000;
        assertThat(restAfterTurns(1, 0)).isNegative();
    }

    private long restAfterTurns(int turns, long pause) {
        long rest = 0;
        for (int i = 0; i < turns; i++) {
            rest = pace.restAfterTurn(now, now + TURN);
            now += TURN + pause;
        }
        return rest;
    }
}
