package io.lhstore.client.admin.survey;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import java.util.stream.Stream;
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
            assertThat(new Losses(new ClusterView(layout, nodes), List.of(1, 2)).all())
                    .filteredOn(loss -> loss.getGroup() == 0)
                    .map(LostGroup::getSurvivor)
                    .containsExactly(3);
        }
    }

    @Test
    void aParentWhoseChildIsListedIsRebuiltWithoutTheChildsRows() {
        Table.Builder table = table();
        place(table, 0, 0);
        place(table, 1, 1);
        assertThat(buckets(losses(table, blank(4)))).containsExactly("0 at 1", "1 at 1");
    }

    @Test
    void aChildThatOnlyItsParentsLevelShowsIsRebuilt() {
        Table.Builder table = table();
        place(table, 0, 2);
        place(table, 3, 2);
        assertThat(buckets(losses(table, blank(4)))).containsExactly("0 at 2", "1 at 2", "2 at 2", "3 at 2");
    }

    @Test
    void aGenerationWhoseTableWasLostKeepsItsNumber() {
        Table.Builder table = table();
        place(table, 0, 0);
        NodeInfo.Builder told = blank(4).setLineage(Lineages.extend(Lineages.founding(7), 8, List.of(1), 5));
        assertThat(losses(table, told, blank(5)).plan(9, 0).getFirstIndex()).isEqualTo(Generations.first(2));
    }

    @Test
    void soItDoesAfterARecoveryThatLeftNoLineage() {
        Table.Builder table = table();
        place(table, 0, 0).setConfigIndex(Generations.first(1));
        NodeInfo.Builder told = blank(4).setLineage(Lineages.extend(Lineages.founding(7), 8, List.of(1), 5));
        assertThat(losses(table, told, blank(5)).plan(9, 0).getFirstIndex()).isEqualTo(Generations.first(3));
    }

    @Test
    void aPlanIsMadeAgainIfTheTableShowsLaterVotersOfABucketWithNoSurvivor() {
        Table.Builder table = table();
        place(table, 0, 0).setConfigIndex(291);
        table.setRecovery(losses(table, blank(4), blank(5)).plan(9, 0));
        assertThat(losses(table, blank(4), blank(5)).arePlanned()).isTrue();

        table.getPlacementsBuilder(2).setConfigIndex(297);
        assertThat(losses(table, blank(4), blank(5)).arePlanned()).isFalse();
    }

    @Test
    void theDoubtBeginsNoLaterThanTheSurvivorsNewestTimestamp() {
        Table.Builder table = table();
        place(table, 0, 0);
        NodeInfo.Builder survivor = holder(5).toBuilder();
        survivor.getReplicasBuilder(0).setWrittenMillis(7000).setNewest(Timestamps.ofMillis(5000));

        assertThat(losses(table, survivor, blank(4)).plan(9, 9000).getGroupsList())
                .map(LostGroup::getSinceMillis)
                .containsExactly(5000L);
    }

    @Test
    void theGenerationSaysWhetherTheOracleIsKept() {
        Table.Builder table = table();
        place(table, 0, 0);
        assertThat(losses(table, blank(4))
                        .plan(9, 0)
                        .getLineage()
                        .getGenerations(0)
                        .getKeepsOracle())
                .isTrue();
        assertThat(losses(table, blank(5))
                        .plan(9, 0)
                        .getLineage()
                        .getGenerations(0)
                        .getKeepsOracle())
                .isFalse();
    }

    @Test
    void aDrainingNodeIsTheLastChoiceOfHost() {
        Table.Builder table = table();
        place(table, 0, 0);
        table.getMembersBuilder(3).setState(Member.State.DRAINING);
        assertThat(losses(table, blank(4), blank(5).setBytes(1000)).all())
                .map(LostGroup::getHost)
                .containsExactly(5);
    }

    @Test
    void aNodeNeedsTheTableOfALostBucketsVotersButNotOfItsLatestTarget() {
        Table.Builder table = table();
        Placement.Builder bucket = place(table, 0, 0).setReplicas(2, 5).setVersion(1);
        Layout before = layout(table);
        List<NodeInfo> lagging = List.of(blank(4).build(), blank(5).build());
        table.setVersion(2);
        bucket.setVersion(2).addAllTarget(List.of(5, 1, 2));
        assertThat(new Losses(new ClusterView(layout(table), lagging), List.of(1, 2), before).obstacle())
                .isEmpty();

        bucket.setConfigIndex(9);
        assertThat(new Losses(new ClusterView(layout(table), lagging), List.of(1, 2), before).obstacle())
                .contains("node 5 has yet to get the newest table");
    }

    /** Nodes 1 to 3 are lost, and held every bucket. */
    @Test
    void norAVersionThatOnlyALaterPageOfTheTableHas() {
        Table.Builder table = table();
        place(table, 0, 0).setReplicas(2, 5).setVersion(2);
        assertThat(losses(table, blank(4), blank(5).addEmptied(0)).obstacle().orElse(""))
                .doesNotContain("has yet to get the newest table");
    }

    private static Table.Builder table() {
        Table.Builder table = Table.newBuilder().setVersion(1).setBuckets(1).setFeatureLevel(4);
        table.getParametersBuilder().setCluster(7).setReplicas(3);
        for (int node = 1; node <= 5; node++) {
            table.addMembersBuilder()
                    .setId(node)
                    .setFeatureLevel(FeatureLevel.SUPPORTED)
                    .setAddress("n" + node);
        }
        table.addPlacementsBuilder().setGroup(Groups.ORACLE).addReplicas(4);
        table.addPlacementsBuilder().setGroup(Groups.CONTROL).addReplicas(4);
        return table;
    }

    private static Placement.Builder place(Table.Builder table, int bucket, int level) {
        return table.addPlacementsBuilder().setGroup(bucket).setLevel(level).addAllReplicas(List.of(1, 2, 3));
    }

    private static NodeInfo.Builder blank(int node) {
        NodeInfo.Builder info = NodeInfo.newBuilder().setTableVersion(1);
        info.getMemberBuilder().setId(node).setFeatureLevel(FeatureLevel.SUPPORTED);
        return node == 4 ? info.addLeads(Groups.ORACLE).addLeads(Groups.CONTROL) : info;
    }

    private static Layout layout(Table.Builder table) {
        Layout layout = new Layout();
        layout.apply(table.build());
        return layout;
    }

    private static Losses losses(Table.Builder table, NodeInfo.Builder... nodes) {
        List<NodeInfo> infos = Stream.of(nodes).map(NodeInfo.Builder::build).toList();
        return new Losses(new ClusterView(layout(table), infos), List.of(1, 2, 3));
    }

    private static Stream<String> buckets(Losses losses) {
        return losses.all().stream().map(loss -> loss.getGroup() + " at " + loss.getLevel());
    }

    private static NodeInfo holder(int node) {
        NodeInfo.Builder info = NodeInfo.newBuilder().setTableVersion(1);
        info.getMemberBuilder().setId(node).setFeatureLevel(FeatureLevel.SUPPORTED);
        info.addReplicasBuilder()
                .setLastTerm(1)
                .setLastIndex(9)
                .setConfiguration(Configuration.newBuilder()
                        .addAllVoters(List.of(1, 2, 3))
                        .addLearners(4));
        return info.build();
    }
}
