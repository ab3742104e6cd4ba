package io.lhstore.core.pace;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Settings;
import org.junit.jupiter.api.Test;

class PaceTest {
    private long now;
    private final Pace pace = new Pace(Settings.DEFAULTS, () -> now);

    /** Its beats then have no echo, since this node sends it none. */
    @Test
    void aLongRoundTripIsForgottenThoughThePeerGoesOnBeating() {
        pace.timed(2, 1600);
        pace.timed(2, 1600);
        pace.review();
        assertThat(pace.linkAllowance()).isPositive();

        for (; now < 15_000; now += 100) {
            pace.told(2, 1);
            pace.review();
        }

        assertThat(pace.linkAllowance()).isZero();
        assertThat(pace.answerAllowance(2)).isZero();
    }
}
