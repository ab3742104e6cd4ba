package io.lhstore.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.AdminRequest.Configure;
import io.lhstore.protocol.wire.Parameters;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LiveChangesTest {
    private static final long BUCKET = 256L << 20;
    private static final int BUCKETS = 128;
    private static final int NODES = 12;

    private final ModelCluster cluster = new ModelCluster(
            ModelCluster.init(
                    IntStream.rangeClosed(1, NODES)
                            .mapToObj(id -> ModelCluster.member(id, 1, 3))
                            .toList(),
                    BUCKETS,
                    BUCKET,
                    0),
            Settings.DEFAULTS,
            1);

    LiveChangesTest() {
        cluster.file.bytes = BUCKETS * BUCKET * 3 / 4;
        settle();
    }

    private void settle() {
        assertThat(cluster.settle(3_600_000)).isNotNegative();
    }

    /** Gives the objection, which is empty if there is none. */
    private String configure(Configure.Builder change) {
        return cluster.admin(AdminRequest.newBuilder().setConfigure(change)).getDetail();
    }

    private void resize(int replicas) {
        assertThat(configure(Configure.newBuilder().setReplicas(replicas))).isEmpty();
    }

    private void awaitVoters(int count) {
        assertThat(cluster.runUntil(
                        () -> cluster.file.buckets().allMatch(group -> group.voters.size() == count), 3_600_000))
                .isPositive();
    }

    @Test
    void everyGroupGrowsAcrossAFailoverAndNoZoneGetsAMajority() {
        resize(7);
        cluster.run(1000);
        cluster.failOver();
        awaitVoters(7);
        settle();

        for (int group = Groups.ORACLE; group < BUCKETS; group++) {
            assertThat(cluster.layout.replicas(group)).hasSize(7);
            for (int zone : new int[] {0, 1, 2}) {
                assertThat(cluster.layout.replicas(group))
                        .filteredOn(id -> id % 3 == zone)
                        .hasSizeBetween(2, 3);
            }
        }
        assertThat(Evenness.of(cluster).bytes()).isLessThan(1.1);
        Layout copy = new Layout();
        copy.apply(cluster.layout.whole());
        assertThat(copy.since(0)).isEqualTo(cluster.layout.since(0));
    }

    @Test
    void shrinkingKeepsTheZonesAndTheMatesWithoutACopy() {
        resize(7);
        awaitVoters(7);
        settle();
        double mated = Evenness.of(cluster).mated();

        // No balancer mends a bad choice.
        assertThat(configure(Configure.newBuilder().setReplicas(3).putSet("moves-per-node", 0)))
                .isEmpty();
        awaitVoters(3);
        settle();

        Evenness after = Evenness.of(cluster);
        assertThat(after.sharedZones()).isZero();
        assertThat(after.mated()).isGreaterThanOrEqualTo(0.95 * mated);
        assertThat(after.bytes()).isLessThan(1.25);
        assertThat(cluster.layout.replicas(Groups.CONTROL)).hasSize(5);
        assertThat(cluster.layout.replicas(Groups.ORACLE)).hasSize(5);
    }

    @Test
    void theLeaderFollowsANewSettingAtOnceAndItsOwnAgainAfterwards() {
        assertThat(configure(Configure.newBuilder().putSet("REPAIR_MILLIS", 3_600_000)))
                .isEmpty();
        cluster.setAlive(NODES, false);
        cluster.run(120_000);
        assertThat(cluster.layout.member(NODES).getLost()).isFalse();

        assertThat(configure(Configure.newBuilder().addUnset("repair-millis"))).isEmpty();
        cluster.run(1000);
        assertThat(cluster.layout.member(NODES).getLost()).isTrue();
    }

    @Test
    void anOrderWithOneBadPartChangesNothing() {
        IntStream.rangeClosed(7, NODES)
                .forEach(id -> cluster.admin(AdminRequest.newBuilder().setDrain(id)));
        Parameters before = cluster.layout.parameters();
        Configure good = Configure.newBuilder()
                .setRetentionMillis(5)
                .setReplicas(5)
                .putSet("bulk-percent", 50)
                .build();

        assertThat(configure(good.toBuilder().setReplicas(7)))
                .startsWith("7 replicas need as many live storage nodes, but there are 6");
        assertThat(configure(good.toBuilder().putSet("lease-millis", 9))).startsWith("lease-millis can't change");
        assertThat(configure(good.toBuilder().addUnset("trust-disk"))).startsWith("trust-disk can't change");
        assertThat(configure(good.toBuilder().putSet("speed", 9))).startsWith("unknown setting 'speed'");
        assertThat(configure(good.toBuilder().putSet("bulk-percent", 101)))
                .isEqualTo("bulk-percent must be from 1 to 100");
        settle();

        assertThat(cluster.layout.parameters()).isEqualTo(before);
        assertThat(cluster.file.buckets()).allMatch(group -> group.voters.size() == 3);
    }
}
