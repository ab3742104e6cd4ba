package io.lhstore.server.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SteadinessTest {
    private final Steadiness steadiness = new Steadiness();

    /** In how many looks of that time the work counted as steady. */
    private int look(int millis, boolean wantsCore, int loops) {
        int steady = 0;
        for (int look = 0; look < millis / Starvation.LOOK_MILLIS; look++) {
            steady += steadiness.isSteady(List.of(new Starvation.Look(1, wantsCore, 0)), loops) ? 1 : 0;
        }
        return steady;
    }

    @Test
    void burstsThatFillHalfOfTheGapsStayInThem() {
        for (int burst = 0; burst < 20; burst++) {
            assertThat(look(3000, true, 1) + look(3000, false, 1)).isZero();
        }
    }

    @Test
    void steadyWorkLeavesTheGapsUntilItEnds() {
        assertThat(look(10_000, true, 1)).isPositive();
        // With a whole core, the same work takes half of the time.
        for (int second = 0; second < 20; second++) {
            assertThat(look(1000, true, 1) + look(1000, false, 1)).isEqualTo(2000 / Starvation.LOOK_MILLIS);
        }
        look(5000, false, 1);
        assertThat(look(1000, false, 1)).isZero();
    }

    @Test
    void oneBusyThreadFitsTheGapsOfFourLoops() {
        assertThat(look(60_000, true, 4)).isZero();
    }
}
