package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Probe;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More is lost during a recovery, or soon after it. */
class RepeatedRecoveryFaultsTest extends Script {
    private Rescuer rescuer;

    @BeforeEach
    void startWithTheOracleApart() {
        controlNodes = 3;
        start(7, 1);
        rescuer = new Rescuer(cluster);
    }

    @ParameterizedTest(name = "the later one is of group {0}")
    @ValueSource(ints = {0, Groups.CONTROL})
    void aLaterRecoveryKeepsTheReportThatNobodyHasRead(int group) {
        long stranded = strand();
        Recovery.Plan first = plan(loseMajority(0));
        rescuer.begin(first);
        awaitStage(Stage.DONE);
        awaitRest();
        rescuer.recover(loseMajority(group));

        Recovery.Plan kept = rescuer.recovery.await(first, _ -> {});
        assertThat(kept.id()).isEqualTo(first.id());
        assertThat(kept.losses()).extracting(Loss::group).containsExactly(0);
        assertThat(kept.casualties()).extracting(Casualty::start).containsExactly(stranded);
    }

    @Test
    void aPlanTakesOverTheVerdictsThatCameAfterItWasMade() {
        long stranded = strand();
        List<Integer> lost = loseMajority(0);
        Hold<Request> searches = holdReportsOf(Stage.SEARCHING);
        holdReportsOf(Stage.SETTLING);
        Recovery.Plan first = plan(lost);
        rescuer.begin(first);
        awaitStage(Stage.SEARCHING);
        Host more = cluster.running().stream()
                .filter(host -> host.self().getRole() == Member.Role.ANY
                        && replica(host, 0).isEmpty())
                .findFirst()
                .orElseThrow();
        more.destroy();
        Recovery.Plan second = plan(List.of(lost.getFirst(), lost.getLast(), id(more)));
        searches.stopCatching();
        awaitStage(Stage.SETTLING);
        eventually("its lock is rolled back", () -> locks() == 0);

        rescuer.begin(second);
        rescuer.await(second);
        assertThat(rescuer.casualties).extracting(Casualty::start).containsExactly(stranded);
    }

    @Test
    void aLoneReplicaOnADrainingNodeGetsOthersThoughTheFirstOnesAreLost() {
        Hold<PeerMessage> copies = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        Host survivor = followers(0).getFirst();
        drain(survivor);
        rescuer.recover(loseMajority(0));
        eventually("it is to move", () -> {
            List<Integer> target = cluster.layout.placement(0).getTargetList();
            return target.size() == 3 && target.stream().map(cluster::host).allMatch(Host::isUp);
        });
        Host left = cluster.host(cluster.layout.placement(0).getTarget(0));
        cluster.running().stream()
                .filter(host -> host.self().getRole() == Member.Role.ANY
                        && !List.of(survivor, left).contains(host))
                .forEach(Host::destroy);
        copies.stopCatching();
        seconds(100);

        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);
        eventually("it has three replicas", () -> cluster.layout.replicas(0).size() == 3);
    }

    /** Leaves a primary's lock on every replica. */
    private long strand() {
        long start = timestamp();
        send(prewrite("k/", start, "k/", "v"));
        return start;
    }

    private List<Integer> loseMajority(int group) {
        List<Host> doomed = List.of(leader(group), followers(group).getLast());
        doomed.forEach(Host::destroy);
        return doomed.stream().map(this::id).toList();
    }

    private Hold<Request> holdReportsOf(Stage stage) {
        return hold(
                Request.class,
                request -> request.getAdmin().getRecoveryReport().getStep() == stage.getNumber()
                        && cluster.layout.recovery().getLineage().getGenerationsCount() == 1
                        && request.getAdmin().getRecoveryReport().getId()
                                == RecoveryPlans.id(cluster.layout.recovery()));
    }

    private Recovery.Plan plan(List<Integer> lost) {
        return rescuer.recovery.plan(lost).orElseThrow();
    }

    @Test
    void oneOfWhichNoSurvivorHasHeardGivesWayToTheNext() {
        put("k/", "old");
        List<Integer> lost = new ArrayList<>(loseMajority(Groups.CONTROL));
        Host host = cluster.running().getFirst();
        lost.add(id(host));
        Recovery.Plan first = plan(lost.subList(0, 2));
        List<Host> others =
                cluster.running().stream().filter(other -> !other.equals(host)).toList();
        Client misled = client(impatient(3000));
        List<Port> told = new ArrayList<>(List.of(host.port(), misled.port));
        cluster.wires.ports().stream().filter(rescuer::isAt).forEach(told::add);
        Wires.Cut apart =
                cluster.wires.cut(told, others.stream().map(Host::port).toList(), false);
        // Unlike a client, the probe believes a table of any generation.
        hold(Response.class, Response::hasTable).from(host.port()).to(portOfProbe());
        rescuer.begin(first);
        seconds(2);
        assertThat(Generations.of(host.inspect().getTableVersion())).isOne();
        Request table = Request.newBuilder()
                .setFetchTable(Request.FetchTable.getDefaultInstance())
                .build();
        await(on(misled, () -> misled.engine.call(host.self().getAddress(), table, 1000)));
        host.crash();

        new Rescuer(cluster).recover(lost);
        put("k/", "new");
        apart.repair();
        host.start();
        seconds(10);

        assertThat(others).allSatisfy(other -> {
            NodeInfo info = other.inspect();
            assertThat(Generations.of(info.getTableVersion())).isOne();
            assertThat(Lineages.includes(info.getLineage(), first.id())).isFalse();
        });
        assertThat(host.isUp()).as("the first one's host runs").isFalse();
        assertThatThrownBy(() -> await(read(misled, "k/"))).isInstanceOf(UnavailableException.class);
        assertThat(get("k/")).isEqualTo("new");
    }

    private Port portOfProbe() {
        return cluster.wires.ports().stream()
                .filter(port -> port.endpoint() instanceof Probe)
                .findFirst()
                .orElseThrow();
    }

    private void awaitStage(Stage stage) {
        eventually("it reaches " + stage, () -> cluster.layout.recovery().getStage() == stage);
    }
}
