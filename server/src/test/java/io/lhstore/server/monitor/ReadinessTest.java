package io.lhstore.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    private long nanos;
    private final Readiness readiness = new Readiness(() -> nanos);

    @Test
    void aNodeThatWasPausedIsReadyOnlyOnceTheOthersAgree() {
        assertThat(isReadyAfter(1, true)).isTrue();
        assertThat(isReadyAfter(1, false)).as("the others are not asked again").isTrue();

        assertThat(isReadyAfter(10, false)).isFalse();
        assertThat(isReadyAfter(1, false)).isFalse();
        assertThat(isReadyAfter(1, true)).isTrue();
    }

    private boolean isReadyAfter(int seconds, boolean othersAgree) {
        nanos += Duration.ofSeconds(seconds).toNanos();
        readiness.looked(true, () -> othersAgree);
        return readiness.isReady();
    }
}
