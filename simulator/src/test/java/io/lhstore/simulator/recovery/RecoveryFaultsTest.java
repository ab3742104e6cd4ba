package io.lhstore.simulator.recovery;

import static io.lhstore.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.KeyInDoubt;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.client.admin.survey.ClusterView;
import io.lhstore.client.admin.survey.NodeLink;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is written and read with {@link #put} and {@link #get} must survive. What may be lost bypasses the history. */
class RecoveryFaultsTest extends Script {
    private static final int BUCKETS = 16;

    private Host survivor;
    private List<Host> doomed;

    @BeforeEach
    void keepTheOracleApart() {
        controlNodes = 3;
    }

    @ParameterizedTest(name = "the machines are gone: {0}")
    @ValueSource(booleans = {false, true})
    void aCurrentSurvivorLosesNothing(boolean gone) {
        startWith(5, 1);
        put("k/", "last");
        seconds(1);
        doomed.forEach(gone ? Host::destroy : Script::restartEmpty);
        seconds(5);

        long began = world.now();
        Rescuer rescuer = recover();
        assertThat(get("k/")).isEqualTo("last");
        assertThat(world.now() - began).isLessThan(10 * SECOND);
        assertThat(rescuer.rebuilt).extracting(Loss::group, Loss::survivor).containsExactly(tuple(0, id(survivor)));
        assertThat(rescuer.casualties).isEmpty();
    }

    @Test
    void whatTheSurvivorDidNotKnowToBeCommittedIsKeptOnProof() {
        startWith(8, BUCKETS);
        String primary = keyIn(0, BUCKETS, "p");
        String other = keyIn(safeBucket(), BUCKETS, "other");
        long start = timestamp();
        Hold<RaftMessage> news = hold(
                        RaftMessage.class, message -> message.getGroup() == 0 && message.getEntriesCount() == 0)
                .to(survivor.port());
        send(prewrite(other, start, primary, "last"));
        send(prewrite(primary, start, primary, "last"));
        Hold<RaftMessage> third = hold(RaftMessage.class, message -> message.getGroup() == 0)
                .to(doomed.getLast().port());
        long commit = timestamp();
        assertThat(send(commit(primary, start, commit)).getCode()).isEqualTo(Code.OK);
        doomed.forEach(Host::destroy);
        send(secondaryCommit(other, start, commit));
        news.stopCatching();
        third.stopCatching();

        assertThat(recover().casualties).extracting(Casualty::fate).containsExactly(Casualty.Fate.COMPLETED);
        new Rescuer(cluster).keepAll();
        assertThat(peek(primary)).isEqualTo("last");
    }

    @Test
    void aSurvivorThatMissedSplitsServesAllItsHalves() {
        startWith(3, 1);
        List<String> keys =
                IntStream.range(0, 4).mapToObj(i -> keyIn(i, 4, "k")).toList();
        observeAll();
        keys.forEach(key -> put(key, key));
        seconds(1);
        survivor.crash();
        growTo(4);
        doomed.forEach(Script::restartEmpty);
        survivor.start();

        assertThat(recover().rebuilt).hasSizeGreaterThanOrEqualTo(4).allMatch(loss -> loss.survivor() == id(survivor));
        keys.forEach(key -> assertThat(get(key)).isEqualTo(key));
        seconds(1);
        assertThat(await(on(someone, () -> Backlogs.ofAll(someone.engine))))
                .extracting(bucket -> bucket.getObservers(1).getParked())
                .containsExactly(1L, 1L, 1L, 1L);
    }

    @Test
    void aSplitAtTheEndOfTheSurvivorsLogIsRebuiltWithItsChild() {
        startWith(3, 1);
        String key = keyIn(1, 2, "k");
        put(key, "kept");
        Hold<RaftMessage> split = hold(
                RaftMessage.class,
                message -> message.getGroup() == 0
                        && message.getEntriesList().stream().anyMatch(Script::isSplit));
        for (int i = 0; !split.hasCaught(); i++) {
            put("filler" + i + "/", ".".repeat(10_000));
            seconds(2);
        }
        Hold<RaftMessage> answers =
                hold(RaftMessage.class, message -> message.getGroup() == 0).from(survivor.port());
        isolate(doomed.getLast().port());
        split.release();
        world.run(SECOND / 10);
        doomed.forEach(Host::destroy);
        answers.stopCatching();
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);

        assertThat(recover().rebuilt).extracting(Loss::group, Loss::level).containsExactly(tuple(0, 0));
        assertThat(cluster.leader(1)).contains(survivor);
        assertThat(get(key)).isEqualTo("kept");
    }

    @Test
    void aBucketWithNoSurvivorIsUnavailableAndNotEmpty() {
        startWith(3, 1);
        doomed.forEach(Script::restartEmpty);
        restartEmpty(survivor);

        assertThat(recover().rebuilt).extracting(Loss::survivor).containsExactly(0);
        assertThat(await(ask(leader(0), getAt("k/", timestamp()))).getDetail()).contains("has lost its data");
    }

    @ParameterizedTest(name = "the survivor has the primary's lock: {0}")
    @ValueSource(booleans = {true, false})
    void aCommitWhoseRecordIsLostIsFinishedFromItsOtherKeys(boolean hasLock) {
        startWith(8, BUCKETS);
        String primary = keyIn(0, BUCKETS, "p");
        String committed = keyIn(safeBucket(), BUCKETS, "committed");
        String locked = keyIn(safeBucket(), BUCKETS, "locked");
        long start = timestamp();
        if (!hasLock) {
            survivor.crash();
        }
        List.of(primary, committed, locked).forEach(key -> send(prewrite(key, start, primary, "v")));
        world.run(SECOND / 5);
        survivor.crash();
        long commit = timestamp();
        send(commit(primary, start, commit));
        send(secondaryCommit(committed, start, commit));
        doomed.forEach(Script::restartEmpty);
        survivor.start();
        trustBesideEmptied(survivor::equals);

        assertThat(recover().casualties)
                .extracting(Casualty::fate, Casualty::commit)
                .containsExactly(tuple(hasLock ? Casualty.Fate.COMPLETED : Casualty.Fate.TORN, commit));
        new Rescuer(cluster).keepAll();
        assertThat(peek(locked)).isEqualTo("v");
        assertThat(peek(primary)).isEqualTo(hasLock ? "v" : "");
    }

    @Test
    void aTransactionWithNoTraceOfACommitIsRolledBackWhole() {
        startWith(8, BUCKETS);
        List<String> keys = List.of(keyIn(0, BUCKETS, "p"), keyIn(safeBucket(), BUCKETS, "other"));
        long start = timestamp();
        keys.forEach(key -> send(prewrite(key, start, keys.getFirst(), "v")));
        doomed.forEach(Script::restartEmpty);

        assertThat(recover().casualties).extracting(Casualty::fate).containsExactly(Casualty.Fate.ROLLED_BACK);
        new Rescuer(cluster).keepAll();
        keys.forEach(key -> assertThat(get(key)).isNull());
    }

    @Test
    void lostDisksThatComeBackWithSplitsOfTheirOwnChangeNothing() {
        startWith(3, 1);
        String key = keyIn(1, 2, "k");
        put(key, "kept");
        seconds(1);
        survivor.crash();
        seconds(5);
        Hold<RaftMessage> birth = hold(RaftMessage.class, message -> message.getGroup() == 1);
        Hold<PeerMessage> facts = hold(
                PeerMessage.class,
                message -> message.getReport().getGroupsList().stream().anyMatch(fact -> fact.getLevel() > 0));
        for (int i = 0; !birth.hasCaught(); i++) {
            put(keyIn(0, 2, "filler" + i + "-"), ".".repeat(10_000));
            seconds(1);
        }
        doomed.forEach(Host::crash);
        List<Disk> lost = doomed.stream().map(Host::disk).toList();
        doomed.forEach(Script::restartEmpty);
        birth.stopCatching();
        facts.stopCatching();
        survivor.start();
        recover();
        put(key, "after");
        awaitRest();

        for (Host host : doomed) {
            host.crash();
            host.replaceDisk(lost.get(doomed.indexOf(host)));
            host.start();
            seconds(1);
            assertThat(get(key)).isEqualTo("after");
            awaitRest();
        }
        growTo(2);
        assertThat(get(key)).isEqualTo("after");
    }

    @Test
    void theControlGroupAndTheOracleAreRebuiltFromTheBucketsAndTheirOldNodesAreShutOut() {
        start(3, 4);
        long ahead = advanceAnHour();
        put("k/", "kept");
        List<Host> dedicated = cluster.hosts().subList(0, 3);
        dedicated.forEach(Host::crash);

        assertThat(recover().rebuilt).extracting(Loss::group).containsExactly(Groups.ORACLE, Groups.CONTROL);
        assertThat(timestamp()).isGreaterThan(ahead);
        assertThat(get("k/")).isEqualTo("kept");
        growTo(5);

        dedicated.forEach(Host::start);
        eventually("they stop", () -> dedicated.stream().noneMatch(Host::isUp));
    }

    @Test
    void aGroupThatHasALeaderIsNotRebuilt() {
        startWith(3, 1);
        put("k/", "kept");
        seconds(1);
        doomed.forEach(Host::crash);
        List<Disk> kept = doomed.stream().map(Host::disk).toList();
        doomed.forEach(Script::restartEmpty);
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = plan(rescuer);
        for (Host host : doomed) {
            host.crash();
            host.replaceDisk(kept.get(doomed.indexOf(host)));
            host.start();
        }
        awaitRest();

        rescuer.begin(plan);
        rescuer.await(plan);
        assertThat(Generations.of(replica(survivor, 0).orElseThrow().getLastIndex()))
                .isZero();
        assertThat(get("k/")).isEqualTo("kept");
    }

    @Test
    void aPageOfTheLedgerIsNoProofOfACommit() {
        startWith(8, BUCKETS);
        observeAll();
        String observed = keyIn(safeBucket(), BUCKETS, "observed");
        String locked = keyIn(0, BUCKETS, "locked");
        long earlier = timestamp();
        long start = timestamp();
        send(prewrite(observed, earlier, observed, "v"));
        send(commit(observed, earlier, start + 1));
        ByteString notice = Notices.notice("all", Recorded.encode(observed));
        long run = timestamp() + 1;
        Request.Builder clear = Request.newBuilder().setKey(notice).setTimestamp(run);
        assertThat(send(clear.setPrewrite(Request.Prewrite.newBuilder().setPrimary(notice)))
                        .getCode())
                .isEqualTo(Code.OK);
        send(clear.setCommit(Request.Commit.newBuilder().setCommit(run + 1)));
        send(prewrite(locked, start, locked, "half"));
        world.run(SECOND / 5);
        doomed.forEach(Host::destroy);

        assertThat(recover().casualties).extracting(Casualty::fate).containsExactly(Casualty.Fate.ROLLED_BACK);
        new Rescuer(cluster).keepAll();
        assertThat(peek(locked)).isEmpty();
    }

    @Test
    void aSilentSurvivorIsNotTakenForLost() {
        startWith(5, 1);
        put("k/", "kept");
        seconds(1);
        doomed.forEach(Host::destroy);
        survivor.crash();

        assertThatThrownBy(() -> plan(new Rescuer(cluster)))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("node " + id(survivor) + " does not answer");
        survivor.start();
        recover();
        assertThat(get("k/")).isEqualTo("kept");
    }

    @Test
    void aNodeThatHasItsDiskCannotBeNamedAsLost() {
        startWith(5, 1);
        doomed.forEach(Host::destroy);
        List<Integer> all = cluster.layout.replicas(0);

        assertThatThrownBy(() -> new Rescuer(cluster).recover(all))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("node " + id(survivor) + " answers");
        recover();
    }

    @Test
    void aSurvivorThatIsNoLongerAsShownIsNotRebuiltFrom() {
        startWith(5, 1);
        Disk old = survivor.disk().copy();
        put("k/", "kept");
        seconds(1);
        doomed.forEach(Host::destroy);
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = plan(rescuer);
        survivor.crash();
        Disk current = survivor.disk();
        survivor.replaceDisk(old);
        survivor.start();

        rescuer.begin(plan);
        assertThatThrownBy(() -> rescuer.await(plan)).hasMessageContaining("stands still");
        survivor.crash();
        survivor.replaceDisk(current);
        survivor.start();
        rescuer.await(plan);
        assertThat(get("k/")).isEqualTo("kept");
    }

    @ParameterizedTest(name = "the control group is lost too: {0}")
    @ValueSource(booleans = {false, true})
    void theClusterCarriesOnWithoutTheCommandThroughACrashAtEveryStage(boolean controlLost) {
        startWith(5, 1);
        put("k/", "kept");
        long start = timestamp();
        send(prewrite("locked/", start, "locked/", "v"));
        world.run(SECOND / 5);
        doomed.forEach(Host::destroy);
        if (controlLost) {
            cluster.hosts().subList(0, 3).forEach(Host::destroy);
        }
        Rescuer rescuer = new Rescuer(cluster);
        List<Integer> lost = rescuer.recovery.suspects();
        Recovery.Plan plan = rescuer.recovery.plan(lost).orElseThrow();
        Set<Integer> crashedAt = new HashSet<>();
        cluster.wires.tap((from, to, frame) -> {
            for (PeerMessage message : frame.getPeerList()) {
                RecoveryPlan told = message.getDirective().getTable().getRecovery();
                if (told.hasLineage() && crashedAt.add(told.getStep())) {
                    world.after(
                            World.MILLI,
                            () -> List.of(from, survivor.port()).forEach(port -> {
                                ((Host) port.endpoint()).crash();
                                ((Host) port.endpoint()).start();
                            }));
                }
            }
            return frame;
        });

        rescuer.begin(plan);
        eventually("it is done", () -> {
            if (controlLost) {
                // The rebuilt group's only voter can't tell its restart from the return of an old copy.
                Advice.trust(cluster, cluster.running());
            }
            return cluster.layout.recovery().hasLineage() && !RecoveryPlans.hasWork(cluster.layout.recovery());
        });
        assertThat(crashedAt).hasSizeGreaterThan(4);
        // The undecided lock has no footprint, so its transaction may have lost a write of any key.
        assertThat(new Rescuer(cluster).doubts(timestamp()))
                .map(doubt -> doubt.cause() + " " + new String(doubt.key().row(), UTF_8))
                .containsExactlyInAnyOrder("STALE k", "UNDECIDED locked");
        new Rescuer(cluster).keepAll();
        assertThat(get("k/")).isEqualTo("kept");
        Recovery.Plan joined = new Rescuer(cluster).recovery.plan(lost).orElseThrow();
        assertThat(joined.id()).isEqualTo(plan.id());
        assertThat(joined.casualties()).extracting(Casualty::start).containsExactly(start);
    }

    @Test
    void aRepeatedCommandJoinsAndALatePlanIsRefused() {
        startWith(5, 1);
        doomed.forEach(Host::destroy);
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan late = plan(rescuer);
        Recovery.Plan plan = plan(rescuer);
        Hold<Request> reports =
                hold(Request.class, request -> request.getAdmin().hasRecoveryReport());
        rescuer.begin(plan);

        assertThat(plan(rescuer).id()).isEqualTo(plan.id());
        assertThatThrownBy(() -> rescuer.begin(late)).hasMessageContaining("another recovery has begun");
        reports.stopCatching();
        rescuer.await(plan);
    }

    @Test
    void aLateReportFinishesNoLaterStep() {
        startWith(5, 1);
        doomed.forEach(Host::destroy);
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = plan(rescuer);
        List<Runnable> echoes = new ArrayList<>();
        cluster.wires.tap((from, to, frame) -> {
            if (echoes.isEmpty()
                    && frame.getRequestsList().stream()
                            .anyMatch(request ->
                                    request.getAdmin().getRecoveryReport().getRangesCount() > 0)) {
                echoes.add(() -> cluster.wires.inject(from, to, frame));
                world.after(1, survivor::crash);
            }
            return frame;
        });
        rescuer.begin(plan);
        eventually("it is sealed", () -> cluster.layout.recovery().getStage() == RecoveryPlan.Stage.REBUILDING);

        List.copyOf(echoes).forEach(Runnable::run);
        seconds(2);
        assertThat(cluster.layout.recovery().getStage()).isEqualTo(RecoveryPlan.Stage.REBUILDING);
        survivor.start();
        rescuer.await(plan);
    }

    @Test
    void aRebuiltBucketRefusesTheSnapshotsThatItCannotVouchFor() {
        startWith(5, 1);
        survivor.crash();
        commitAlone("k/", "lost");
        long snapshot = timestamp();
        assertThat(send(getAt("k/", snapshot)).getValue().toStringUtf8()).isEqualTo("lost");
        doomed.forEach(Host::destroy);
        survivor.start();

        recover();
        // A client that had the snapshot open would refuse it by itself.
        someone = client();
        assertThat(send(getAt("k/", snapshot)).getCode()).isEqualTo(Code.TOO_OLD);
    }

    @Test
    void theOracleResumesAboveASnapshotThatWasOnlyReadEvenAfterARestart() {
        start(3, 1);
        long snapshot = advanceAnHour();
        send(getAt("k/", snapshot));
        seconds(1);
        cluster.hosts().subList(0, 3).forEach(Host::destroy);
        cluster.running().forEach(host -> {
            host.crash();
            host.start();
        });

        recover();
        assertThat(timestamp()).isGreaterThan(snapshot);
    }

    @Test
    void aSnapshotAfterAJumpIsNotAnsweredWhileAPowerCutCouldMakeTheOracleRepeatIt() {
        start(3, 1);
        Host leader = leader(0);
        get("k/");
        seconds(30);
        List<Host> storage = cluster.hosts().subList(3, 6);
        storage.forEach(host -> host.hang(List.of(Lane.LOG)));
        assertThat(await(ask(leader, getAt("k/", timestamp()))).getCode())
                .as("an ordinary read needs no sync, even after a lull")
                .isEqualTo(Code.OK);

        long snapshot = advanceAnHour();
        var answer = ask(leader, getAt("k/", snapshot));
        world.run(SECOND / 5);
        cluster.hosts().subList(0, 3).forEach(Host::destroy);
        storage.forEach(Host::crash);
        storage.forEach(Host::start);

        recover();
        assertThat(timestamp()).as("the jump is forgotten").isLessThan(snapshot);
        assertThat(answer).isNotDone();
    }

    @Test
    void callsThatWaitForTheLostOracleDoNotShutOutItsRecovery() {
        settings = settings.with(Setting.REQUEST_LIMIT, 4);
        start(3, 1);
        List<Host> lost =
                List.of(leader(Groups.ORACLE), followers(Groups.ORACLE).getFirst());
        lost.forEach(Host::destroy);
        boolean[] asking = {true};
        cluster.running().forEach(host -> keepAskingTheOracle(host, () -> asking[0]));

        long began = world.now();
        recover();
        assertThat(world.now() - began).isLessThan(5 * SECOND);
        asking[0] = false;
        put("k/", "served");
    }

    private void keepAskingTheOracle(Host host, BooleanSupplier wanted) {
        if (wanted.getAsBoolean()) {
            var _ = ask(
                    host,
                    Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(1)));
            world.after(SECOND / 500, () -> keepAskingTheOracle(host, wanted));
        }
    }

    @Test
    void thePeriodInDoubtHoldsALostWriteThoughTimestampsRunAhead() {
        startWith(5, 1);
        advanceAnHour();
        long before = survivor.clock().wallMillis();
        seconds(1);
        commitAlone("early/", "kept");
        seconds(1);
        survivor.crash();
        commitAlone("k/", "lost");
        long acknowledged = survivor.clock().wallMillis();
        doomed.forEach(Host::destroy);
        survivor.start();

        assertThat(recover().rebuilt.getFirst().sinceMillis()).isBetween(before, acknowledged);
        assertThat(peek("k/")).isEmpty();
    }

    @ParameterizedTest(name = "timestamps are ahead too: {0}")
    @ValueSource(booleans = {false, true})
    void soItDoesThoughTheLeadersClockRunsAheadAndTheSurvivorLags(boolean timestampsAhead) {
        startWith(5, 1);
        if (timestampsAhead) {
            advanceAnHour();
        }
        long before = survivor.clock().wallMillis();
        leader(0).clock().shiftWall(3_600_000);
        seconds(1);
        Hold<RaftMessage> late = hold(RaftMessage.class, message -> message.getEntriesCount() > 0)
                .to(survivor.port());
        commitAlone("early/", "kept");
        seconds(1);
        var early = List.copyOf(late.caught);
        commitAlone("k/", "lost");
        long acknowledged = survivor.clock().wallMillis();
        doomed.forEach(Host::destroy);
        seconds(1);
        late.stopCatching();
        early.forEach(caught -> cluster.wires.inject(caught.from(), caught.to(), caught.frame()));

        assertThat(recover().rebuilt.getFirst().sinceMillis()).isBetween(before, acknowledged);
        assertThat(peek("k/")).isEmpty();
    }

    /** It may as well have committed, and its primary have been deleted since. */
    @Test
    void aTransactionWhoseRecordIsCleanedUpLeavesItsKeyInDoubt() {
        assertThat(recoverFromAnOldRollback(false).doubts(timestamp()))
                .singleElement()
                .matches(doubt -> doubt.cause() == KeyInDoubt.Cause.UNDECIDED
                        && doubt.value().isEmpty());
    }

    @Test
    void butNotIfItsPrimaryStillHasAnOlderValue() {
        Rescuer rescuer = recoverFromAnOldRollback(true);
        assertThat(rescuer.casualties).as("the listed transactions").isEmpty();
        assertThat(rescuer.doubts(timestamp())).noneMatch(doubt -> doubt.cause() == KeyInDoubt.Cause.UNDECIDED);
    }

    private Rescuer recoverFromAnOldRollback(boolean hasValue) {
        retentionMillis = 1000;
        startWith(8, BUCKETS);
        List<String> keys = List.of(keyIn(safeBucket(), BUCKETS, "p"), keyIn(0, BUCKETS, "stale"));
        if (hasValue) {
            commitAlone(keys.getFirst(), "older");
        }
        long start = timestamp();
        keys.forEach(key -> send(prewrite(key, start, keys.getFirst(), "v")));
        world.run(SECOND / 5);
        survivor.crash();
        keys.forEach(key -> send(rollback(key, start)));
        eventually("its outcome is cleaned up", () -> cluster.layout.safePoint() > start);
        seconds(5);
        return recoverFromTheReturningSurvivor();
    }

    private Rescuer recoverFromTheReturningSurvivor() {
        doomed.forEach(Host::destroy);
        survivor.start();
        trustAll();
        return recover();
    }

    @Test
    void aCommitThatWasOverruledDoesNotComeBack() {
        startWithTheLeaderSurviving();
        String key = keyIn(0, BUCKETS, "k");
        long start = timestamp();
        send(prewrite(key, start, key, "overruled"));
        long commit = timestamp();
        Runnable reconnect = isolate(survivor.port());
        var _ = ask(survivor, commit(key, start, commit));
        assertThat(send(check(key, start)).getCode()).isEqualTo(Code.ROLLED_BACK);
        doomed.forEach(Host::destroy);
        reconnect.run();

        assertThat(recover().casualties).extracting(Casualty::fate).containsExactly(Casualty.Fate.ROLLED_BACK);
        new Rescuer(cluster).keepAll();
        assertThat(peek(key)).isEmpty();
    }

    @Test
    void aRollbackThatWasOverruledTearsNothingEvenBehindALaterLockAndARestart() {
        startWithTheLeaderSurviving();
        String primary = keyIn(0, BUCKETS, "p");
        String other = keyIn(safeBucket(), BUCKETS, "other");
        long rival = timestamp();
        long start = timestamp();
        List.of(primary, other).forEach(key -> send(prewrite(key, start, primary, "v")));
        long commit = timestamp();
        Runnable reconnect = isolate(survivor.port());
        var _ = List.of(
                ask(survivor, check(primary, start)), ask(survivor, prewrite(primary, rival, primary, "rival")));
        Request.Builder renew = request(primary, start).setRenew(Request.Renew.getDefaultInstance());
        send(renew);
        assertThat(send(commit(primary, start, commit)).getCode()).isEqualTo(Code.OK);
        send(secondaryCommit(other, start, commit));
        doomed.forEach(Host::destroy);
        reconnect.run();

        assertThat(recover().casualties)
                .extracting(Casualty::start, Casualty::fate)
                .containsExactly(tuple(rival, Casualty.Fate.ROLLED_BACK), tuple(start, Casualty.Fate.COMPLETED));
        new Rescuer(cluster).keepAll();
        survivor.crash();
        survivor.start();
        assertThat(peek(primary)).isEqualTo("v");
    }

    @Test
    void aTransactionThatLostALockCannotCommitAfterwards() {
        settings = settings.with(Setting.LOCK_EXPIRY_MILLIS, 600_000);
        startWith(8, BUCKETS);
        int safeBucket = safeBucket();
        String primary = keyIn(safeBucket, BUCKETS, "p");
        survivor.crash();
        long start = timestamp();
        List.of(primary, keyIn(0, BUCKETS, "lost")).forEach(key -> send(prewrite(key, start, primary, "v")));
        doomed.forEach(Host::destroy);
        survivor.start();
        trustAll();
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = plan(rescuer);
        Hold<PeerMessage> news = hold(
                        PeerMessage.class,
                        message -> message.getDirective().getTable().hasRecovery())
                .to(leader(safeBucket).port());
        rescuer.begin(plan);

        seconds(3);
        assertThat(cluster.leader(0))
                .as("it serves while the primary could still commit")
                .isEmpty();
        news.stopCatching();
        eventually("the bucket is rebuilt", () -> cluster.leader(0).isPresent());
        assertThat(send(commit(primary, start, timestamp())).getCode()).isEqualTo(Code.ROLLED_BACK);
        rescuer.await(plan);
    }

    @Test
    void aSecondaryCommitThatComesAfterTheSearchTearsNothing() {
        startWith(8, BUCKETS);
        String primary = keyIn(0, BUCKETS, "p");
        String other = keyIn(safeBucket(), BUCKETS, "other");
        long start = timestamp();
        List.of(primary, other).forEach(key -> send(prewrite(key, start, primary, "v")));
        world.run(SECOND / 5);
        survivor.crash();
        long commit = timestamp();
        send(commit(primary, start, commit));
        doomed.forEach(Host::destroy);
        survivor.start();
        trustAll();
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = plan(rescuer);
        Hold<PeerMessage> verdict = hold(
                PeerMessage.class,
                message -> message.getDirective().getTable().getRecovery().getStage() == RecoveryPlan.Stage.SETTLING);
        rescuer.begin(plan);
        until("the search is over", verdict::hasCaught);

        someone = client();
        send(secondaryCommit(other, start, commit));
        verdict.stopCatching();
        rescuer.await(plan);
        rescuer.keepAll();
        assertThat(peek(other)).isEqualTo(peek(primary));
    }

    @Test
    void anAnswerThatIsOlderThanTheTableMakesNoPlan() {
        startWith(5, 1);
        doomed.forEach(Host::destroy);
        Rescuer rescuer = new Rescuer(cluster);
        seconds(5);
        ClusterView before =
                rescuer.look(Request.Inspect.newBuilder().setAllReplicas(true).build());
        rescuer.recover();
        NodeLink mixed = new NodeLink() {
            @Override
            public ClusterView look(Request.Inspect what) {
                return new ClusterView(rescuer.look(what).layout(), before.nodes());
            }

            @Override
            public Response ask(String address, Request request) {
                return rescuer.ask(address, request);
            }

            @Override
            public void pause(long millis) {}

            @Override
            public long wallMillis() {
                return rescuer.wallMillis();
            }
        };

        assertThatThrownBy(() -> new Recovery(mixed, world.newDice()).plan(List.of()))
                .hasMessageContaining("has yet to get the newest table");
    }

    @Test
    void aBucketThatHasSplitSinceThePlanIsNotRebuiltWhole() {
        startWith(3, 1);
        String key = keyIn(1, 2, "k");
        put(key, "kept");
        seconds(1);
        Rescuer rescuer = new Rescuer(cluster);
        doomed.forEach(Host::crash);
        Recovery.Plan stale = plan(rescuer);
        doomed.forEach(Host::start);
        awaitRest();
        survivor.crash();
        growTo(2);
        doomed.forEach(Host::destroy);
        survivor.start();
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);

        rescuer.begin(stale);
        assertThatThrownBy(() -> rescuer.await(stale)).hasMessageContaining("stands still");
        assertThat(recover().rebuilt).allMatch(loss -> loss.survivor() == id(survivor));
        assertThat(get(key)).isEqualTo("kept");
    }

    @Test
    void aChildWhoseSecondVoterWaitsForTheLostParentIsRebuiltToo() {
        startWith(3, 1);
        String key = keyIn(1, 2, "k");
        Hold<RaftMessage> entries = hold(
                        RaftMessage.class, message -> message.getGroup() == 0 && message.getEntriesCount() > 0)
                .to(survivor.port());
        Hold<PeerMessage> copies = hold(
                PeerMessage.class,
                message ->
                        message.hasSnapshotPart() && message.getSnapshotPart().getGroup() == 0);
        growTo(2);
        put(key, "kept");
        Host newcomer = cluster.add(Member.Role.ANY);
        eventually("it has joined", () -> cluster.member(newcomer).isPresent());
        drain(doomed.getLast());
        eventually("the child has moved", () -> !cluster.layout.replicas(1).contains(id(doomed.getLast())));
        assertThat(cluster.layout.replicas(1)).contains(id(survivor), id(newcomer));
        doomed.forEach(Host::destroy);
        entries.stopCatching();
        copies.stopCatching();
        cluster.add(Member.Role.ANY);

        assertThat(recover().rebuilt)
                .extracting(Loss::group, Loss::survivor)
                .containsExactly(tuple(0, id(survivor)), tuple(1, id(newcomer)));
        assertThat(get(key)).isEqualTo("kept");
    }

    @Test
    void aLeaderThatHasNotNoticedTheLossDoesNotHideIt() {
        startWithTheLeaderSurviving();
        survivor.clock().setRate(0);
        doomed.getFirst().destroy();
        restartEmpty(doomed.getLast());
        Rescuer rescuer = new Rescuer(cluster);

        assertThatThrownBy(() -> plan(rescuer)).hasMessageContaining("has yet to miss them");
        survivor.clock().setRate(100);
        assertThat(recover().rebuilt).extracting(Loss::group).contains(0);
    }

    @Test
    void aRebuiltBucketNotifiesAnObserverThatItsSurvivorNeverHeardOf() {
        settings = settings.with(Setting.LOCK_PATIENCE_MILLIS, 1000);
        startWith(5, 1);
        survivor.crash();
        observeAll();
        doomed.forEach(Host::destroy);
        survivor.start();
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.begin(plan(rescuer));
        eventually("it is rebuilt", () -> cluster.leader(0).isPresent());
        long start = timestamp();
        await(ask(survivor, prewrite("k/", start, "k/", "v")));
        assertThat(await(ask(survivor, commit("k/", start, timestamp()))).getCode())
                .isEqualTo(Code.OK);

        seconds(3);
        assertThat(backlog().getObservers(0).getPending()).isEqualTo(1);
    }

    @Test
    void aRebuiltTableKeepsTheObserversThatOnlyBucketsHaveLogged() {
        start(4, 1);
        assertThat(observersAfterLosingADefinition()).containsExactly("all", "new");
    }

    @Test
    void bucketsFollowTheRebuiltTableThoughThePlanMissedTheirLaterObservers() {
        start(4, 1);
        cluster.wires.tap((_, _, frame) -> {
            Frame.Builder told = frame.toBuilder();
            told.getResponsesBuilderList().stream()
                    .filter(Response.Builder::hasInfo)
                    .forEach(response -> response.getInfoBuilder().clearObservers());
            return told.build();
        });
        assertThat(observersAfterLosingADefinition()).containsExactly("new");
    }

    private List<String> observersAfterLosingADefinition() {
        Host leader = leader(0);
        List<Hold<PeerMessage>> news = cluster.hosts().subList(3, 7).stream()
                .filter(host -> !host.equals(leader))
                .map(host -> hold(
                                PeerMessage.class,
                                message -> message.getDirective().hasTable())
                        .to(host.port()))
                .toList();
        observeAll();
        cluster.hosts().subList(0, 3).forEach(Host::destroy);
        leader.destroy();
        news.forEach(Hold::stopCatching);
        recover();

        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName("new"))));
        seconds(5);
        return backlog().getObserversList().stream()
                .map(part -> part.getDefinition().getName())
                .toList();
    }

    @Test
    void aLockWhosePrimaryAwaitedItsDataIsRolledBackAfterTheOpening() {
        replicas = 1;
        start(3, 2);
        String primary = keyIn(0, 2, "p");
        String other = keyIn(1, 2, "other");
        restartEmpty(leader(0));
        Rescuer rescuer = recover();
        Hold<Request> checks = hold(Request.class, Request::hasCheck);
        send(prewrite(other, timestamp(), primary, "v"));
        rescuer.openEmpty();

        checks.stopCatching();
        eventually("the lock is gone", () -> locks() == 0);
        assertThat(peek(other)).isEmpty();
    }

    private BucketBacklog backlog() {
        return await(on(someone, () -> Backlogs.of(someone.engine, 0, 0)));
    }

    private void startWithTheLeaderSurviving() {
        start(8, BUCKETS);
        survivor = leader(0);
        doomed = followers(0);
    }

    private Recovery.Plan plan(Rescuer rescuer) {
        return rescuer.recovery.plan(doomed.stream().map(this::id).toList()).orElseThrow();
    }

    /** A group that has lost one node, and in which the survivor has restarted, waits for that. */
    private void trustAll() {
        cluster.running()
                .forEach(host -> cluster.admin(host, AdminRequest.newBuilder().setTrust(true)));
    }

    private void observeAll() {
        ObserverDefinition.Builder observer =
                ObserverDefinition.newBuilder().setName("all").setColumnPrefix(ByteString.EMPTY);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(observer)));
        seconds(3);
    }

    private long advanceAnHour() {
        long ahead = timestamp() + Timestamps.ofMillis(3_600_000);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(ahead)));
        return timestamp();
    }

    private void commitAlone(String key, String value) {
        long start = timestamp();
        send(prewrite(key, start, key, value));
        assertThat(send(commit(key, start, timestamp())).getCode()).isEqualTo(Code.OK);
    }

    private static Request.Builder secondaryCommit(String key, long start, long commit) {
        return request(key, start)
                .setCommit(Request.Commit.newBuilder().setCommit(commit).setSecondary(true));
    }

    private void startWith(int nodes, int buckets) {
        start(nodes, buckets);
        survivor = followers(0).getFirst();
        doomed = List.of(leader(0), followers(0).getLast());
    }

    /** One that loses at most one replica, and can do without the survivor. */
    private int safeBucket() {
        return IntStream.range(0, BUCKETS)
                .filter(bucket -> cluster.layout.replicas(bucket).stream()
                                .filter(cluster.layout.replicas(0)::contains)
                                .count()
                        <= 1)
                .findFirst()
                .orElseThrow();
    }

    private Rescuer recover() {
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover();
        return rescuer;
    }

    private String peek(String key) {
        return send(getAt(key, timestamp())).getValue().toStringUtf8();
    }

    private static Request.Builder check(String key, long start) {
        return request(key, start).setCheck(Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS));
    }
}
