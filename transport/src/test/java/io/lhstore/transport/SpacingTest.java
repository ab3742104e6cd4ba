package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpacingTest {
    private static final long MILLI = 1_000_000;

    private final Spacing spacing = new Spacing();

    private long gapAfter(int writes, long roundTrip) {
        IntStream.range(0, writes).forEach(i -> spacing.wrote(roundTrip));
        return spacing.takeGapNanos();
    }

    @Test
    void theGapGrowsWithTheWritesUpToTwoRoundTrips() {
        assertThat(gapAfter(1, MILLI)).isEqualTo(MILLI / 8);
        assertThat(gapAfter(8, MILLI)).isEqualTo(MILLI);
        assertThat(gapAfter(600, MILLI)).isEqualTo(2 * MILLI);
    }

    @Test
    void writesWithinAMachineAreNeverHeldBack() {
        gapAfter(600, MILLI);
        assertThat(gapAfter(600, 0)).isZero();
    }
}
