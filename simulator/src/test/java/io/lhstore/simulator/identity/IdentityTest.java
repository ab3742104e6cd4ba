package io.lhstore.simulator.identity;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.core.node.MisconfiguredException;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.Start;
import io.lhstore.simulator.cluster.Probe;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No address, invitation or second {@code init} makes a node act as another. Nodes are named by number. */
class IdentityTest {
    private final World world = new World(1, null);
    private final Wires wires = new Wires(world);
    private final Probe probe = new Probe(wires);
    private final Map<Integer, Host> hosts = new TreeMap<>();
    private final Map<Integer, List<String>> joins = new TreeMap<>();
    private final Map<Long, Code> inits = new TreeMap<>();
    private final Set<Long> interrupted = new HashSet<>();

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
        init(9, 4, 5);
        world.run(SECOND);
        assertThat(inits).containsEntry(9L, Code.INVALID);

        IntStream.rangeClosed(1, 3).forEach(node -> hosts.get(node).crash());
        world.run(10 * SECOND);
        init(8, 4, 5);
        world.run(3 * SECOND);
        IntStream.rangeClosed(1, 3).forEach(node -> hosts.get(node).start());
        world.run(30 * SECOND);
        assertThat(clusters()).containsExactly(7L, 7L, 7L, 8L, 8L);

