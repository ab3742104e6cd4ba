package io.lhstore.server.loop;

import static io.lhstore.server.loop.Cadence.BAR_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CadenceTest {
    private long now = 10;
    private long day = 1000 * BAR_NANOS;
    private final Cadence cadence = new Cadence(() -> now, () -> day + now);

    private void syncUnderLoad(boolean shortOfCores) {
        cadence.endTurn(true, shortOfCores);
        assertThat(cadence.untilSync()).isZero();
        assertThat(cadence.untilSync()).as("for the thread's next node").isZero();
        cadence.endTurn(false, false);
    }

    @Test
    void aBusyLoopSyncsOnceInEachBarOfTheDay() {
        syncUnderLoad(false);
        assertThat(cadence.untilSync()).isEqualTo(BAR_NANOS - 10);
        now = BAR_NANOS;
        assertThat(cadence.untilSync()).isZero();
    }

    @Test
    void barsAreLongerWhileCoresAreShort() {
        syncUnderLoad(true);
        assertThat(cadence.untilSync()).isEqualTo(2 * BAR_NANOS - 10);
    }

    @Test
    void barsEndSoonAfterTheLoadThoughTheClockStepsBack() {
        syncUnderLoad(true);
        day -= 500 * BAR_NANOS;
        syncUnderLoad(true);
        now += Cadence.LASTING_NANOS;
        for (int turn = 0; turn < 2; turn++) {
            assertThat(cadence.untilSync()).isZero();
            cadence.endTurn(false, false);
        }
    }
}
