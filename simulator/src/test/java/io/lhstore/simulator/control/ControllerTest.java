package io.lhstore.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Every change of the table in these runs is also checked by {@link TableRules}. */
class ControllerTest {
    private static final long BUCKET = 1 << 20;
    private static final long LIMIT = 900_000;

    private int nodesPerMachine = 1;
    private int zones = 1;
    private ModelCluster cluster;

    private void start(int nodes, int buckets, long seed) {
        start(IntStream.rangeClosed(1, nodes).mapToObj(this::member).toList(), buckets, seed);
    }

    private void start(List<Member> members, int buckets, long seed) {
        cluster = new ModelCluster(ModelCluster.init(members, buckets, BUCKET, 0), Settings.DEFAULTS, seed);
        fill(cluster.layout.buckets() - 0.5);
        settle();
    }

    private Member member(int id) {
        return ModelCluster.member(id, nodesPerMachine, zones);
    }

    private void growTo(int nodes) {
        while (cluster.nodes.size() < nodes) {
            cluster.add(member(cluster.nodes.size() + 1));
        }
    }

    private void fill(double buckets) {
        cluster.file.bytes = (long) (buckets * BUCKET * 0.78);
    }

    private void settle() {
        assertThat(cluster.settle(LIMIT)).as("the placements come to rest").isNotNegative();
    }

    private long held(int node) {
        return cluster.file.slots.stream()
                .filter(group -> group != null && group.voters.contains(node))
                .count();
    }

    private Response drain(int node) {
        return cluster.admin(AdminRequest.newBuilder().setDrain(node));
    }

    private Response remove(int node) {
        return cluster.admin(AdminRequest.newBuilder().setRemove(node));
    }

    private void assertEven(int nodes) {
        Evenness evenness = Evenness.of(cluster);
        assertThat(evenness.nodes()).isEqualTo(nodes);
        assertThat(List.of(evenness.bytes(), evenness.leaders(), evenness.requests()))
                .as("%s", evenness)
                .allMatch(ratio -> ratio <= 1.1);
        assertThat(evenness.mostPeers()).isLessThanOrEqualTo(32);
        assertThat(cluster.file.buckets()).allMatch(group -> group.voters.size() == 3);
    }

    private void configure(AdminRequest.Configure.Builder change) {
        assertThat(cluster.admin(AdminRequest.newBuilder().setConfigure(change)).getCode())
                .isEqualTo(Response.Code.OK);
    }

    @Test
    void maintenancePutsOffRepairAndBalancingAndEndsByItselfAcrossAFailover() {
        start(6, 64, 1);
        long before = held(6);
        configure(AdminRequest.Configure.newBuilder().setMaintenanceMillis(120_000));
        cluster.setAlive(6, false);
        growTo(7);
        cluster.run(60_000);
        cluster.failOver();
        cluster.run(55_000);
        assertThat(held(6)).isEqualTo(before);
        assertThat(held(7)).isZero();

        assertThat(cluster.runUntil(() -> held(6) == 0 && held(7) > 0, 30_000)).isPositive();
        assertThat(cluster.layout.parameters().getMaintenanceMillis()).isZero();
    }

    @Test
    void aZoneThatGoesIsWaitedForUnlessItsNodesAreGivenUp() {
        zones = 3;
        start(9, 64, 1);
        List.of(3, 6, 9).forEach(id -> cluster.setAlive(id, false));
        cluster.run(600_000);
        assertThat(held(3) + held(6) + held(9)).isGreaterThanOrEqualTo(64);

        assertThat(remove(3).getCode()).isEqualTo(Response.Code.OK);
        assertThat(cluster.runUntil(() -> held(3) == 0, 60_000)).isPositive();
        assertThat(held(6)).isPositive();
        assertThat(cluster.runUntil(() -> held(6) + held(9) == 0, 3_100_000)).isPositive();
    }

    @Test
    void aSmallerBucketSizeSplitsTheFile() {
        start(5, 64, 1);
        configure(AdminRequest.Configure.newBuilder().setBucketBytes(BUCKET / 4));
        settle();

        assertThat(cluster.layout.buckets()).isBetween(240, 256);
    }

    @Test
    void oneBucketBecomesTwoThousandWithinAMinute() {
        start(5, 1, 1);
        fill(2100);
        assertThat(cluster.runUntil(() -> cluster.layout.buckets() > 2000, 60_000))
                .isPositive();
        settle();
        assertEven(5);
    }