        startEmpty(3, 1);
        world.run(2 * SECOND);
        assertThat(hosts.get(3).inspect().getMember().getId()).isEqualTo(3);
    }

    /** The sender would take the answer for a sign that its own folder is in the wrong cluster. */
    @Test
    void aGreetingForAGivenUpAddressDrawsNoAnswerFromAStranger() {
        found(7, 1);
        wires.tap((_, _, frame) -> {
            var marked = frame.toBuilder();
            marked.getPeerBuilderList().stream()
                    .filter(peer -> peer.hasJoin())
                    .forEach(peer -> peer.getJoinBuilder().setState(Member.State.REMOVED));
            return marked.build();
        });
        startEmpty(2, 1);
        world.run(5 * SECOND);
        assertThat(clusters()).containsExactly(7L, 0L);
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

    @ParameterizedTest(name = "{0} s after their start")
    @ValueSource(ints = {0, 60})
    void andOnThoseWhoseJoinNamesOnlyEachOther(int seconds) {
        found(7, 1, 2, 3, 4, 5);
        IntStream.rangeClosed(1, 3).forEach(node -> startEmpty(node, 1, 2, 3));
        world.run(seconds * SECOND);
        init(8, 1, 2, 3);
        world.run(5 * SECOND);
        assertThat(inits).containsEntry(8L, Code.INVALID);
        assertThat(clusters()).containsExactly(0L, 0L, 0L, 7L, 7L);
        assertThat(hosts.get(1).inspect().getCondition().getAgainstInit()).contains("--join");
    }

    @ParameterizedTest(name = "the others restart: {0}")
    @ValueSource(booleans = {false, true})
    void aFounderThatIsCutOffKeepsItsMembers(boolean restart) {
        IntStream.rangeClosed(1, 5).forEach(node -> startEmpty(node));
        init(8, 1, 2, 3, 4, 5);
        assertThat(world.runUntil(() -> hosts.get(1).inspect().getCluster() == 8, 5 * SECOND))
                .isTrue();
        Wires.Cut cut = wires.cut(ports(1, 2), ports(3, 4, 5), false);
        if (restart) {
            IntStream.rangeClosed(3, 5).forEach(node -> hosts.get(node).crash());
            IntStream.rangeClosed(3, 5).forEach(node -> hosts.get(node).start());
        }
        world.run(20 * SECOND);
        init(7, 3, 4, 5);
        world.run(10 * SECOND);
        cut.repair();
        world.run(10 * SECOND);
        assertThat(inits).isEqualTo(Map.of(8L, Code.OK, 7L, Code.INVALID));
        assertThat(clusters()).containsOnly(8L);
    }

    @ParameterizedTest(name = "the founder restarts: {0}")
    @ValueSource(booleans = {false, true})
    void anInitThatEndsJustBeforeTheFoundingFreesItsNodes(boolean restart) {
        IntStream.rangeClosed(1, 3).forEach(node -> startEmpty(node));
        wires.tap((from, to, frame) -> {
            if (frame.getPeerList().stream()
                    .anyMatch(peer -> peer.getPledgeRequest().getBinding())) {
                interrupted.add(7L);
            }
            return frame;
        });
        init(7, 1, 2, 3);
        assertThat(world.runUntil(() -> !interrupted.isEmpty(), 5 * SECOND)).isTrue();
        world.run(20 * MILLI);
        if (restart) {
            hosts.get(1).crash();
            hosts.get(1).start();
        }
        world.run(5 * SECOND);
        init(8, 2, 3);
        world.run(5 * SECOND);
        assertThat(clusters()).containsExactly(0L, 8L, 8L);
    }

    @Test
    void aFounderThatIsCutOffBeforeItsMembersAreBoundFoundsNothing() {
        IntStream.rangeClosed(1, 5).forEach(node -> startEmpty(node));
        List<Wires.Cut> cuts = new ArrayList<>();
        wires.tap((from, to, frame) -> {
            if (cuts.isEmpty()
                    && frame.getPeerList().stream()
                            .anyMatch(peer -> peer.getPledgeRequest().getBinding())) {
                cuts.add(wires.cut(ports(1, 2), ports(3, 4, 5), false));
            }
            return frame;
        });
        init(8, 1, 2, 3, 4, 5);
        world.run(20 * SECOND);
        init(7, 3, 4, 5);
        world.run(10 * SECOND);
        cuts.getFirst().repair();
        world.run(10 * SECOND);
        assertThat(inits).isEqualTo(Map.of(8L, Code.INVALID, 7L, Code.OK));
        assertThat(clusters()).containsExactly(0L, 0L, 7L, 7L, 7L);
    }

    @Test
    void initsAtOnceAtOneNodeMakeOneCluster() {
        IntStream.rangeClosed(1, 3).forEach(node -> startEmpty(node));
        LongStream.of(9, 7, 8).forEach(cluster -> init(cluster, 1, 2, 3));
        world.run(10 * SECOND);
        assertThat(inits.values()).containsExactlyInAnyOrder(Code.OK, Code.INVALID, Code.INVALID);
        assertThat(Set.copyOf(clusters())).hasSize(1).doesNotContain(0L);
    }

    @Test
    void aNodeThatStopsAfterItsPledgeIsCalledInLater() {
        IntStream.rangeClosed(1, 3).forEach(node -> startEmpty(node));
        Set<Integer> stopped = new HashSet<>();
        wires.tap((from, to, frame) -> {
            if (from.equals(hosts.get(3).port())
                    && frame.getPeerList().stream()
                            .anyMatch(peer -> peer.getPledge().getBinding())
                    && stopped.add(3)) {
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
    void aNodeThatStopsAfterItsFirstAnswerToInitIsInTheClusterOnceInitIsRepeated() {
        IntStream.rangeClosed(1, 3).forEach(node -> startEmpty(node));
        Set<Integer> stopped = new HashSet<>();
        wires.tap((from, to, frame) -> {
            if (from.equals(hosts.get(3).port())
                    && frame.getPeerList().stream().anyMatch(peer -> peer.hasPledge())
                    && stopped.add(3)) {
                world.after(1, hosts.get(3)::crash);
            }
            return frame;
        });
        init(7, 1, 2, 3);
        world.run(20 * SECOND);
        hosts.get(3).start();
        init(7, 1, 2, 3);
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

    private List<Wires.Port> ports(int... nodes) {
        return IntStream.of(nodes).mapToObj(node -> hosts.get(node).port()).toList();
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
        if (interrupted.contains(cluster)) {
            return;
        }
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
