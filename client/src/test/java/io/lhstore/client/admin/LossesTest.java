package io.lhstore.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Layout;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class LossesTest {
    @Test
    void ofEqualCopiesTheVotersSurvives() {
        Table.Builder table = Table.newBuilder().setVersion(1).setBuckets(1).setFeatureLevel(4);
        table.getParametersBuilder().setReplicas(3);
        table.addPlacementsBuilder()
                .setGroup(0)
                .addAllReplicas(List.of(1, 2, 3))
                .setVersion(1);
        Layout layout = new Layout();
        layout.apply(table.build());

        for (List<NodeInfo> nodes : List.of(List.of(holder(3), holder(4)), List.of(holder(4), holder(3)))) {
            assertThat(new Losses(new Recovery.View(layout, nodes), List.of(1, 2)).all())
                    .filteredOn(loss -> loss.getGroup() == 0)
                    .map(LostGroup::getSurvivor)
                    .containsExactly(3);
        }
    }

    private static NodeInfo holder(int node) {
        NodeInfo.Builder info = NodeInfo.newBuilder().setTableVersion(1);
        info.getMemberBuilder().setId(node);
        info.addReplicasBuilder()
                .setLastTerm(1)
                .setLastIndex(9)
                .setConfiguration(Configuration.newBuilder()
                        .addAllVoters(List.of(1, 2, 3))
                        .addLearners(4));
        return info.build();
    }
}