    @Test
    void anEmptyFileKeepsItsSizeAndAYoungOneSplitsEarly() {
        List<Member> members =
                IntStream.rangeClosed(1, 5).mapToObj(this::member).toList();
        cluster = new ModelCluster(ModelCluster.init(members, 1, 256 << 20, 0), Settings.DEFAULTS, 1);
        settle();
        assertThat(cluster.layout.buckets()).isEqualTo(1);
        cluster.file.bytes = 100 << 20;
        settle();
        assertThat(cluster.layout.buckets()).isEqualTo(32);
        assertEven(5);
    }

    @ParameterizedTest
    @CsvSource({"5, 20, 2100, 1, 1", "12, 96, 6000, 4, 3", "3, 60, 3000, 1, 3", "100, 101, 6000, 1, 1"})
    void newNodesTakeTheirShare(int before, int after, int buckets, int perMachine, int zoneCount) {
        nodesPerMachine = perMachine;
        zones = zoneCount;
        start(before, buckets, 1);
        growTo(after);
        settle();
        Evenness evenness = Evenness.of(cluster);
        // No more than twice the copies that the new nodes must receive: the balancer does not go round in circles.
        assertThat(cluster.file.snapshots).isLessThan(2L * 3 * buckets * (after - before) / after);
        assertEven(after);
        assertThat(evenness.emptiest()).isGreaterThan(0.85);
        assertThat(evenness.sharedMachines()).isZero();
        assertThat(evenness.sharedZones()).isEqualTo(zones == 1 ? cluster.layout.buckets() : 0);
        assertThat(cluster.layout.replicas(Groups.CONTROL)).hasSize(5);
        assertThat(cluster.layout.replicas(Groups.ORACLE)).hasSize(5);
    }

    @Test
    void aNodeWithAnOldViewHoldsUpSplitsAcrossAFailoverUntilItIsDown() {
        start(5, 8, 1);
        cluster.add(member(6).toBuilder().setRole(Member.Role.RELAY).build());
        settle();
        cluster.file.node(6).deaf = true;
        fill(100);
        cluster.run(10_000);
        cluster.failOver();
        cluster.run(10_000);
        assertThat(cluster.layout.buckets()).isEqualTo(16);
        cluster.setAlive(6, false);
        cluster.run(15_000);
        assertThat(cluster.layout.member(6).getState()).isEqualTo(Member.State.DOWN);
        assertThat(cluster.layout.buckets()).isGreaterThan(90);
    }

    @Test
    void repairWaitsForTheGracePeriodButNotForTheViewBarrier() {
        start(8, 200, 1);
        cluster.setAlive(2, false);
        cluster.run(20_000);
        cluster.setAlive(2, true);
        settle();
        assertThat(cluster.file.snapshots).isZero();
        assertThat(cluster.layout.member(2).getState()).isEqualTo(Member.State.UP);

        cluster.add(member(9).toBuilder().setRole(Member.Role.RELAY).build());
        cluster.file.node(9).deaf = true;
        cluster.setAlive(2, false);
        assertThat(cluster.runUntil(() -> held(2) == 0, 60_000)).isPositive();
        cluster.file.node(9).deaf = false;
        settle();
        assertEven(7);
        assertThat(cluster.layout.replicas(Groups.CONTROL)).hasSize(5);
    }

    @Test
    void aNewLeaderGoesOnWithARepairWithoutASecondGracePeriod() {
        start(8, 2000, 1);
        cluster.setAlive(7, false);
        assertThat(cluster.runUntil(() -> cluster.file.snapshots > 0, 60_000)).isPositive();
        cluster.failOver();
        assertThat(cluster.runUntil(() -> held(7) == 0, 20_000)).isPositive();
    }

    @Test
    void drainAndRemoveNeverGoBelowTheReplicaCount() {
        start(5, 64, 1);
        assertThat(remove(1).getDetail()).contains("drain it first");
        assertThat(drain(9).getDetail()).contains("no node 9");
        assertThat(drain(1).getCode()).isEqualTo(Response.Code.OK);
        assertThat(drain(2).getCode()).isEqualTo(Response.Code.OK);
        assertThat(drain(3).getDetail()).contains("add a node first");
        settle();
        assertThat(held(1) + held(2)).isZero();
        assertEven(3);
        assertThat(remove(1).getCode()).isEqualTo(Response.Code.OK);
        cluster.setAlive(5, false);
        cluster.run(5000);
        assertThat(cluster.layout.member(1).getState()).isEqualTo(Member.State.REMOVED);
        assertThat(remove(5).getDetail()).contains("add a node first");
    }

