package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.StandbySnapshots;
import io.lhstore.protocol.wire.StandbyPlan;

class StandbyTimeTest {
    private static final long TAKEN = 1_800_000_000_000L;

    /** The next snapshot is a second later, and a failover has put its timestamp a minute ahead. */
    @KnownIssue("its time")
    void aSnapshotThatAStandbyGoesBackToKeepsItsTime() {
        long earlier = Timestamps.ofMillis(TAKEN);
        StandbyPlan.Builder plan = StandbyPlan.newBuilder().addListed(earlier);
        plan.getWholeBuilder().setTimestamp(Timestamps.ofMillis(TAKEN + 61_000)).setMillis(TAKEN + 1000);

        StandbySnapshots.goBack(plan, earlier);

        assertThat(plan.getWhole().getMillis()).as("its time").isEqualTo(TAKEN);
    }
}
