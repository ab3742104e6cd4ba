package io.lhstore.client.standby;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.RefusedException;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.StandbyPlan;
import org.junit.jupiter.api.Test;

class SetbackTest {
    private static void promotedThough(String stopped) {
        Standby.requireNoSetback(StandbyPlan.newBuilder().setStopped(stopped).build());
    }

    @Test
    void onlyItsOwnRecoveryFailsAPlannedSwitch() {
        assertThatThrownBy(() -> promotedThough(StandbyPlans.RECOVERED + ", and has gone back"))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("keep the workers at the source");
        assertThatCode(() -> promotedThough("the source was recovered")).doesNotThrowAnyException();
    }
}
