package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.lhstore.checker.History;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.Recovery;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients and the report say of the transactions that a lost bucket had a part in. */
class RecoveredOutcomeFaultsTest extends Script {
    private static final int BUCKETS = 16;

    private Host survivor;
    private List<Host> doomed;
    private String inLost;
    private String inSound;

    private void startRetaining(long millis) {
        controlNodes = 3;
        retentionMillis = millis;
        settings = settings.with(Setting.FENCE_MILLIS, 500)
                .with(Setting.REPAIR_MILLIS, 6000)
                .with(Setting.BALANCE_PERCENT, 1000);
        start(8, BUCKETS);
        survivor = followers(0).getFirst();
        doomed = List.of(leader(0), followers(0).getLast());
        int sound = IntStream.range(1, BUCKETS)
                .filter(bucket ->
                        cluster.layout.replicas(bucket).stream().noneMatch(cluster.layout.replicas(0)::contains))
                .findFirst()
                .orElseThrow();
        inLost = keyIn(0, BUCKETS, "k");
        inSound = keyIn(sound, BUCKETS, "k");
    }

    @Test
    void aCommitThatARecoveryUndidIsNotCalledUncommitted() {
        startRetaining(600_000);
        long start = lockBoth(inLost);
        Runnable reconnect = isolate(survivor.port());
        long commit = timestamp();
        assertThat(send(commit(inLost, start, commit)).getCode()).isEqualTo(Code.OK);
        doomed.forEach(Host::destroy);
        reconnect.run();

        assertThat(recover()).extracting(Casualty::fate).containsExactly(Casualty.Fate.ROLLED_BACK);
        someone = client();
        assertThat(send(settling(inLost, start)).getCode()).isEqualTo(Code.TOO_OLD);
        assertThat(send(commit(inLost, start, commit)).getCode()).isEqualTo(Code.TOO_OLD);
    }

    @Test
    void aRollbackThatTheSurvivorHasIsNotListed() {
        startRetaining(600_000);
        long start = lockBoth(inLost);
        hold(Request.class, request -> request.getCheck().getHeld());
        assertThat(send(settling(inLost, start)).getCode()).isEqualTo(Code.ROLLED_BACK);
        world.run(300_000);
        doomed.forEach(Host::destroy);

        assertThat(recover()).isEmpty();
        assertThat(locks()).isZero();
    }

    @Test
    void aTransactionThatASoundPrimaryRolledBackLongAgoIsNotListed() {
        startRetaining(2000);
        long start = lockBoth(inSound);
        doomed.forEach(Host::destroy);
        eventually("clean-up passes it", () -> cluster.layout.safePoint() > start + (10_000L << 20));

        assertThat(recover()).isEmpty();
        assertThat(locks()).isZero();
    }

    @Test
    void aSoundPrimaryThatHasGivenUpItsOldSnapshotsStillDecides() {
        startRetaining(600_000);
        long listed = lockBoth(inLost);
        long withoutPrimary = timestamp();
        hold(Request.class, request -> request.hasCheck() && !request.getCheck().getRecovering());
        send(prewrite(keyIn(0, BUCKETS, "other"), withoutPrimary, inSound, "one"));
        world.run(200_000);
        doomed.forEach(Host::destroy);
        Hold<Request> questions =
                hold(Request.class, request -> request.hasCheck() && request.getTimestamp() == withoutPrimary);
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = rescuer.recovery.plan(rescuer.recovery.suspects()).orElseThrow();
        rescuer.begin(plan);
        until("the rebuilt bucket asks", questions::hasCaught);
        seconds(1);
        questions.release();
        rescuer.await(plan);

        assertThat(rescuer.casualties).extracting(Casualty::start).containsExactly(listed);
        assertThat(locks()).isZero();
    }

    @ParameterizedTest(name = "the recovery takes over from another: {0}")
    @ValueSource(booleans = {false, true})
    void aHandleDoesNotNameALaterTransactionThatARebuiltOracleGaveTheSameStart(boolean takesOver) {
        start(3, 1);
        survivor = followers(0).getFirst();
        doomed = List.of(leader(0), followers(0).getLast());
        List<Integer> ids = doomed.stream().map(this::id).toList();
        survivor.crash();
        advanceOracle(timestamp() + Timestamps.ofMillis(3_600_000));
        Client owner = new Client(cluster, new History(), "owner", impatient(5000));
        Recorded lost = begin(owner);
        long start = await(on(owner, lost::start));
        Hold<Request> decision = hold(Request.class, Request::hasCommit);
        String handle = catchThrowableOfType(
                        CommitUnknownException.class, () -> await(on(owner, lost.write("k/", "lost")::commit)))
                .handle();
        isolate(owner.port);
        doomed.forEach(Host::destroy);
        decision.stopCatching();
        survivor.start();
        ids.forEach(_ -> cluster.add(Member.Role.ANY));
        if (takesOver) {
            recoverAndLoseAnotherWhileThatGauges(ids);
        } else {
            new Rescuer(cluster).recover(ids);
        }
        someone = client();
        // Timestamps leap at each of the oracle's ticks, so the next steps must fit between two.
        long before = timestamp();
        while (timestamp() - before < Timestamps.ofMillis(1)) {
            world.run(World.MILLI / 10);
        }
        advanceOracle(start - 4);
        long again = timestamp();
        while (again < start) {
            again = timestamp();
        }
        assertThat(again).isEqualTo(start);
        assertThat(send(prewrite("k/", again, "k/", "another")).getCode()).isEqualTo(Code.OK);
        assertThat(send(commit("k/", again, timestamp())).getCode()).isEqualTo(Code.OK);

        assertThatThrownBy(() -> await(on(someone, () -> someone.engine.outcome(handle))))
                .isInstanceOf(SnapshotTooOldException.class)
                .hasMessageContaining("only lost nodes");
    }

