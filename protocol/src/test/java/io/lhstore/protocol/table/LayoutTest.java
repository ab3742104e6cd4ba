package io.lhstore.protocol.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.RetiredJob;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayoutTest {
    private static Table.Builder change(long version) {
        return Table.newBuilder()
                .setSince(version - 1)
                .setVersion(version)
                .setBuckets(1)
                .setParameters(Parameters.newBuilder().setReplicas(3));
    }

    /** The operator may have raised the number of replicas since this table. */
    @Test
    void aBucketsOnlyReplicaIsTooFewWhereTheControlGroupHasThree() {
        Layout layout = new Layout();
        for (List<Integer> control : List.of(List.of(1), List.of(1, 2, 3))) {
            long version = layout.version() + 1;
            layout.apply(change(version)
                    .setParameters(Parameters.newBuilder().setReplicas(1))
                    .addPlacements(Placement.newBuilder()
                            .setGroup(Groups.CONTROL)
                            .addAllReplicas(control)
                            .setVersion(version))
                    .build());

            assertThat(layout.areTooFew(0, 1)).isEqualTo(control.size() == 3);
        }
    }

    @Test
    void copiesThatFollowDeltasAtAnyPaceHoldWhatWasPut() {
        Random random = new Random(1);
        Layout source = new Layout();
        List<Layout> copies = Stream.generate(Layout::new).limit(20).toList();
        Map<Integer, Placement> expected = new TreeMap<>();
        for (long version = 1; version <= 2000; version++) {
            Placement.Builder entry = Placement.newBuilder()
                    .setGroup(random.nextInt(1000) + Groups.ORACLE)
                    .setVersion(version)
                    .setLevel(random.nextInt(20))
                    .setConfigIndex(random.nextLong(1L << 40))
                    .setSplit(random.nextInt(5) == 0);
            random.ints(random.nextInt(5) == 0 ? 4 : 3, 1, 100_000).forEach(entry::addReplicas);
            random.ints(random.nextInt(5) == 0 ? 3 : 0, 1, 100_000).forEach(entry::addTarget);
            expected.put(entry.getGroup(), entry.build());
            Member.Builder member =
                    Member.newBuilder().setId(1 + random.nextInt(50)).setZone("zone-" + version);
            source.apply(change(version).addPlacements(entry).addMembers(member).build());

            assertThat(source.since(version - 1).getPlacementsList()).containsExactly(entry.build());
            assertThat(source.since(version - 1).getMembersList()).containsExactly(member.build());
            assertThat(source.replicas(entry.getGroup())).isEqualTo(entry.getReplicasList());
            Layout from = random.nextBoolean() ? source : copies.get(random.nextInt(copies.size()));
            Layout to = copies.get(random.nextInt(copies.size()));
            to.apply(from.since(to.version()));
        }
        for (Layout copy : copies) {
            copy.apply(source.since(copy.version()));
            assertThat(copy.since(0).getPlacementsList()).containsExactlyElementsOf(expected.values());
            assertThat(copy.members()).containsExactlyElementsOf(source.members());
        }
    }

    @Test
    void nodesThatFollowAtAnyPaceHaveTheLastRetiredJobsWithoutAGap() {
        Random random = new Random(1);
        Layout source = new Layout();
        List<Layout> nodes = Stream.generate(Layout::new).limit(20).toList();
        List<RetiredJob> all = new ArrayList<>();
        for (long version = 1; version <= 2000; version++) {
            Table.Builder change = change(version).setFeatureLevel(4);
            for (int left = random.nextInt(3); left > 0; left--) {
                change.addRetiredBuilder().setVersion(version).getJobBuilder().setId(all.size() + left);
            }
            all.addAll(change.getRetiredList());
            source.apply(change.build());
            Layout from = random.nextBoolean() ? source : nodes.get(random.nextInt(nodes.size()));
            Layout to = nodes.get(random.nextInt(nodes.size()));
            to.apply(from.pageForNode(Math.max(0, to.version() - random.nextInt(3)), 0, 100));

            List<RetiredJob> due =
                    all.stream().filter(job -> job.getVersion() <= to.version()).toList();
            assertThat(to.whole().getRetiredList())
                    .isEqualTo(due.subList(Math.max(0, due.size() - Layout.MOST_RETIRED), due.size()));
        }
        assertThat(source.page(0, 0, 100).getRetiredList()).as("a client's").isEmpty();
    }

    @Test
    void ignoresOldTablesAndDeltasAfterAGap() {
        Layout layout = new Layout();
        assertThat(layout.apply(change(2).build())).isFalse();
        assertThat(layout.apply(change(1).build())).isTrue();
        assertThat(layout.apply(change(1).build())).isFalse();
    }

    @Test
    void anUnknownBucketIsLookedForAtItsNearestAncestor() {
        Layout layout = new Layout();
        layout.apply(change(1)
                .addPlacements(Placement.newBuilder().setVersion(1).addAllReplicas(List.of(1, 2, 3)))
                .addPlacements(Placement.newBuilder().setGroup(1).setVersion(1).addAllReplicas(List.of(4, 5, 6)))
                .build());
        assertThat(layout.replicas(6)).containsExactly(1, 2, 3);
        assertThat(layout.replicas(7)).containsExactly(4, 5, 6);
        assertThat(layout.owner(7)).isEqualTo(1);
    }
}
