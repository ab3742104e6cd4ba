package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes' questions and reports go through relays, here with a hub, three more relays, and eight nodes below those. */
@NullMarked
class RelayFaultsTest extends Script {
    private static final int BUCKETS = 24;
    private static final Request.Builder TIMESTAMP =
            Request.newBuilder().setTimestamps(Request.Timestamps.getDefaultInstance());

    enum Trouble {
        DEAD,
        PAUSED,
        LATE,
        CUT_FROM_THE_LEADERS,
        LOSES_WHAT_IT_PASSES_ON
    }

    private void startRelayed() {
        settings = settings.with(Setting.NODES_PER_RELAY, 4);
        controlNodes = 3;
        start(12, BUCKETS);
        seconds(2);
    }

    private Host hub() {
        return cluster.hosts().get(controlNodes);
    }

    @Test
    void onlyTheHubTalksToTheLeadersAndOnlyOneLoopOfAProcessToARelay() {
        loopsEach = 2;
        startRelayed();
        Host oracle = leader(Groups.ORACLE);
        Host control = leader(Groups.CONTROL);
        Set<Host> toLeaders = senders(host -> host.equals(oracle) || host.equals(control));
        Set<Host> toAny = senders(_ -> true);
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            get(keyIn(bucket, BUCKETS, "k"));
        }
        seconds(6);

        assertThat(toLeaders).containsExactly(hub());
        assertThat(toAny).hasSize(12).allMatch(Host::isFirstLoop);
    }

    /** The storage nodes that send such another process a report or a question for the oracle from now on. */
    private Set<Host> senders(Predicate<Host> isReceiver) {
        Set<Host> senders = new HashSet<>();
        cluster.wires.tap((from, to, frame) -> {
            if (from.endpoint() instanceof Host sender
                    && to.endpoint() instanceof Host receiver
                    && sender.self().getRole() == Member.Role.ANY
                    && !sender.loops().contains(receiver)
                    && isReceiver.test(receiver)
                    && goesUp(frame)) {
                senders.add(sender);
            }
            return frame;
        });
        return senders;
    }

    private static boolean goesUp(Frame frame) {
        return frame.getRequestsList().stream().anyMatch(Request::hasTimestamps)
                || frame.getPeerList().stream()
                        .anyMatch(message ->
                                (message.hasReport() && !message.getReport().getWantsPadding())
                                        || message.getReports().getReportsCount() > 0);
    }

    @ParameterizedTest
    @EnumSource
    void aRelayInTroubleCostsItsNodesNothing(Trouble trouble) {
        retentionMillis = 1000;
        startRelayed();
        Host below = cluster.hosts().getLast();
        for (int time = 0; time < 3; time++) {
            Runnable cure = cause(trouble, hub());
            watchTheOthers(5);
            long during = timestamp();
            long safePoint = cluster.layout.safePoint();
            eventually(
                    "a node below it gets a timestamp",
                    () -> await(ask(below, TIMESTAMP)).getTimestamp() > during);
            eventually("the safe point reaches that node", () -> below.inspect().getSafePoint() > safePoint);
            cure.run();
            watchTheOthers(3);
        }
    }

    private Runnable cause(Trouble trouble, Host relay) {
        List<Wires.Port> leaders =
                cluster.hosts().stream().limit(controlNodes).map(Host::port).toList();
        return switch (trouble) {
            case DEAD -> {
                relay.crash();
                yield relay::start;
            }
            case PAUSED -> relay.pause();
            case LATE -> cluster.wires.delay(relay.port(), 4 * SECOND, 1);
            case CUT_FROM_THE_LEADERS -> cluster.wires.cut(List.of(relay.port()), leaders, false)::repair;
            case LOSES_WHAT_IT_PASSES_ON -> bundlesOf(relay)::stopCatching;
        };
    }

    private Hold<PeerMessage> bundlesOf(Host relay) {
        return hold(PeerMessage.class, PeerMessage::hasReports).from(relay.port());
    }

    private void watchTheOthers(int seconds) {
        for (int look = 0; look < 10 * seconds; look++) {
            world.run(100 * MILLI);
            assertThat(cluster.layout.members())
                    .filteredOn(member -> member.getId() != id(hub()))
                    .allMatch(member ->
                            member.getState() == Member.State.UP && member.getImpairment() == Impairment.UNIMPAIRED);
        }
    }

    @Test
    void reportsThatARelayHeldDoNotBringADeadNodeBack() {
        startRelayed();
        Host dead = cluster.hosts().getLast();
        Hold<PeerMessage> held = bundlesOf(hub());
        seconds(3);
        held.stopCatching();
        dead.crash();
        until("it is down", () -> cluster.member(dead).orElseThrow().getState() == Member.State.DOWN);
        held.release();
        seconds(1);
        Member.State state = cluster.member(dead).orElseThrow().getState();
        dead.start();

        assertThat(state).isEqualTo(Member.State.DOWN);
    }

    /** A new leader's floor rests on this, as a client's start does. */
    @Test
    void aNodeGetsATimestampThatWasIssuedAfterItAsked() {
        startRelayed();
        Host oracle = leader(Groups.ORACLE);
        Host below = cluster.hosts().getLast();
        Hold<Response> late =
                hold(Response.class, _ -> true).from(oracle.port()).to(hub().port());
        // So many that the hub sends no more.
        while (late.caught.size() < 2) {
            var _ = ask(hub(), TIMESTAMP);
            world.run(5 * MILLI);
        }
        long issued = await(ask(oracle, TIMESTAMP)).getTimestamp();
        CompletableFuture<Response> answer = ask(below, TIMESTAMP);
        world.run(20 * MILLI);
        late.release();

        assertThat(await(answer).getTimestamp()).isGreaterThan(issued);
    }

    @Test
    void theOracleStepsPastAnOldLeaseForALeaderBelowARelay() {
        settings = settings.with(Setting.LEASE_MILLIS, 2000);
        startRelayed();
        String key = keyIn(0, BUCKETS, "k");
        get(key);
        seconds(1);
        Host old = leader(0);
        old.kill();
        put(key, "v");
        Host successor = leader(0);
        old.start();

        assertThat(successor).isNotEqualTo(hub());
        assertThat(counter("oracle_steps")).isPositive();
    }
}
