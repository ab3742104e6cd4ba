package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.client.admin.Status;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.observe.Feed;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Processes of several loops. */
class LoopsFaultsTest extends Script {
    private static final int BUCKETS = 16;

    @BeforeEach
    void threeLoopsEach() {
        loopsEach = 3;
        settings = settings.with(Setting.REPAIR_MILLIS, 1000);
    }

    @Test
    void aDeadProcessIsNotRebuiltBesideTheOtherReplicas() {
        start(3, BUCKETS);
        Host dead = cluster.processes().getLast();
        dead.kill();
        seconds(15);

        assertThat(counter("snapshots_installed")).isZero();
        writeEverywhere(someone);
        assertThat(status().nodes())
                .extracting(Status.Node::loops, Status.Node::replicas, Status.Node::up)
                .containsExactly(tuple(3, BUCKETS, true), tuple(3, BUCKETS, true), tuple(3, BUCKETS, false));
        dead.start();
    }

    @Test
    void aRecoveryNamesOnlyNodesAndTakesTheIdsOfLoopsToo() {
        start(3, BUCKETS);
        List<Integer> nodes = status().nodes().stream().map(Status.Node::id).toList();
        List<Integer> lost = nodes.subList(0, 2);
        cluster.processes().subList(0, 2).forEach(Host::destroy);
        seconds(5);
        Recovery recovery = new Rescuer(cluster).recovery;

        Recovery.Plan plan = recovery.plan(
                        IntStream.range(1, nodes.getLast()).boxed().toList())
                .orElseThrow();
        assertThat(plan.lost()).isEqualTo(lost);
        assertThat(plan.losses()).extracting(Loss::down, Loss::survivor).containsOnly(tuple(lost, nodes.getLast()));

        new Rescuer(cluster).recover();
        assertThat(recovery.last().orElseThrow().givenUp()).isEqualTo(lost);
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);
    }

    /** Nodes greet members that are draining, and so do the loops of one. */
    @Test
    void aSiblingsAnswerIsNotTakenForAnotherCluster() {
        start(4, 1);
        Host alone = cluster.processes().getLast();
        drain(alone);
        seconds(5);
        alone.crash();
        List<Port> inside = alone.loops().stream().map(Host::port).toList();
        List<Port> outside = cluster.wires.ports().stream()
                .filter(port -> !inside.contains(port))
                .toList();
        Wires.Cut cut = cluster.wires.cut(outside, inside, false);
        alone.start();
        seconds(10);

        assertThat(alone.isUp()).isTrue();
        cut.repair();
    }

    @Test
    void bucketsSpreadOverTheLoopsOfAsManyProcessesAsReplicas() {
        start(3, 1);
        growTo(BUCKETS);

        eventually(
                "every loop has four buckets",
                () -> cluster.hosts().stream()
                        .allMatch(host -> IntStream.range(0, BUCKETS)
                                        .filter(bucket -> cluster.layout
                                                .placement(bucket)
                                                .getReplicasList()
                                                .contains(id(host)))
                                        .count()
                                >= 4));
    }

    @Test
    void aProcessMayDieWhileAReplicaMovesBetweenItsLoops() {
        start(3, 1);
        List<Host> dead = new ArrayList<>();
        cluster.wires.tap((from, to, frame) -> {
            frame.getRaftList().stream()
                    .flatMap(message -> message.getEntriesList().stream())
                    .flatMap(entry -> entry.getConfiguration().getSharedVotesList().stream())
                    .findFirst()
                    .filter(_ -> dead.isEmpty())
                    .ifPresent(vote -> {
                        dead.add(cluster.host(vote.getVoters(0)));
                        world.after(1, dead.getFirst()::kill);
                    });
            return frame;
        });
        growTo(2);
        until("a process has died with two voters", () -> !dead.isEmpty());
        seconds(1);

        writeEverywhere(someone);
        dead.getFirst().start();
    }

    @Test
    void anOrderAboutOneLoopIsForItsProcess() {
        start(3, BUCKETS);
        writeEverywhere(someone);
        List<Host> leaving = cluster.processes().getFirst().loops();
        assertThatThrownBy(() -> drain(leaving.get(1))).hasMessageContaining("only 2 live storage nodes");

        cluster.add(Member.Role.ANY);
        awaitRest();
        drain(leaving.get(1));
        eventually(
                "all are empty",
                () -> leaving.stream().allMatch(loop -> loop.inspect().getReplicasCount() == 0));
        awaitRest();
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setRemove(id(leaving.get(2)))));
        until("the process ends", leaving.getFirst()::isDestroyed);
        seconds(1);

        assertThat(leaving).allMatch(loop -> cluster.member(loop).orElseThrow().getState() == Member.State.REMOVED);
        writeEverywhere(someone);
    }

    @Test
    void aClientThatKnowsNoLoopsNeedsNoForward() {
        start(3, BUCKETS);
        Client old = client().ignoringLoops();
        writeEverywhere(old);
        long before = counter("forwards_one") + counter("forwards_two");

        writeEverywhere(old);

        assertThat(old.engine.layout().members())
                .hasSize(9)
                .noneMatch(loop -> loop.getAddress().contains("/"));
        assertThat(counter("forwards_one") + counter("forwards_two")).isEqualTo(before);
        assertThat(old.engine.statistics().retries()).isZero();
    }

    @Test
    void aWorkerThatKnowsNoLoopsGetsTheWorkOfAllInTurn() {
        start(3, BUCKETS);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(
                                ObserverDefinition.newBuilder().setName("watch").setColumnPrefix(ByteString.EMPTY))));
        seconds(3);
        IntStream.range(0, 300).forEach(i -> put("row" + i + "/", "1"));
        Client old = client().ignoringLoops();
        List<ByteString> handled = new ArrayList<>();
        old.submit(() -> new Feed(old.engine, "watch", 1, 4, notice -> {
                    Writes writes = new Writes();
                    writes.delete(notice);
                    return old.engine.begin().commit(writes).thenRun(() -> handled.add(notice));
                })
                .start());

        until("a fifth is done", () -> handled.size() >= 60);
        assertThat(cluster.hosts())
                .allMatch(loop -> loop.inspect().getCountersOrThrow("observer_tickets") > 2, "has been served");
        until("all is done", () -> handled.size() >= 300);
        assertThat(handled).doesNotHaveDuplicates();
    }

    @Test
    void anEmptiedFirstLoopLearnsItsClusterFromTheOthers() {
        start(3, BUCKETS);
        Host emptied = cluster.processes().getFirst();
        Runnable reconnect = isolate(emptied.port());
        emptied.crash();
        emptied.replaceDisk(Disk.empty());
        emptied.start();

        eventually("it has its id", () -> emptied.inspect().getMember().getId() == 1);
        reconnect.run();
    }

    @Test
    void aStuckLoopIsGoneRoundAndNamed() {
        start(3, BUCKETS);
        Host stuck = cluster.processes().get(1).loops().get(2);
        Runnable resume = stuck.pause();
        world.run(100 * MILLI);

        writeEverywhere(someone);
        writeEverywhere(client().ignoringLoops());
        seconds(4);

        Status status = Status.of(
                cluster.layout,
                cluster.hosts().stream()
                        .filter(host -> !host.equals(stuck))
                        .map(Host::inspect)
                        .toList());
        assertThat(status.problems())
                .anyMatch(problem -> problem.contains("(n2:7400) has a loop that does not answer"));
        resume.run();
    }

    private Status status() {
        return Status.of(
                cluster.layout, cluster.running().stream().map(Host::inspect).toList());
    }

    private void writeEverywhere(Client client) {
        IntStream.range(0, BUCKETS).forEach(bucket -> await(write(client, "v", keyIn(bucket, BUCKETS, "k"))));
    }
}
