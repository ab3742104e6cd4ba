package io.lhstore.client.standby;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Cursor;
import io.lhstore.client.RefusedException;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.StandbyPlan;
import org.junit.jupiter.api.Test;

class SetbackTest {
    private static void promotedThough(String stopped, long snapshot) {
        StandbyPlan.Builder plan = StandbyPlan.newBuilder().setStopped(stopped);
        plan.getWholeBuilder().setTimestamp(snapshot);
        Standby.requireNoSetback(plan.build(), new Cursor(100, 1));
    }

    @Test
    void onlyItsOwnRecoveryFailsAPlannedSwitch() {
        assertThatThrownBy(() -> promotedThough(StandbyPlans.RECOVERED + ", and has gone back", 100))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("keep the workers at the source");
        assertThatCode(() -> promotedThough("the source was recovered", 100)).doesNotThrowAnyException();
    }

    @Test
    void soDoesASnapshotBelowTheCursor() {
        assertThatThrownBy(() -> promotedThough("", 99)).isInstanceOf(RefusedException.class);
    }
}
