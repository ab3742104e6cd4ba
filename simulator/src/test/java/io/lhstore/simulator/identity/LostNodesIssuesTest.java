package io.lhstore.simulator.identity;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes that are down, come back with old disks, or are given up. */
class LostNodesIssuesTest extends Script {
    private static final String KEY = "k/";
    private static final String UNANSWERED = "starts that nobody answered";

    @Test
    void aBucketServesAfterARestartBeforeASilentReplicaIsBenched() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "value");
        List<Host> followers = followers(0);
        followers.getFirst().crash();
        seconds(5);
        assertThat(get(KEY)).isEqualTo("value");
        followers.getLast().crash();
        followers.getLast().start();
        seconds(60);
        CompletableFuture<String> read = read(someone, KEY);
        boolean served = world.runUntil(read::isDone, 20 * SECOND);
        followers.getFirst().start();

        assertThat(await(read)).isEqualTo("value");
        assertThat(served).as("a majority serves").isTrue();
    }

    /** The simulator's operator and that of chaos give this trust, so their runs don't show the wait. */
    @KnownIssue("they serve with no operator")
    void threeNodesServeAfterAPowerLossThatEmptiesOneDisk() {
        assertServesAfterAPowerLoss(3, 1);
    }

    @KnownIssue("they serve with no operator")
    void fiveReplicasServeAfterAPowerLossThatEmptiesTwoDisks() {
        assertServesAfterAPowerLoss(5, 2);
    }

    private void assertServesAfterAPowerLoss(int nodes, int emptied) {
        replicas = nodes;
        start(nodes, 1);
        put(KEY, "value");
        seconds(2);
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().subList(0, emptied).forEach(host -> host.replaceDisk(Disk.empty()));
        cluster.hosts().forEach(Host::start);
        seconds(60);
        CompletableFuture<String> read = read(someone, KEY);
        boolean served = world.runUntil(read::isDone, 20 * SECOND);
        Advice.trust(cluster, cluster.running());

        assertThat(await(read)).isEqualTo("value");
        assertThat(served).as("they serve with no operator").isTrue();
    }

    @Test
    void aBenchedBucketServesWithADiskFromBeforeItMovedThere() {
        assertThat(servesWithAnOldDiskOfItsNewestReplica(true))
                .as("the pair serves")
                .isTrue();
    }

    @Test
    void aBenchedBucketServesWithADiskFromAfterItMovedThere() {
        assertThat(servesWithAnOldDiskOfItsNewestReplica(false)).isTrue();
    }

    private boolean servesWithAnOldDiskOfItsNewestReplica(boolean fromBeforeTheMove) {
        controlNodes = 3;
        start(3, 1);
        Host dead = followers(0).getFirst();
        Host leaving = followers(0).getLast();
        Host newest = cluster.add(Member.Role.ANY);
        seconds(5);
        Disk before = newest.disk().copy();
        drain(leaving);
        eventually("it has moved", () -> cluster.layout.replicas(0).contains(id(newest)));
        seconds(5);
        Disk after = newest.disk().copy();
        dead.kill();
        seconds(5);
        put(KEY, "value");

        newest.crash();
        newest.replaceDisk(fromBeforeTheMove ? before : after);
        newest.start();
        trustBesideEmptied(host -> !host.equals(newest));
        seconds(55);
        CompletableFuture<String> read = read(someone, KEY);
        boolean served = world.runUntil(read::isDone, 20 * SECOND);
        dead.start();

        assertThat(await(read)).isEqualTo("value");
        return served;
    }

    @Test
    void aRebuiltBucketGetsASecondCopyIfOnlyOneNodeIsFree() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "value");
        giveUp(followers(0));
        cluster.add(Member.Role.ANY);
        seconds(120);
        List<Integer> holders = List.copyOf(cluster.layout.replicas(0));
        cluster.add(Member.Role.ANY);

        assertThat(holders).as("the bucket's replicas").hasSize(2);
    }

    @Test
    void theMoveToThatNodeIsGivenUpIfItDiesBeforeItHasTheCopy() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "value");
        giveUp(followers(0));
        Hold<PeerMessage> parts = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        Host joiner = cluster.add(Member.Role.ANY);
        until("the copy has begun", parts::hasCaught);
        joiner.destroy();
        parts.stopCatching();
        seconds(120);
        int targets = cluster.layout.placement(0).getTargetCount();
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);

        assertThat(targets).isZero();
    }

    @Test
    void aTimestampThatARecoveryMadeUnreadableCannotBeHeld() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "value");
        long before = timestamp();
        giveUp(followers(0));
        addTwoNodes();
        assertThat(send(getAt(KEY, before)).getCode()).isEqualTo(Response.Code.TOO_OLD);

        assertThatThrownBy(() -> send(holdOrder("h", before))).hasMessageContaining("too old to hold");
        assertThat(send(holdOrder("h", timestamp())).getHoldsList()).hasSize(1);
    }

    @Test
    void aNewNodeDoesNotWaitForEverOnAddressesThatWereGivenUp() {
        controlNodes = 3;
        start(3, 1);
        List<Host> lost = followers(0);
        List<String> join = lost.stream().map(host -> host.self().getAddress()).toList();
        giveUp(lost);
        addTwoNodes();
        Member self = lost.getFirst().self().toBuilder().setAddress("n99:7400").build();
        Host added = new Host(world, cluster.wires, self, () -> join, settings, Hardware.STEADY);
        added.start();
        seconds(600);

        assertThat(world.counts()).as("it has ended, and said why").containsKey(UNANSWERED);
    }

    @Test
    void aNewNodeWaitsForAnotherThatWaitsForInit() {
        start(3, 1);
        Member.Builder self = leader(0).self().toBuilder();
        List<String> join = List.of("n98:7400");
        List<Host> waiting = Stream.of("n98:7400", "n99:7400")
                .map(address -> self.setAddress(address).build())
                .map(member -> new Host(world, cluster.wires, member, () -> join, settings, Hardware.STEADY))
                .toList();
        waiting.forEach(Host::start);
        seconds(400);

        assertThat(world.counts()).doesNotContainKey(UNANSWERED);
        assertThat(waiting).allMatch(Host::isUp);
    }

    @Test
    void aRebuiltBucketsSecondCopyGoesElsewhereIfItsNodeIsLost() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "value");
        giveUp(followers(0));
        Hold<PeerMessage> copies = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        Host first = cluster.add(Member.Role.ANY);
        eventually("it is to move", () -> cluster.layout.placement(0).getTargetCount() == 2);
        first.destroy();
        copies.stopCatching();
        Host second = cluster.add(Member.Role.ANY);
        seconds(120);
        List<Integer> holders = List.copyOf(cluster.layout.replicas(0));
        cluster.add(Member.Role.ANY);

        assertThat(holders).hasSize(2).contains(id(second));
    }

    @Test
    void aBucketWithTwoCopiesServesAfterEitherRestarts() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "value");
        giveUp(followers(0));
        cluster.add(Member.Role.ANY);
        eventually("it has two copies", () -> cluster.layout.replicas(0).size() == 2);
        for (int node : List.copyOf(cluster.layout.replicas(0))) {
            cluster.host(node).crash();
            cluster.host(node).start();
            assertThat(get(KEY)).isEqualTo("value");
        }
        cluster.add(Member.Role.ANY);
    }

    private void giveUp(List<Host> lost) {
        List<Integer> ids = lost.stream().map(this::id).toList();
        lost.forEach(Host::destroy);
        new Rescuer(cluster).recover(ids);
    }

    private void addTwoNodes() {
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);
        awaitRest();
    }

    private static Request.Builder holdOrder(String name, long timestamp) {
        HoldOrder.Builder order =
                HoldOrder.newBuilder().setName(name).setTimestamp(timestamp).setMillis(600_000);
        return Request.newBuilder().setAdmin(AdminRequest.newBuilder().setHold(order));
    }
}
