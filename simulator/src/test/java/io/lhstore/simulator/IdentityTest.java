package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.core.node.MisconfiguredException;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.FeatureLevel;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.Start;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No address, invitation or second {@code init} makes a node act as another. Nodes are named by number. */
class IdentityTest {
    private final World world = new World(1, null);
    private final Wires wires = new Wires(world);
    private final Probe probe = new Probe(wires);
    private final Map<Integer, Host> hosts = new TreeMap<>();
    private final Map<Integer, List<String>> joins = new TreeMap<>();
    private final Map<Long, Code> inits = new TreeMap<>();

    @Test
    void aFolderIsRefusedAtAnotherNodesAddress() {
        found(7, 1, 2, 3);
        hosts.values().forEach(Host::crash);
        Disk own = hosts.get(2).disk();
        hosts.get(2).replaceDisk(hosts.get(1).disk());
        assertThatThrownBy(hosts.get(2)::start)
                .isInstanceOf(MisconfiguredException.class)
                .hasMessageContaining("of node 1 at n1:1");
        hosts.get(2).replaceDisk(own);
        hosts.values().forEach(Host::start);
        assertThat(clusters()).containsExactly(7L, 7L, 7L);
    }

    @Test
    void soIsOneThatWasGivenItsOwnerByAnUpgrade() {
        found(7, 1, 2, 3, 4, 5, 6);
        hosts.values().forEach(IdentityTest::forgetOwner);
        hosts.values().forEach(Host::start);
        world.run(2 * SECOND);
        assertEachFolderIsRefusedElsewhere();
    }

    @Test
    void andOneWithNoOwnerWhereEveryNodeHoldsEveryGroup() {
        found(7, 1, 2, 3);
        hosts.values().forEach(IdentityTest::forgetOwner);
        assertEachFolderIsRefusedElsewhere();
    }

    @Test
    void aNewMachineAtADeadMembersAddressJoinsOnlyWhereItsJoinLeads() {
        found(7, 1, 2, 3, 4);
        startEmpty(4, 4, 5);
        startEmpty(5, 4, 5);
        world.run(30 * SECOND);
        assertThat(clusters()).containsExactly(7L, 7L, 7L, 0L, 0L);
        init(8, 4, 5);
        world.run(30 * SECOND);
        assertThat(clusters()).containsExactly(7L, 7L, 7L, 8L, 8L);

        startEmpty(3, 1);
        world.run(2 * SECOND);
        assertThat(hosts.get(3).inspect().getMember().getId()).isEqualTo(3);
    }

    @Test
    void aJoinThatLeadsToTwoClustersIsRefused() {
        found(7, 1);
        found(8, 2);
        startEmpty(3, 1, 2);
        assertThatThrownBy(() -> world.run(SECOND))
                .isInstanceOf(MisconfiguredException.class)
                .hasMessageContaining("different clusters");
    }

    @Test
    void initsAtOnceMakeOneCluster() {
        IntStream.rangeClosed(1, 3).forEach(node -> startEmpty(node));
        init(9, 1, 2, 3);
        init(7, 2, 3, 1);
        init(8, 3, 1, 2);
        world.run(10 * SECOND);
        assertThat(inits).isEqualTo(Map.of(7L, Code.OK, 8L, Code.INVALID, 9L, Code.INVALID));
        assertThat(clusters()).containsExactly(7L, 7L, 7L);
    }

    @Test
    void ofTwoInitsThatShareANodeOneLeavesNoTrace() {
        IntStream.rangeClosed(1, 5).forEach(node -> startEmpty(node));
        init(8, 1, 2, 3);
        init(7, 5, 4, 3);
        world.run(10 * SECOND);
        assertThat(clusters()).isIn(List.of(8L, 8L, 8L, 0L, 0L), List.of(0L, 0L, 7L, 7L, 7L));
        assertThat(inits.values()).containsExactlyInAnyOrder(Code.OK, Code.INVALID);
    }

    @Test
    void initIsRefusedOnEmptiedNodesOfACluster() {
        found(7, 1, 2, 3);
        hosts.get(2).crash();
        hosts.get(3).crash();
        startEmpty(4, 1);
        world.run(SECOND);
        init(8, 4);
        world.run(SECOND);
        assertThat(inits).containsEntry(8L, Code.INVALID);
    }

