package io.lhstore.server.os;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.server.os.Starvation.Look;
import java.util.List;
import org.junit.jupiter.api.Test;

class StarvationTest {
    private static final int LONG = 2 * Starvation.CALM_LOOKS;

    private final Starvation starvation = new Starvation();
    private long ranMillis;
    private boolean patient;

    /** The last verdict on one thread with this share of a core, beside one that sleeps. */
    private boolean after(int looks, boolean wantsCore, double share) {
        boolean threatens = false;
        for (int i = 0; i < looks; i++) {
            ranMillis += Math.round(share * Starvation.LOOK_MILLIS);
            threatens =
                    starvation.threatens(List.of(new Look(1, wantsCore, ranMillis), new Look(2, false, 0)), patient);
        }
        return threatens;
    }

    @Test
    void aThreadStarvesOnlyIfItWantsACoreAndGetsLittle() {
        assertThat(after(LONG, true, 0.3)).isFalse();
        assertThat(after(LONG, false, 0)).isFalse();
        assertThat(after(LONG, true, 0.2)).isTrue();
    }

    @Test
    void aPatientThreadMakesDoWithLessButNotWithNothing() {
        patient = true;
        assertThat(after(LONG, true, 0.1)).isFalse();
        assertThat(after(LONG, true, 0.01)).isTrue();
        assertThat(after(LONG, true, 0.3)).isFalse();
    }

    @Test
    void aShortBurstOfOtherWorkIsWaitedOut() {
        assertThat(after(3, true, 0)).isFalse();
        after(LONG, true, 1);
        assertThat(after(2, true, 0)).isFalse();
        assertThat(after(1, true, 0)).isTrue();
    }

    @Test
    void itLastsWhileCoresAreShortAndIsThenForgotten() {
        after(LONG, true, 0);
        assertThat(after(LONG, true, 0.3)).isTrue();
        assertThat(after(Starvation.CALM_LOOKS - 1, true, 0.9)).isTrue();
        assertThat(after(1, true, 0.9)).isFalse();
    }

    @Test
    void aLookAddsUserAndKernelTime() {
        assertThat(Look.parse("731 (rocksdb:low) R 1 700 700 0 -1 4194368 52 0 3 0 120 7 0 0 25 5 61 0 9"))
                .isEqualTo(new Look(731, true, 1270));
    }
}
