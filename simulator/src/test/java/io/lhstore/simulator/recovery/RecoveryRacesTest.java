package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A recovery that meets other things at work: an election, a hot key, a node that joins. */
class RecoveryRacesTest extends Script {
    private static final int BUCKETS = 2;

    private Host survivor;
    private List<Host> doomed;

    @BeforeEach
    void startWithTheOracleApart() {
        controlNodes = 3;
        start(8, BUCKETS);
        survivor = followers(0).getFirst();
        doomed = List.of(leader(0), followers(0).getLast());
        assertThat(cluster.layout.replicas(1)).doesNotContainAnyElementsOf(cluster.layout.replicas(0));
    }

    @Test
    void aDeposedLeaderDoesNotSearchItsOldRowsForTheCommit() {
        String primary = keyIn(0, BUCKETS, "p");
        String committed = keyIn(1, BUCKETS, "committed");
        String locked = keyIn(1, BUCKETS, "locked");
        long start = timestamp();
        List.of(primary, committed, locked).forEach(key -> send(prewrite(key, start, primary, "v")));
        Host deposed = leader(1);
        List<Wires.Port> others = followers(1).stream().map(Host::port).toList();
        Runnable reconnect = isolate(deposed.port());
        Runnable wake = deposed.pause();
        Hold<RaftMessage> entries =
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(survivor.port());
        long commit = timestamp();
        send(commit(primary, start, commit));
        doomed.forEach(Host::destroy);
        entries.stopCatching();
        send(request(committed, start)
                .setCommit(Request.Commit.newBuilder().setCommit(commit).setSecondary(true)));
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = plan(rescuer);
        List<Hold<Request>> slow = others.stream()
                .map(port -> hold(Request.class, RecoveryRacesTest::hasProof).from(port))
                .toList();
        rescuer.begin(plan);
        eventually("it searches", () -> cluster.layout.recovery().getStage() == Stage.SEARCHING);

        Wires.Cut cut = cluster.wires.cut(others, List.of(deposed.port()), false);
        reconnect.run();
        wake.run();
        seconds(3);
        cut.repair();
        slow.forEach(Hold::stopCatching);
        rescuer.await(plan);
        rescuer.keepAll();
        assertThat(List.of(primary, committed, locked))
                .allMatch(key -> peek(key).equals("v"));
    }

    private static boolean hasProof(Request request) {
        return request.getAdmin().getRecoveryReport().getTransactionsList().stream()
                .anyMatch(transaction -> transaction.getCommit() != 0);
    }

    @Test
    void aLockWhoseOutcomeIsKnownWaitsBehindAStrandedOne() {
        String hot = keyIn(0, BUCKETS, "hot");
        String primary = keyIn(1, BUCKETS, "p");
        Host cutOff = leader(0);
        doomed = followers(0);
        long first = timestamp();
        long second = timestamp();
        send(prewrite(hot, first, hot, "first"));
        Runnable reconnect = isolate(cutOff.port());
        var _ = List.of(ask(cutOff, rollback(hot, first)), ask(cutOff, prewrite(hot, second, primary, "second")));
        world.run(World.SECOND / 10);
        doomed.forEach(Host::destroy);
        reconnect.run();

        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover();
        assertThat(rescuer.casualties).extracting(Casualty::start).containsExactly(first);
        rescuer.keepAll();
        assertThat(peek(hot)).isEmpty();
    }

    @Test
    void aNodeThatJoinsAfterThePlanIsNotGivenUp() {
        doomed.forEach(Host::destroy);
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = plan(rescuer);
        Host joiner = cluster.add(Member.Role.ANY);
        eventually("it has joined", () -> cluster.member(joiner).isPresent());
        seconds(2);

        rescuer.begin(plan);
        rescuer.await(plan);
        seconds(5);
        assertThat(joiner.isUp()).isTrue();
    }

    /** A backup that is resumed, or a hold, reads one snapshot on both sides of the recovery. */
    @Test
    void aSnapshotThatHasShownACommitDoesNotShowItsRollback() {
        String primary = keyIn(0, BUCKETS, "p");
        String other = keyIn(1, BUCKETS, "other");
        long start = timestamp();
        List.of(primary, other).forEach(key -> send(prewrite(key, start, primary, "v")));
        Hold<RaftMessage> entries =
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(survivor.port());
        send(commit(primary, start, timestamp()));
        long snapshot = timestamp();
        assertThat(send(getAt(primary, snapshot)).getValue().toStringUtf8()).isEqualTo("v");
        doomed.forEach(Host::destroy);
        entries.stopCatching();
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = plan(rescuer);
        rescuer.begin(plan);
        eventually("it is sealed", () -> cluster.layout.recovery().getStage() == Stage.SEALING);
        CompletableFuture<Response> waiting = ask(leader(1), getAt(other, snapshot));

        rescuer.await(plan);
        assertThat(rescuer.casualties).extracting(Casualty::fate).containsExactly(Casualty.Fate.ROLLED_BACK);
        assertThat(await(waiting).getCode()).isEqualTo(Response.Code.TOO_OLD);
        assertThat(send(getAt(other, snapshot)).getCode()).isEqualTo(Response.Code.TOO_OLD);
    }

    private Recovery.Plan plan(Rescuer rescuer) {
        return rescuer.recovery.plan(doomed.stream().map(this::id).toList()).orElseThrow();
    }

    private String peek(String key) {
        return send(getAt(key, timestamp())).getValue().toStringUtf8();
    }
}
