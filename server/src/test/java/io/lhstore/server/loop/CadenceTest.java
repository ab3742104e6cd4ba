package io.lhstore.server.loop;

import static io.lhstore.server.loop.Cadence.BAR_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CadenceTest {
    private long now = 1000 * BAR_NANOS + 10;
    private final List<Long> alarms = new ArrayList<>();
    private final Cadence proposals = new Cadence(false, () -> now, alarms::add);

    private static boolean turn(Cadence cadence, double pressure) {
        boolean allowed = cadence.allows(pressure);
        assertThat(cadence.allows(pressure)).as("for the turn's next bucket").isEqualTo(allowed);
        cadence.endTurn();
        return allowed;
    }

    @Test
    void aLoopUnderPressureWaitsForTheNextBarAndIsWokenOnce() {
        assertThat(turn(proposals, 1)).isTrue();
        assertThat(turn(proposals, 1)).isFalse();
        assertThat(alarms).containsExactly(BAR_NANOS - 10);
        now += alarms.getFirst();
        assertThat(turn(proposals, 1)).isTrue();
        assertThat(turn(proposals, 0)).as("once the pressure is gone").isTrue();
    }

    @Test
    void aSyncWaitsForTheEntriesOfItsBar() {
        Cadence syncs = new Cadence(true, () -> now, alarms::add);
        turn(syncs, 1);
        assertThat(turn(syncs, 1)).isFalse();
        assertThat(alarms).containsExactly(BAR_NANOS * Cadence.SYNC_PERCENT / 100 - 10);
    }

    @Test
    void aClockThatStepsBackHoldsNothingUp() {
        turn(proposals, 1);
        turn(proposals, 1);
        proposals.rang();
        assertThat(turn(proposals, 1)).isFalse();
        assertThat(alarms).hasSize(2);
        now -= 100 * BAR_NANOS;
        assertThat(turn(proposals, 1)).isTrue();
    }
}
