package io.lhstore.core.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.time.Clock;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgesTest {
    private static final long START = 1_800_000_000_000L;

    private final Table.Builder table = Table.newBuilder().setVersion(1).setFeatureLevel(Ages.FEATURE_LEVEL);

    /** The oracle is on machine a. */
    @ParameterizedTest
    @CsvSource({"aab, a, false", "aab, b, true", "aaa, a, true"})
    void timeCountsOnlyBesideAnotherMachinesClock(String machines, String heard, boolean counts) {
        assertThat(olderThanHalfOfAMinute(machines, heard) != 0).isEqualTo(counts);
    }

    @Test
    void aStandbysOwnTimestampsDateNoKey() {
        table.addJobsBuilder().setRestore(StandbyPlans.of("source:7400", ""));

        assertThat(olderThanHalfOfAMinute("abc", "b")).isZero();
    }

    private long olderThanHalfOfAMinute(String machines, String heard) {
        for (int i = 0; i < machines.length(); i++) {
            table.addMembersBuilder().setId(i + 1).setAddress("n" + i).setMachine(machines.substring(i, i + 1));
        }
        Layout layout = new Layout();
        layout.apply(table.build());
        Clock clock = new Clock(100);
        Ages ages = new Ages(List.of(), clock, layout);
        for (long millis = 0; millis < 60_000; millis += 100) {
            clock.tick(millis, START + millis);
            clock.compare("a", List.of(new Clock.Reading(heard, "other", START + millis, 0, 0, 0)));
            ages.tick(Timestamps.ofMillis(START + millis));
        }
        return ages.olderThan(30_000);
    }
}
