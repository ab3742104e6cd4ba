package io.lhstore.protocol.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class RefillCommitsTest {
    private static final long BACKUP = 200;
    private static final long REFILL = 1000;

    @Test
    void eachSweepTakesTheKeysThatItWouldHaveTakenFromTheLostBucket() {
        List<SweepPlan> sweeps = List.of(sweep(10, 30L, 32L), sweep(20, 32L), sweep(31), sweep(BACKUP + 1), sweep(0));
        RestorePlan refill = refill(sweeps);

        for (SweepPlan sweep : sweeps) {
            assertThat(LongStream.rangeClosed(1, BACKUP))
                    .allMatch(commit -> takes(sweep, refill, commit) == SweepPlans.covers(sweep, commit));
            assertThat(takes(sweep, refill, 0)).as("an undated key").isEqualTo(sweep.getWrittenBefore() > BACKUP);
        }
    }

    @Test
    void withTooManyCutsNoneTakesMore() {
        SweepPlan sweep =
                sweep(10, LongStream.range(10, 60).mapToObj(i -> 3 * i).toArray(Long[]::new));
        RestorePlan refill = refill(List.of(sweep));

        assertThat(LongStream.rangeClosed(1, BACKUP).filter(commit -> takes(sweep, refill, commit)))
                .contains(9L)
                .allMatch(commit -> SweepPlans.covers(sweep, commit));
        assertThat(RefillCommits.all(refill)).allMatch(commit -> commit < REFILL - 1 + RefillCommits.TIMESTAMPS);
    }

    private static boolean takes(SweepPlan sweep, RestorePlan refill, long commit) {
        return RefillCommits.dueTo(sweep, refill).contains(RefillCommits.of(refill, commit));
    }

    private static RestorePlan refill(List<SweepPlan> sweeps) {
        return RestorePlan.newBuilder()
                .setBackupTimestamp(BACKUP)
                .setTimestamp(REFILL)
                .addAllCuts(RefillCommits.cuts(sweeps, BACKUP, Long.MAX_VALUE))
                .build();
    }

    private static SweepPlan sweep(long writtenBefore, Long... refills) {
        return SweepPlan.newBuilder()
                .setWrittenBefore(writtenBefore)
                .addAllRefills(List.of(refills))
                .build();
    }
}