    @Test
    void aNodeThatStopsAfterItsPledgeIsCalledInLater() {
        IntStream.rangeClosed(1, 3).forEach(node -> startEmpty(node));
        wires.tap((from, to, frame) -> {
            if (from.equals(hosts.get(3).port()) && frame.getPeerList().stream().anyMatch(peer -> peer.hasPledge())) {
                world.after(1, hosts.get(3)::crash);
            }
            return frame;
        });
        init(7, 1, 2, 3);
        world.run(20 * SECOND);
        hosts.get(3).start();
        world.run(20 * SECOND);
        assertThat(clusters()).containsExactly(7L, 7L, 7L);
    }

    @Test
    void anOrderToTrustIsOnlyForTheProcessThatItNames() {
        found(7, 1, 2, 3);
        Start meant = Start.newBuilder()
                .setNode(2)
                .setNumber(hosts.get(2).inspect().getStart())
                .build();
        assertThat(trust(2, meant)).containsExactly(Code.OK);
        assertThat(trust(3, meant)).containsExactly(Code.INVALID);
        hosts.get(2).crash();
        hosts.get(2).start();
        assertThat(trust(2, meant)).containsExactly(Code.INVALID);
    }

    private List<Code> trust(int node, Start addressee) {
        List<Code> answers = new ArrayList<>();
        probe.ask(
                hosts.get(node),
                Request.newBuilder()
                        .setAdmin(AdminRequest.newBuilder().setTrust(true).setAddressee(addressee)),
                answer -> answers.add(answer.getCode()));
        world.run(SECOND);
        return answers;
    }

    /** Leaves the folder as release 0.1.0 wrote it. */
    private static void forgetOwner(Host host) {
        host.crash();
        Disk old = Disk.empty();
        host.disk()
                .log()
                .replay(
                        0,
                        batch -> old.log()
                                .append(batch.toBuilder()
                                        .clearRecords()
                                        .addAllRecords(batch.getRecordsList().stream()
                                                .filter(record -> !record.hasOwner())
                                                .toList())
                                        .build()));
        host.replaceDisk(old);
    }

    private void assertEachFolderIsRefusedElsewhere() {
        hosts.values().forEach(Host::crash);
        hosts.forEach((owner, source) -> hosts.values().stream()
                .filter(host -> host != source)
                .forEach(host -> {
                    Disk own = host.disk();
                    host.replaceDisk(source.disk());
                    assertThatThrownBy(host::start)
                            .isInstanceOf(MisconfiguredException.class)
                            .hasMessageContaining("of node " + owner + " at " + address(owner));
                    host.replaceDisk(own);
                }));
        hosts.values().forEach(Host::start);
        assertThat(clusters()).containsOnly(7L);
    }

    private void found(long cluster, int... nodes) {
        IntStream.of(nodes).forEach(node -> startEmpty(node, nodes));
        init(cluster, nodes);
        world.run(3 * SECOND);
        assertThat(inits).containsEntry(cluster, Code.OK);
    }

    private void startEmpty(int node, int... join) {
        joins.put(node, IntStream.of(join).mapToObj(IdentityTest::address).toList());
        Host host = hosts.computeIfAbsent(
                node,
                _ -> new Host(
                        world,
                        wires,
                        Member.newBuilder()
                                .setAddress(address(node))
                                .setFeatureLevel(FeatureLevel.SUPPORTED)
                                .build(),
                        () -> joins.get(node),
                        Settings.DEFAULTS,
                        Hardware.STEADY));
        Script.restartEmpty(host);
    }

    /** Asks the first of the nodes until it has decided. */
    private void init(long cluster, int... nodes) {
        AdminRequest.Init.Builder init = AdminRequest.Init.newBuilder()
                .setParameters(Parameters.newBuilder()
                        .setCluster(cluster)
                        .setReplicas(Math.min(3, nodes.length))
                        .setInitialBuckets(4)
                        .setBucketBytes(1 << 20));
        IntStream.of(nodes)
                .forEach(node ->
                        init.addMembers(hosts.get(node).self().toBuilder().setId(init.getMembersCount() + 1)));
        probe.ask(
                hosts.get(nodes[0]),
                Request.newBuilder().setAdmin(AdminRequest.newBuilder().setInit(init)),
                answer -> {
                    if (answer.getCode() == Code.RETRY) {
                        world.after(50 * MILLI, () -> init(cluster, nodes));
                    } else {
                        inits.put(cluster, answer.getCode());
                    }
                });
    }

    private List<Long> clusters() {
        return hosts.values().stream().map(host -> host.inspect().getCluster()).toList();
    }

    private static String address(int node) {
        return "n" + node + ":1";
    }
}
