package io.lhstore.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.StandbySnapshots;
import io.lhstore.protocol.wire.StandbyPlan;
import org.junit.jupiter.api.Test;

class StandbyTimeTest {
    private static final long TAKEN = 1_800_000_000_000L;

    /** The next snapshot is a second later, and a failover has put its timestamp a minute ahead. */
    @Test
    void aSnapshotThatAStandbyGoesBackToKeepsItsTime() {
        long earlier = Timestamps.ofMillis(TAKEN + 5000);
        StandbyPlan.Builder plan = StandbyPlan.newBuilder();
        copy(plan, earlier - Timestamps.ofMillis(1000), TAKEN - 1000);
        copy(plan, earlier, TAKEN);
        copy(plan, earlier + Timestamps.ofMillis(61_000), TAKEN + 1000);

        StandbySnapshots.goBack(plan, earlier);

        assertThat(plan.getWhole().getMillis()).as("its time").isEqualTo(TAKEN);
    }

    private static void copy(StandbyPlan.Builder plan, long timestamp, long millis) {
        plan.getWholeBuilder().setTimestamp(timestamp).setMillis(millis);
        StandbySnapshots.addWhole(plan, 0, _ -> false);
    }
}