    @ParameterizedTest(name = "its decision has arrived: {0}")
    @ValueSource(booleans = {true, false})
    void aCommitInFlightOnASoundBucketLearnsItsOutcomeThoughTheOracleIsRebuilt(boolean arrived) {
        controlNodes = 3;
        start(6, 1);
        List<Host> lost = followers(Groups.ORACLE);
        List<Integer> ids = lost.stream().map(this::id).toList();
        Client owner = new Client(cluster, history, "owner", impatient(120_000));
        Recorded writer = begin(owner);
        writer.write("k/", "new");
        Hold<Request> decision = hold(Request.class, Request::hasCommit);
        CompletableFuture<Long> commit = on(owner, writer::commit);
        until("the decision is on its way", decision::hasCaught);
        Runnable reconnect = isolate(owner.port);
        if (arrived) {
            decision.release();
        }
        lost.forEach(Host::destroy);
        ids.forEach(_ -> cluster.add(Member.Role.CONTROL));
        new Rescuer(cluster).recover(ids);
        decision.stopCatching();
        assertThat(commit).isNotDone();
        reconnect.run();

        if (arrived) {
            assertThat(await(commit)).isPositive();
        } else {
            assertThatThrownBy(() -> await(commit)).isInstanceOf(SnapshotTooOldException.class);
        }
        assertThat(get("k/")).isEqualTo(arrived ? "new" : null);
    }

    @Test
    void aHandleThatIsMadeAfterARecoveryNamesTheGenerationOfItsStart() {
        start(3, 1);
        long generation = cluster.layout.parameters().getCluster();
        List<Host> lost = followers(0);
        List<Integer> ids = lost.stream().map(this::id).toList();
        Client owner = new Client(cluster, new History(), "owner", impatient(120_000));
        Hold<Request> decision = hold(Request.class, Request::hasCommit);
        CompletableFuture<Long> commit = on(owner, begin(owner).write("k/", "new")::commit);
        until("the decision is on its way", decision::hasCaught);
        lost.forEach(Host::destroy);
        ids.forEach(_ -> cluster.add(Member.Role.ANY));
        new Rescuer(cluster).recover(ids);
        decision.stopCatching();

        String handle = catchThrowableOfType(CommitUnknownException.class, () -> await(commit))
                .handle();
        assertThat(ByteBuffer.wrap(Base64.getUrlDecoder().decode(handle)).getLong(1 + Integer.BYTES))
                .isEqualTo(generation);
    }

    private void recoverAndLoseAnotherWhileThatGauges(List<Integer> lost) {
        Host another = cluster.add(Member.Role.ANY);
        Hold<Request> reports =
                hold(Request.class, request -> request.getAdmin().hasRecoveryReport());
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.begin(rescuer.recovery.plan(lost).orElseThrow());
        eventually("it has joined", () -> another.inspect().getMember().getId() > 0);
        seconds(1);
        List<Integer> all = Stream.concat(lost.stream(), Stream.of(id(another))).toList();
        another.destroy();
        Recovery.Plan second = rescuer.recovery.plan(all).orElseThrow();
        rescuer.begin(second);
        reports.stopCatching();
        rescuer.await(second);
        assertThat(cluster.layout.recovery().getEarlierList())
                .extracting(RecoveryPlan::getStage)
                .containsExactly(RecoveryPlan.Stage.GAUGING);
    }

    private void advanceOracle(long timestamp) {
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(timestamp)));
    }

    private long lockBoth(String primary) {
        long start = timestamp();
        for (String key : List.of(inSound, inLost)) {
            assertThat(send(prewrite(key, start, primary, "both")).getCode()).isEqualTo(Code.OK);
        }
        world.run(200_000);
        return start;
    }

    private List<Casualty> recover() {
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover();
        return rescuer.casualties;
    }

    private static Request.Builder settling(String primary, long start) {
        return request(primary, start).setCheck(Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS));
    }
}
