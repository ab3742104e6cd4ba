package io.lhstore.core.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Parameters;
import org.junit.jupiter.api.Test;

class GenesisTest {
    private static AdminRequest.Init.Builder init(int nodes, int replicas, int buckets) {
        AdminRequest.Init.Builder init = AdminRequest.Init.newBuilder()
                .setParameters(Parameters.newBuilder()
                        .setReplicas(replicas)
                        .setInitialBuckets(buckets)
                        .setBucketBytes(1 << 20));
        for (int id = 1; id <= nodes; id++) {
            init.addMembersBuilder().setId(id).setAddress("127.0.0.1:" + (7399 + id));
        }
        return init;
    }

    private static Layout layout(AdminRequest.Init.Builder init) {
        Layout layout = new Layout();
        layout.apply(Genesis.table(init.build()));
        return layout;
    }

    @Test
    void spreadsEnoughBucketsEvenlyByDefault() {
        Layout layout = layout(init(5, 3, 0));
        int[] leaders = new int[5];
        int[] replicas = new int[5];
        for (int bucket = 0; bucket < layout.buckets(); bucket++) {
            assertThat(layout.replicas(bucket)).hasSize(3).doesNotHaveDuplicates();
            leaders[layout.replicas(bucket).getFirst() - 1]++;
            layout.replicas(bucket).forEach(id -> replicas[id - 1]++);
        }
        assertThat(leaders).containsExactly(6, 6, 6, 7, 7);
        assertThat(replicas).containsOnly(19, 20);
    }

    @Test
    void refusesMoreBucketsThanAllNodesOrAnyOneCanHold() {
        AdminRequest.Init.Builder init = init(3, 3, 100);
        init.getMembersBuilderList().forEach(member -> member.setMostReplicas(100));
        assertThat(layout(init).buckets()).isEqualTo(100);

        init.getParametersBuilder().setInitialBuckets(101);
        assertThatThrownBy(() -> layout(init)).hasMessageContaining("at most 100 buckets");
        init.getMembersBuilder(0).setMostReplicas(1000);
        init.getMembersBuilder(1).setMostReplicas(1000);
        assertThatThrownBy(() -> layout(init)).hasMessageContaining("127.0.0.1:7402 can't hold");
    }

    @Test
    void theSystemGroupsHaveThreeOrFiveMembersAndDifferentLeaders() {
        assertThat(layout(init(1, 1, 1)).replicas(Groups.ORACLE)).containsExactly(1);
        assertThat(layout(init(4, 3, 1)).replicas(Groups.CONTROL)).containsExactly(1, 2, 3);
        assertThat(layout(init(9, 3, 1)).replicas(Groups.CONTROL)).containsExactly(1, 2, 3, 4, 5);
        assertThat(layout(init(9, 3, 1)).replicas(Groups.ORACLE)).containsExactly(2, 3, 4, 5, 1);
    }

    @Test
    void refusesClustersThatCannotWork() {
        assertThatThrownBy(() -> layout(init(2, 3, 1)))
                .hasMessageContainingAll("3 replicas need as many storage nodes", "was given 2", "name them all");
        assertThatThrownBy(() -> layout(init(3, 0, 1))).hasMessageContaining("number of replicas");
        assertThatThrownBy(() -> layout(init(3, 3, -1))).hasMessageContaining("at most 16777216 buckets");
        AdminRequest.Init.Builder twice = init(3, 3, 1);
        twice.getMembersBuilder(2).setAddress("127.0.0.1:7400");
        assertThatThrownBy(() -> layout(twice)).hasMessageContaining("listed twice");
    }
}