    @Test
    void aRemovedNodeMayComeBackUntilItsReplicasAreRebuilt() {
        start(5, 64, 1);
        cluster.setAlive(4, false);
        cluster.run(5000);
        cluster.nodes.forEach(node -> node.refusesSnapshots = true);
        assertThat(remove(4).getCode()).isEqualTo(Response.Code.OK);
        cluster.run(5000);
        cluster.failOver();
        cluster.run(5000);
        assertThat(cluster.layout.member(4).getState()).isEqualTo(Member.State.DOWN);

        cluster.setAlive(4, true);
        cluster.run(1000);
        assertThat(cluster.layout.member(4).getState()).isEqualTo(Member.State.DRAINING);
        cluster.nodes.forEach(node -> node.refusesSnapshots = false);
        settle();
        assertThat(held(4)).isZero();
        assertThat(cluster.layout.member(4).getState()).isEqualTo(Member.State.REMOVED);
    }

    @Test
    void movesAvoidFullDisksAndGetPastANodeThatTakesNothing() {
        start(5, 64, 1);
        growTo(8);
        cluster.file.node(6).diskFull = true;
        cluster.file.node(7).refusesSnapshots = true;
        drain(3);
        assertThat(cluster.runUntil(() -> held(3) == 0, 200_000)).isPositive();
        assertThat(cluster.file.buckets())
                .noneMatch(group -> group.entries.getLast().getTargetList().contains(6));
        assertThat(held(8)).isGreaterThan(25);
    }

    @Test
    void dedicatedNodesTakeOverTheSystemGroupsAndHoldNoBuckets() {
        start(5, 32, 1);
        for (int id = 6; id <= 8; id++) {
            cluster.add(member(id).toBuilder().setRole(Member.Role.CONTROL).build());
        }
        settle();
        assertThat(cluster.layout.replicas(Groups.CONTROL)).containsExactlyInAnyOrder(6, 7, 8);
        assertThat(cluster.layout.replicas(Groups.ORACLE)).containsExactlyInAnyOrder(6, 7, 8);
        assertThat(cluster.file.group(Groups.ORACLE).leader).isNotEqualTo(cluster.file.group(Groups.CONTROL).leader);
        assertThat(held(6)).isEqualTo(2);
    }

    @Test
    void aLockHoldsTheSafePointWhileItsBucketSplits() {
        start(5, 4, 1);
        cluster.file.group(1).locked = true;
        long lockedAt = cluster.now;
        fill(100);
        settle();
        assertThat(cluster.layout.safePoint()).isLessThanOrEqualTo(lockedAt);
        cluster.file.buckets().forEach(group -> group.locked = false);
        cluster.run(10_000);
        assertThat(cluster.layout.safePoint()).isGreaterThan(cluster.now - 6000);
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void healsAfterRandomFaults(int seed) {
        Random random = new Random(seed);
        nodesPerMachine = 1 + random.nextInt(2);
        start(6 + random.nextInt(4), 1 + random.nextInt(20), seed);
        cluster.noise = 0.1;
        for (int step = 1; step <= 60; step++) {
            fill(20 + 4.0 * step);
            ModelNode node =
                    cluster.nodes.get(random.nextInt(cluster.layout.members().size()));
            switch (random.nextInt(10)) {
                case 0, 1 -> cluster.failOver();
                case 2 -> growTo(cluster.nodes.size() + 1);
                case 3 -> cluster.setAlive(node.id(), false);
                case 4 -> cluster.setAlive(node.id(), true);
                case 5 -> node.deaf = random.nextInt(4) == 0;
                case 6 -> node.diskFull = !node.diskFull;
                case 7 -> node.refusesSnapshots = random.nextBoolean();
                case 8 -> cluster.nodes.forEach(any -> any.deaf = false);
                default -> drain(node.id());
            }
            cluster.run(random.nextInt(4) == 0 ? 20_000 : random.nextInt(2000));
        }
        for (ModelNode node : cluster.nodes) {
            cluster.setAlive(node.id(), true);
            node.deaf = false;
            node.diskFull = false;
            node.refusesSnapshots = false;
        }
        // A node on which a move got stuck is left out for a while.
        cluster.run(3 * Settings.DEFAULTS.get(Setting.MOVE_PATIENCE_MILLIS));
        settle();
        assertThat(cluster.layout.buckets()).isGreaterThan(240);
        assertThat(cluster.file.buckets())
                .hasSize(cluster.layout.buckets())
                .allMatch(group -> group.voters.size() == 3);
        assertThat(cluster.layout.safePoint()).isGreaterThan(cluster.now - 20_000);
        for (Member member : cluster.layout.members()) {
            assertThat(held(member.getId()) == 0).isEqualTo(member.getState() == Member.State.DRAINING);
        }
    }
}
