package io.lhstore.core.pace;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@NullMarked
class CopyPaceTest {
    private long now;
    private boolean isRepair;
    private final CopyPace pace = new CopyPace(() -> now);

    /** Copies as fast as it may, up to {@code most} MiB/s. The rate decides how long locks take. Returns the limit. */
    private long run(int seconds, long most, int locksPerTick, DoubleUnaryOperator millis) {
        for (int tick = 0; tick < 100 * seconds; tick++) {
            now += 10;
            long rate = Math.min(most, pace.bytesPerSecond() >> 20);
            if (rate > 0) {
                pace.copied(Math.min(most << 20, pace.bytesPerSecond()) / 100, isRepair);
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
        isRepair = true;
        DoubleUnaryOperator sharedDisk = rate -> 5 / (1 - rate / 500);
        run(20, 0, 10, sharedDisk);
        assertThat(run(10, 490, 10, sharedDisk)).isBetween(75L, 110L);
        run(1, 490, 0, sharedDisk);
        assertThat(pace.isLimited()).isFalse();
    }

    @Test
    void itSoonLeavesTheLeastRateOnADiskWithRoomToSpare() {
        isRepair = true;
        DoubleUnaryOperator fastDisk = rate -> 5 / (1 - rate / 800);
        run(20, 0, 10, fastDisk);

        assertThat(run(3, 790, 10, fastDisk)).isBetween(25L, 50L);
        assertThat(run(7, 790, 10, fastDisk)).isBetween(120L, 180L);
    }

    @Test
    void aLoadThatGrowsHoldsCopiesToTheLeastRateOfAProcessOnlyForAWhile() {
        isRepair = true;
        run(20, 0, 10, _ -> 3);
        run(10, 300, 10, _ -> 3);
        assertThat(run(5, 300, 10, _ -> 9)).isEqualTo(4);
        assertThat(run(30, 300, 10, _ -> 9)).isEqualTo(4);
        assertThat(run(120, 300, 10, _ -> 9)).isGreaterThan(100);
    }

    @Test
    void itHoldsAMoveSomewhatLonger() {
        run(20, 0, 10, _ -> 3);
        run(10, 300, 10, _ -> 3);
        assertThat(run(35, 300, 10, _ -> 9)).isEqualTo(1);
        assertThat(run(180, 300, 10, _ -> 9)).isGreaterThan(100);
    }

    @Test
    void itYieldsOnANodeThatCanSpareLittle() {
        DoubleUnaryOperator oneCore = rate -> 5 / (1 - rate / 40);
        run(20, 0, 10, oneCore);
        for (int second = 0; second < 60; second++) {
            assertThat(oneCore.applyAsDouble((double) run(1, 36, 10, oneCore))).isBetween(5.0, 10.0);
        }
    }

    @Test
    void theLeastRateDoesNotDoubleTheWait() {
        DoubleUnaryOperator nearlyFull = rate -> 5 / (1 - rate / 7);
        run(20, 0, 10, nearlyFull);
        assertThat(nearlyFull.applyAsDouble((double) run(20, 6, 10, nearlyFull)))
                .as("the writers' wait")
                .isLessThan(10.0);
    }

    @KnownIssue("the writers' wait")
    void norDoesThatOfARepair() {
        isRepair = true;
        theLeastRateDoesNotDoubleTheWait();
    }

    @Test
    void waitsThatVaryByThemselvesDoNotHoldAMoveToTheLeastRate() {
        DoubleUnaryOperator noisy = _ -> 5 * StrictMath.exp(new SplittableRandom(now / 250).nextGaussian() * 0.6);
        run(30, 0, 10, noisy);
        run(60, 100, 10, noisy);

        assertThat(LongStream.generate(() -> run(1, 100, 10, noisy)).limit(60).sum() / 60)
                .isGreaterThan(20);
    }

    @ParameterizedTest
    @CsvSource({"UNIMPAIRED, false, false", "DISK_FULL, true, true", "DISK_STUCK, false, true", "SLOW_DISK, true, true"
    })
    void aCopyThatReplacesAnAilingReplicaIsARepair(Impairment impairment, boolean lost, boolean expected) {
        Table.Builder table = Table.newBuilder()
                .setVersion(1)
                .setBuckets(1)
                .setParameters(Parameters.newBuilder().setReplicas(3))
                .addPlacements(Placement.newBuilder().addAllReplicas(List.of(1, 2, 3)));
        for (int id = 1; id <= 4; id++) {
            table.addMembersBuilder().setId(id).setAddress("host" + id + ":7400");
        }
        table.getMembersBuilder(2).setImpairment(impairment).setLost(lost);
        Layout layout = new Layout();
        layout.apply(table.build());

        assertThat(CopyPace.isRepair(layout, 0, 4)).isEqualTo(expected);
    }

    @Test
    void aMoveDoesNotOvershootThoughItsHarmShowsLate() {
        Queue<Double> rates = new ArrayDeque<>(Collections.nCopies(1000, 0.0));
        DoubleUnaryOperator aSecondLate = rate -> {
            rates.add(rate);
            return 5 / (1 - Math.min(rates.remove(), 39) / 40);
        };
        run(20, 0, 10, aSecondLate);
        assertThat(LongStream.generate(() -> run(1, 500, 10, aSecondLate))
                        .limit(60)
                        .max()
                        .orElseThrow())
                .isBetween(5L, 10L);
    }

    @Test
    void aNewNodeDoesNotTakeTheHarmOfItsFillingForUsual() {
        pace.offered(1 + 5 * 5);
        assertThat(run(20, 300, 10, _ -> 15)).isEqualTo(1);
    }

    @Test
    void aLimitThatIsNotUsedDoesNotRise() {
        assertThat(run(30, 50, 10, _ -> 3)).isBetween(50L, 125L);
    }
}
