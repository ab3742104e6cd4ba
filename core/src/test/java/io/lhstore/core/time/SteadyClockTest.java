package io.lhstore.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SteadyClockTest {
    private static final long WALL = 1_800_000_000_000L;

    private final SteadyClock clock = new SteadyClock(0);

    /** The others' time is heard every 200 ms, and goes on in between by this node's clock, which is three times too fast. */
    @Test
    void readingsThatRunAheadAndFallBackCountOnce() {
        for (long millis = 0; millis <= 10_000; millis += 10) {
            long age = millis % 200;
            clock.advance(3 * millis, WALL + millis - age + 3 * age);
        }

        assertThat(clock.millis()).isBetween(10_000L, 10_600L);
    }

    @Test
    void clocksThatAreSetBackStopItOnlyForAMoment() {
        for (long millis = 0; millis <= 10_000; millis += 10) {
            clock.advance(millis, WALL + millis - (millis < 5000 ? 0 : 3_600_000));
        }

        assertThat(clock.millis()).isBetween(7900L, 10_000L);
    }
}
