package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leaders and buckets move for every reason but a fault, under requests from clients that know nothing of the file. */
class PlannedChangesTest extends Script {
    private static final int BUCKETS = 256;

    private boolean stopped;

    @Test
    void noRequestNeedsAThirdForwardWhileNodesAreSetAsideAndBucketsMove() {
        settings = settings.with(Setting.PROBATION_MILLIS, 2000);
        start(20, BUCKETS);
        seconds(10);
        cluster.wires.setWeather(new Weather(0, 0, new Latency(4 * MILLI, 0.1, 30 * MILLI)));
        askAnyOf(cluster::hosts, world.newDice(), timestamp());

        List<Runnable> cures = new ArrayList<>();
        for (Host host : cluster.hosts().subList(6, 8)) {
            cures.add(new Limps(cluster).slander(host));
            eventually(
                    "it is set aside",
                    () -> cluster.member(host).orElseThrow().getImpairment() != Impairment.UNIMPAIRED);
            eventually("it leads nothing", () -> host.inspect().getLeaderCount() == 0);
            IntStream.range(0, 3).forEach(i -> cluster.add(Role.ANY));
            seconds(2);
        }
        cures.forEach(Runnable::run);
        seconds(5);
        stopped = true;

        assertThat(counter("forwards_two")).isPositive();
        assertThat(counter("forwards_refused_third")).isZero();
    }

    /** As a cold machine did in a bulk load: it loses elections, and is set aside just as it gets its buckets back. */
    @Test
    void noHandOverOvertakesARequestThatIsFollowingAHandBack() {
        controlNodes = 3;
        start(3, 24);
        seconds(15);
        Host cold = cluster.hosts().getLast();
        List<Wires.Port> peers =
                cluster.hosts().subList(3, 5).stream().map(Host::port).toList();
        askAnyOf(() -> List.of(cold), world.newDice(), timestamp());
        Wires.Cut unheard = cluster.wires.cut(List.of(cold.port()), peers, false);
        seconds(1);
        Runnable cure = new Limps(cluster).slander(cold);
        world.run(1300 * MILLI);
        unheard.repair();
        Wires.Tap slowForwards = (from, to, frame) -> {
            if (frame.getRequestsList().stream().noneMatch(sent -> sent.hasGet() && sent.getForwards() > 0)) {
                return frame;
            }
            Frame late =
                    frame.toBuilder().clearRaft().clearPeer().clearResponses().build();
            world.after(100 * MILLI, () -> cluster.wires.inject(from, to, late));
            return frame.toBuilder().clearRequests().build();
        };
        cluster.wires.tap(slowForwards);
        seconds(4);
        stopped = true;
        cure.run();
        cluster.wires.untap(slowForwards);

        assertThat(counter("forwards_refused_third")).isZero();
        assertThat(counter("forwards_two")).as("requests that came back").isPositive();
        assertThat(cold.inspect().getLeaderCount()).isZero();
    }

    @Test
    void aNodeThatIsDownIsNotRemovedWhileADrainCountsOnIt() {
        replicas = 1;
        start(3, 1);
        Host spare = cluster.add(Role.ANY);
        awaitRest();
        Host drained = cluster.hosts().get(2);
        seconds(10);
        Runnable cure = new Limps(cluster).slander(spare);
        seconds(3);
        drain(drained);
        spare.crash();
        seconds(8);
        cure.run();

        assertThatThrownBy(() -> send(
                        Request.newBuilder().setAdmin(AdminRequest.newBuilder().setRemove(id(spare)))))
                .hasMessageContaining("add a node first");
        spare.start();
        eventually("the drain ends", () -> drained.inspect().getReplicasCount() == 0);
    }

    /** It asks their new starts whether they are old copies, and they answer no node that was removed. */
    @Test
    void aRemovedNodeStopsThoughAllOthersHaveRestartedSinceItHeardThem() {
        start(4, 1);
        Host removed = cluster.hosts().getLast();
        int id = id(removed);
        removed.crash();
        seconds(10);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setRemove(id)));
        awaitRest();
        for (Host other : cluster.running()) {
            for (int restarts = 0; restarts < 2; restarts++) {
                other.crash();
                other.start();
                awaitRest();
            }
        }
        seconds(15);

        removed.start();
        seconds(5);

        assertThat(removed.isDestroyed()).as("it has stopped for good").isTrue();
    }

    @Test
    void theNoticeForARemovedNodeDoesNotSpoilTheTableOfItsSuccessor() {
        start(4, 1);
        Host reused = cluster.hosts().getLast();
        Host other = leader(Groups.CONTROL);
        List<Frame> late = new ArrayList<>();
        Wires.Tap recorder = (from, to, frame) -> {
            if (from.equals(reused.port()) && to.equals(other.port())) {
                late.add(frame);
            }
            return frame;
        };
        cluster.wires.tap(recorder);
        seconds(1);
        cluster.wires.untap(recorder);
        int removed = id(reused);
        reused.crash();
        seconds(10);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setRemove(removed)));
        seconds(3);
        restartEmpty(reused);
        eventually("it has joined anew", () -> reused.inspect().getMember().getId() > removed);
        awaitRest();

        Runnable mend = cluster.wires.cut(ports(), List.of(reused.port()), false)::repair;
        Host missed = cluster.add(Role.ANY);
        until("the table has another node", () -> cluster.member(missed).isPresent());
        mend.run();
        cluster.wires.inject(reused.port(), other.port(), late.getLast());
        seconds(5);

        Request.Builder fetch = Request.newBuilder().setFetchTable(Request.FetchTable.getDefaultInstance());
        assertThat(await(ask(reused, fetch)).getTable().getMembersList())
                .extracting(Member::getId)
                .contains(id(missed));
    }

    private List<Wires.Port> ports() {
        return cluster.hosts().stream().map(Host::port).toList();
    }

    private void askAnyOf(Supplier<List<Host>> hosts, Dice dice, long timestamp) {
        if (!stopped) {
            cluster.probe.ask(dice.pick(hosts.get()), getAt("k" + dice.nextInt(1000) + "/", timestamp), _ -> {});
            world.after(MILLI / 4, () -> askAnyOf(hosts, dice, timestamp));
        }
    }
}
