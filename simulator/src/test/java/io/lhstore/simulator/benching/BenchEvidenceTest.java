package io.lhstore.simulator.benching;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.simulator.script.BenchScript;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What gets a node benched, and what must not. */
class BenchEvidenceTest extends BenchScript {
    @Test
    void aDrainingNodeIsBenchedOnlyOnceItIsDown() {
        controlNodes = 3;
        start(4, 1);
        put("k/", "kept");
        Hold<PeerMessage> copies = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        Host draining = followers(0).getFirst();
        drain(draining);
        List<Wires.Port> ends = List.of(leader(0).port(), draining.port());
        Wires.Cut cut = cluster.wires.cut(ends, ends, false);
        seconds(25);
        long benches = counter("benches");
        cut.repair();

        seconds(3);
        Runnable reconnect = isolate(draining.port());
        seconds(17);
        boolean benched = configuration(0).hasBench();
        reconnect.run();
        copies.stopCatching();
        assertThat(benches).isZero();
        assertThat(benched).isTrue();
    }

    /** The bucket is handed over just before the bench is due. */
    @Test
    void aNewLeaderDoesNotCountADeadNodesSilenceAnew() {
        start(3, 1);
        put("k/", "kept");
        Host leader = leader(0);
        Host dead = followers(0).getFirst();
        Host heir = followers(0).getLast();
        RaftMessage handOver = RaftMessage.newBuilder()
                .setKind(RaftMessage.Kind.TAKE_OVER)
                .setTerm(replica(leader, 0).orElseThrow().getTerm())
                .build();
        dead.kill();
        world.run((settings.get(Setting.DOWN_MILLIS) - 300) * MILLI);
        assertThat(configuration(0).hasBench()).isFalse();
        cluster.wires.tap((from, to, frame) -> from.equals(leader.port()) && to.equals(heir.port())
                ? frame.toBuilder().addRaft(handOver).build()
                : frame);
        until("it is handed over", () -> heir.inspect().getLeadsList().contains(0));
        world.run(900 * MILLI);

        restart(List.of(leader, heir));

        assertAMajorityServesWithout(dead);
    }

    @Test
    void aDeadNodeIsBenchedThoughTheControlGroupDiedWithIt() {
        start(4, 8);
        List<Integer> lost = List.copyOf(cluster.layout.replicas(Groups.CONTROL).subList(0, 2));
        int bucket = IntStream.range(0, 8)
                .filter(each -> cluster.layout.replicas(each).stream()
                                .filter(lost::contains)
                                .count()
                        == 1)
                .findFirst()
                .orElseThrow();
        List<Host> dead = lost.stream().map(cluster::host).toList();

        dead.forEach(Host::kill);
        seconds(20);

        boolean benched = configuration(bucket).hasBench();
        dead.forEach(Host::start);
        assertThat(benched).as("they bench it").isTrue();
    }

    /** A firewall may refuse connections just as a machine does whose process has ended. */
    @Test
    void aSiblingIsNoWitnessOfACutLink() {
        loopsEach = 2;
        start(3, 1);
        growTo(8);
        awaitRest();
        List<Host> one = leader(0).loops();
        List<Host> other = followers(0).getFirst().loops();
        List<Wires.Cut> cuts = List.of(
                cluster.wires.cut(ports(one), ports(other), false), cluster.wires.cut(ports(other), ports(one), false));
        for (int i = 0; i < 100; i++) {
            one.forEach(loop -> loop.reset(other.getFirst().self().getAddress()));
            world.run(100 * MILLI);
        }

        cuts.forEach(Wires.Cut::repair);
        assertThat(counter("benches")).isZero();
    }

    @Test
    void aNodeThatTrustsItsOwnDiskBenchesForTheOthers() {
        settings = settings.with(Setting.TRUST_DISK, 1);
        start(3, 1);
        cluster.host(3).kill();
        seconds(5);

        long benched = status().benched();
        cluster.host(3).start();
        assertThat(benched).isEqualTo(3);
    }

    @Test
    void anotherMayRestartBesideANodeThatReceivesNoLargeFrame() {
        controlNodes = 3;
        start(3, 1);
        Host restarting = followers(0).getLast();
        Wires.Tap narrow = narrowTo(followers(0).getFirst());
        cluster.wires.tap(narrow);
        put("a/", ".".repeat(5000));
        seconds(20);

        restart(List.of(restarting));
        seconds(10);

        boolean served = world.runUntil(write(client(), "served", "b/")::isDone, 5000 * MILLI);
        cluster.wires.untap(narrow);
        assertThat(served).isTrue();
        eventually("the benches have ended", () -> status().benched() == 0);
    }

    /** On TCP, the lost frame holds up the leader's heartbeats behind it. */
    @Test
    void aControlReplicaWithNoLeaderDoesNotVouchForItsOwnHearing() {
        start(3, 1);
        Host deaf = followers(Groups.CONTROL).getFirst();
        Wires.Tap narrow = narrowTo(deaf);
        cluster.wires.tap(narrow);
        Hold<RaftMessage> stalled = hold(RaftMessage.class, _ -> true).to(deaf.port());
        Hold<RaftMessage> saysSo = hold(RaftMessage.class, RaftMessage::getDeaf).from(deaf.port());
        seconds(30);

        cluster.wires.untap(narrow);
        stalled.stopCatching();
        saysSo.stopCatching();
        assertThat(saysSo.hasCaught()).isTrue();
    }

    /** If the other follower loses entries too, the leader needs the full one, and catches it up for that reason. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFullNodeThatRestartsIsProvenBeforeItIsNeeded(boolean onlyItLosesEntries) {
        controlNodes = 3;
        start(3, 1);
        put("k/", "kept");
        Host full = followers(0).getFirst();
        Host dead = followers(0).getLast();
        full.disk().log().setFull(true);
        seconds(2);
        for (int i = 0; i < 20; i++) {
            put("a/", ".".repeat(2000));
        }
        Hold<RaftMessage> early = hold(RaftMessage.class, sent -> sent.getGroup() == 0 && sent.getEntriesCount() > 0);
        restart(List.of(full));
        if (onlyItLosesEntries) {
            early.to(full.port());
        }
        seconds(1);
        early.stopCatching();
        seconds(20);
        assertThat(replica(full, 0).orElseThrow().getProven()).isTrue();

        dead.kill();
        seconds(5);

        boolean served = world.runUntil(read(client(), "k/")::isDone, 10_000 * MILLI);
        full.disk().log().setFull(false);
        dead.start();
        assertThat(served).isTrue();
    }

    @Test
    void nodesThatShareNoGroupAnyMoreDoNotCallEachOtherSilent() {
        controlNodes = 3;
        start(8, 16);
        seconds(10);
        Set<Integer> accused = new TreeSet<>();
        cluster.wires.tap((from, to, frame) -> {
            accused.addAll(frame.getSilentList());
            return frame;
        });

        for (int node = 8; node > 4; node--) {
            drain(cluster.host(node));
            seconds(15);
        }

        assertThat(accused).isEmpty();
    }

    private static List<Wires.Port> ports(List<Host> loops) {
        return loops.stream().map(Host::port).toList();
    }
}
