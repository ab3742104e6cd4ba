package io.lhstore.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WidthTest {
    private final Width width = new Width();

    @ParameterizedTest
    @ValueSource(ints = {250, 1000, 4000, 20_000})
    void whatIsUnderWayPassesASlowLinkWellWithinTheTimeout(int kilobits) {
        for (int i = 0; i < 50; i++) {
            assertThat(round(kilobits)).isLessThan(Duration.ofSeconds(15));
        }
    }

    @Test
    void itOpensOnAFastLinkAndClosesWhenThatSlows() {
        for (int i = 0; i < 5; i++) {
            round(1_000_000);
        }
        assertThat(width.batches() * width.batchBytes()).isEqualTo(8 << 20);
        round(4000);
        assertThat(round(4000)).isLessThan(Duration.ofSeconds(10));
    }

    private Duration round(int kilobits) {
        int batches = width.batches();
        int bytes = width.batchBytes();
        Duration took = Duration.ofMillis(8L * batches * bytes / kilobits);
        for (int i = 0; i < batches; i++) {
            width.committed(bytes, took);
        }
        return took;
    }
}
