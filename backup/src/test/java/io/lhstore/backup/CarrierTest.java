package io.lhstore.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.ClusterJob;
import org.junit.jupiter.api.Test;

class CarrierTest {
    @Test
    void aTryGivesWayToTheNextOnTheSameNode() {
        ClusterJob first = ClusterJob.newBuilder()
                .setState(ClusterJob.State.RUNNING)
                .setCarrier(2)
                .build();
        ClusterJob second = first.toBuilder().setTries(1).setTrouble("no room").build();

        assertThat(Carrier.isWanted(first, second)).isFalse();
        assertThat(Carrier.isWanted(second, second.toBuilder().clearTrouble().build()))
                .isTrue();
    }
}
