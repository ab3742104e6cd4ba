package io.lhstore.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.control.members.Roster;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.AdminRequest.Configure;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Vitals;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with little memory, and nodes with more loops than the others. */
class NodeSizesTest {
    private static final long BUCKET = 256L << 20;

    private static ModelCluster cluster(List<Member> members) {
        return new ModelCluster(ModelCluster.init(members, 16, BUCKET, 0), Settings.DEFAULTS, 1);
    }

    private static List<Member> small(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(id -> ModelCluster.member(id, 1, 1).toBuilder()
                        .setMostReplicas(40)
                        .build())
                .toList();
    }

    /** Nine nodes in three zones. The first has six loops. */
    private static List<Member> unequal() {
        Member large = ModelCluster.member(1, 1, 3);
        return IntStream.rangeClosed(1, 14)
                .mapToObj(id -> id <= 9
                        ? ModelCluster.member(id, 1, 3)
                        : large.toBuilder()
                                .setId(id)
                                .setAddress(Loops.address(large.getAddress(), id - 9))
                                .build())
                .toList();
    }

    private static List<Member> loopsOfTheLarge() {
        return unequal().stream()
                .filter(member -> member.getId() == 1 || member.getId() > 9)
                .toList();
    }

    @Test
    void splitsStopAtWhatMemoryHoldsAndGoOnWithMoreNodes() {
        ModelCluster cluster = cluster(small(1, 4));
        cluster.file.bytes = 80 * BUCKET;
        cluster.run(600_000);
        assertThat(cluster.layout.buckets()).isBetween(40, 4 * 40 / 3);
        assertThat(cluster.admin(AdminRequest.newBuilder()
                                .setConfigure(Configure.newBuilder().setReplicas(4)))
                        .getDetail())
                .contains("memory");

        small(5, 16).forEach(cluster::add);
        assertThat(cluster.runUntil(() -> cluster.layout.buckets() >= 100, 3_600_000))
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 30})
    void aHugeRowDrivesNoRequestsOffItsNodesAndMovesEnd(int hugeBuckets) {
        ModelCluster cluster = cluster(IntStream.rangeClosed(1, 3)
                .mapToObj(id -> ModelCluster.member(id, 1, 1))
                .toList());
        cluster.file.bytes = 8 * BUCKET;
        cluster.file.hugeRowBytes = hugeBuckets * BUCKET;
        assertThat(cluster.settle(3_600_000)).isNotNegative();
        IntStream.rangeClosed(4, 6).forEach(id -> cluster.add(ModelCluster.member(id, 1, 1)));
        cluster.run(600_000);
        assertThat(cluster.settle(3_600_000)).isNotNegative();

        assertThat(cluster.nodes)
                .allSatisfy(
                        node -> assertThat(2 * 6 * node.led.size()).isGreaterThanOrEqualTo(cluster.layout.buckets()));
        long snapshots = cluster.file.snapshots;
        cluster.failOver();
        cluster.run(600_000);
        assertThat(cluster.file.snapshots).isEqualTo(snapshots);
    }

    @Test
    void oneDeadNodeIsNotMostOfItsZone() {
        ModelCluster cluster = cluster(unequal());
        cluster.run(10_000);
        loopsOfTheLarge().forEach(loop -> cluster.setAlive(loop.getId(), false));

        assertThat(cluster.runUntil(() -> cluster.layout.member(1).getLost(), 60_000))
                .isPositive();
    }

    @Test
    void oneTightDiskIsNotAThirdOfAll() {
        Roster roster = new Roster(unequal(), Settings.DEFAULTS);
        for (Member loop : loopsOfTheLarge()) {
            roster.hear(
                    Report.newBuilder()
                            .setMember(loop)
                            .setVitals(Vitals.newBuilder().setDiskTight(true))
                            .build(),
                    0);
        }

        assertThat(roster.isShortOfRoom()).isFalse();
    }
}
