package io.lhstore.core.pace;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class CopyPaceTest {
    private long now;
    private final CopyPace pace = new CopyPace(() -> now);

    /** Copies as fast as it may, up to {@code most} MiB/s. The rate decides how long locks take. Returns the limit. */
    private long run(int seconds, long most, int locksPerTick, DoubleUnaryOperator millis) {
        for (int tick = 0; tick < 100 * seconds; tick++) {
            now += 10;
            long rate = Math.min(most, pace.bytesPerSecond() >> 20);
            if (rate > 0) {
                pace.copied((rate << 20) / 100);
            }
            for (int i = 0; i < locksPerTick; i++) {
                pace.lockTook((long) (millis.applyAsDouble((double) rate) + (double) i / locksPerTick));
            }
            pace.tick();
        }
        return pace.bytesPerSecond() >> 20;
    }

    @Test
    void itRisesUntilWritersFeelItAndIsFreeOnceTheyAreGone() {
        DoubleUnaryOperator sharedDisk = rate -> 5 / (1 - rate / 500);
        run(20, 0, 10, sharedDisk);
        assertThat(run(10, 490, 10, sharedDisk)).isBetween(75L, 110L);
        run(1, 490, 0, sharedDisk);
        assertThat(pace.isLimited()).isFalse();
    }

    @Test
    void itSoonLeavesTheLeastRateOnADiskWithRoomToSpare() {
        DoubleUnaryOperator fastDisk = rate -> 5 / (1 - rate / 800);
        run(20, 0, 10, fastDisk);

        assertThat(run(3, 790, 10, fastDisk)).isBetween(25L, 50L);
        assertThat(run(7, 790, 10, fastDisk)).isBetween(120L, 180L);
    }

    @Test
    void aLoadThatGrowsHoldsCopiesToTheLeastRateOfAProcessOnlyForAWhile() {
        run(20, 0, 10, _ -> 3);
        run(10, 300, 10, _ -> 3);
        assertThat(run(5, 300, 10, _ -> 9)).isEqualTo(4);
        assertThat(run(30, 300, 10, _ -> 9)).isEqualTo(4);
        assertThat(run(120, 300, 10, _ -> 9)).isGreaterThan(100);
    }

    @Test
    void itYieldsOnANodeThatCanSpareLittle() {
        DoubleUnaryOperator oneCore = rate -> 5 / (1 - rate / 40);
        run(20, 0, 10, oneCore);
        for (int second = 0; second < 60; second++) {
            assertThat(oneCore.applyAsDouble((double) run(1, 36, 10, oneCore))).isBetween(5.0, 10.0);
        }
    }

    @KnownIssue("the writers' wait")
    void theLeastRateDoesNotDoubleTheWait() {
        DoubleUnaryOperator nearlyFull = rate -> 5 / (1 - rate / 7);
        run(20, 0, 10, nearlyFull);
        assertThat(nearlyFull.applyAsDouble((double) run(20, 6, 10, nearlyFull)))
                .as("the writers' wait")
                .isLessThan(10.0);
    }

    @Test
    void aLimitThatIsNotUsedDoesNotRise() {
        assertThat(run(30, 50, 10, _ -> 3)).isBetween(50L, 125L);
    }
}
