package io.lhstore.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StampsTest {
    private static long repeats(long first, long last) {
        Checks checks = new Checks();
        Stamps.Runs.checkDistinct(
                List.of(
                        new Stamps.Runs(new long[] {30, 10}, new long[] {30, 19}),
                        new Stamps.Runs(new long[] {first}, new long[] {last})),
                checks);
        return checks.verdict().wrong();
    }

    @Test
    void findsATimestampThatTwoGeneratorsGot() {
        assertThat(repeats(20, 29)).isZero();
        assertThat(repeats(19, 29)).isOne();
        assertThat(repeats(12, 13)).isOne();
        assertThat(repeats(30, 30)).isOne();
    }
}
