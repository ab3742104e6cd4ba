package io.lhstore.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.NodeInfo;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadingsTest {
    @Test
    void aNodeThatTakesASnapshotIsCatchingUp() {
        NodeInfo.Builder node = NodeInfo.newBuilder();
        node.getMemberBuilder().setId(1);
        node.getConditionBuilder().putCopying(0, true);

        assertThat(new Readings(node.build(), Map.of()).problems()).containsExactly("1 replicas are still catching up");
    }
}
