package io.lhstore.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Settings;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.wire.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of three zones with two nodes each, one is away. Node 3 comes back, and node 6 stays away beyond its grace period. */
class LateZoneNodeTest {
    private static final String SPREAD = "the zones of each bucket's voters";
    private static final int BUCKETS = 16;

    @Test
    void itsReplicasStayInItsZone() {
        assertSpread(after(40_000));
    }

    @Test
    void soTheyDoIfTheZoneHasFlapped() {
        assertSpread(after(4000, 4000, 40_000));
    }

    @KnownIssue(SPREAD)
    void soTheyDoIfItsNeighbourFlapsAgainDuringTheRepair() {
        ModelCluster cluster = after(4000, 4000, 40_000);
        assertThat(cluster.runUntil(
                        () -> IntStream.range(0, BUCKETS)
                                .anyMatch(bucket -> cluster.layout
                                                .placement(bucket)
                                                .getTargetList()
                                                .contains(3)
                                        && !cluster.file.group(bucket).voters.contains(3)),
                        45_000))
                .isNotNegative();
        cluster.setAlive(3, false);
        cluster.run(4000);
        cluster.setAlive(3, true);

        assertSpread(cluster);
    }

    private static ModelCluster after(long... silencesMillis) {
        List<Member> members = IntStream.rangeClosed(1, 6)
                .mapToObj(id -> ModelCluster.member(id, 1, 1).toBuilder()
                        .setZone("zone" + id % 3)
                        .setMachine("machine" + id)
                        .build())
                .toList();
        ModelCluster cluster = new ModelCluster(ModelCluster.init(members, BUCKETS, 1 << 20, 0), Settings.DEFAULTS, 1);
        assertThat(cluster.settle(900_000)).isNotNegative();
        for (long silence : silencesMillis) {
            cluster.setAlive(6, true);
            cluster.run(5000);
            cluster.setAlive(3, false);
            cluster.setAlive(6, false);
            cluster.run(silence);
            cluster.setAlive(3, true);
        }
        return cluster;
    }

    private static void assertSpread(ModelCluster cluster) {
        cluster.run(45_000);

        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            List<Integer> voters = cluster.file.group(bucket).voters;
            assertThat(voters)
                    .as(SPREAD)
                    .map(id -> cluster.layout.member(id).getZone())
                    .hasSize(3)
                    .doesNotHaveDuplicates();
        }
    }
}
