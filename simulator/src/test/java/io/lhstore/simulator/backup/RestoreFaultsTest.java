package io.lhstore.simulator.backup;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.RestorePlan.Phase;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Restorer;
import io.lhstore.simulator.load.SavedKeys;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore against what goes on around it. Where a test does the loading itself, the history hears nothing of it. */
class RestoreFaultsTest extends Script {
    private static final RestorePlan PLAN = RestorePlan.newBuilder()
            .setUrl("backup")
            .setBackup("backup")
            .addObservers(ObserverDefinition.newBuilder().setName("index"))
            .build();

    private static final Request.Check ABORT =
            Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS).build();

    private final String a = keyIn(0, 2, "a");
    private final String b = keyIn(1, 2, "b");

    @Test
    void noKeyIsServedUntilAllAreThere() {
        start(3, 2);
        long before = timestamp();
        assertThat(send(getAt(b, before)).hasValue()).isFalse();
        ClusterJob job = loading();
        send(load(job, a));
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        awaitRest();

        long during = timestamp();
        for (Request.Builder request : List.of(getAt(a, during), prewrite(a, during, a, "1"), scan(during))) {
            Response refusal = await(ask(leader(0), request));
            assertThat(refusal.getCode()).isEqualTo(Code.RETRY);
            assertThat(refusal.getDetail()).contains("restore");
        }
        send(load(job, b));
        assertThat(finish(job).getState()).isEqualTo(State.DONE);
        assertThat(value(a, during)).isEqualTo("loaded");
        assertThat(value(b, during)).isEqualTo("loaded");
        assertThat(send(getAt(b, before)).getCode()).isEqualTo(Code.TOO_OLD);
        assertThat(send(prewrite("new/", before, "new/", "late")).getCode()).isEqualTo(Code.TOO_OLD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theClusterGetsTheBackupsCompressionOnlyAsItOpens(boolean zstd) {
        start(3, 2);
        AdminRequest.Builder useZstd = AdminRequest.newBuilder();
        useZstd.getConfigureBuilder().setZstd(true);
        send(Request.newBuilder().setAdmin(useZstd));
        RestorePlan plan = PLAN.toBuilder().setZstd(zstd).build();
        order(loading(plan), JobOrder.newBuilder().setAbandon(true));
        reach(job -> job.getState() == State.ABANDONED);
        ClusterJob job = loading(plan);
        assertThat(cluster.layout.parameters().getZstd()).isTrue();

        order(job, JobOrder.newBuilder().setFinish(JobProgress.getDefaultInstance()));
        until("it opens", () -> Restorations.horizon(cluster.layout.jobs()) != 0);
        assertThat(cluster.layout.parameters().getZstd()).isEqualTo(zstd);

        send(Request.newBuilder().setAdmin(useZstd));
        seconds(2);
        assertThat(cluster.layout.parameters().getZstd()).isTrue();
    }

    @Test
    void aTimestampFromBeforeARestoreCannotBeHeld() {
        start(3, 2);
        HoldOrder.Builder hold =
                HoldOrder.newBuilder().setName("h").setTimestamp(timestamp()).setMillis(1000);
        finish(loading());
        Response refusal = await(ask(
                leader(Groups.CONTROL),
                Request.newBuilder().setAdmin(AdminRequest.newBuilder().setHold(hold))));
        assertThat(refusal.getDetail()).contains("too old to hold");
        hold.setTimestamp(timestamp());
        assertThat(send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setHold(hold)))
                        .getHoldsList())
                .hasSize(1);
    }

    @Test
    void aPageThatComesAgainAfterItsNoticesWereSpilledAddsNone() {
        settings = settings.with(Setting.NOTIFICATION_BYTES, 1000);
        start(3, 2);
        ClusterJob job = loading();
        List<Response.Entry> page = IntStream.range(0, 100)
                .mapToObj(i -> Notices.notice("index", Recorded.encode("row" + i + "/")))
                .sorted(Keys.ORDER)
                .map(notice -> Response.Entry.newBuilder().setKey(notice).build())
                .toList();
        for (int tries = 0; tries < 2; tries++) {
            for (int from = 0; from < page.size(); ) {
                from = LoadPage.resumeAt(page, from, send(LoadPage.request(page, from, job.getRound())));
            }
            seconds(1);
            assertThat(counter("notifications_spilled")).isPositive();
        }
        finish(job);

        assertThat(await(on(someone, () -> Backlogs.ofAll(someone.engine))).stream()
                        .mapToLong(bucket -> bucket.getObservers(0).getPending())
                        .sum())
                .isEqualTo(100);
    }

    @Test
    void aNoticeThatABackupHasInTwoPagesIsPendingOnce() {
        settings = settings.with(Setting.NOTIFICATION_BYTES, 1000);
        start(3, 1);
        ClusterJob job = loading();
        for (int first : List.of(0, 40)) {
            List<Response.Entry> page = IntStream.range(first, first + 60)
                    .mapToObj(i -> Notices.notice("index", Recorded.encode("row" + i + "/")))
                    .sorted(Keys.ORDER)
                    .map(notice -> Response.Entry.newBuilder().setKey(notice).build())
                    .toList();
            for (int from = 0; from < page.size(); ) {
                from = LoadPage.resumeAt(page, from, send(LoadPage.request(page, from, job.getRound())));
            }
            seconds(1);
        }
        finish(job);
        seconds(2);

        assertThat(await(on(someone, () -> Backlogs.ofAll(someone.engine))).stream()
                        .mapToLong(bucket -> bucket.getObservers(0).getPending())
                        .sum())
                .isEqualTo(100);
    }

    @Test
    void anOracleThatIsRebuiltDuringARestoreTakesNoHashInTheLogForATimestamp() {
        controlNodes = 3;
        start(3, 1);
        ClusterJob job = loading();
        Host leader = leader(0);
        hold(
                RaftMessage.class,
                message -> message.getGroup() == 0
                        && message.getEntriesCount() > 0
                        && cluster.layout.recovery().getTimestamp() == 0);
        for (int i = 0; i < 20; i++) {
            ByteString notice = Notices.notice("index", Recorded.encode("row" + i + "/"));
            var _ = ask(
                    leader,
                    LoadPage.request(
                            List.of(Response.Entry.newBuilder().setKey(notice).build()), job.getRound()));
        }
        long before = timestamp();
        cluster.hosts().subList(0, 2).forEach(Script::restartEmpty);
        new Rescuer(cluster).recover();

        assertThat(timestamp()).isBetween(before, before + Timestamps.ofMillis(60_000));
        finish(job);
    }

    @Test
    void aWriterThatIsHalfShutOutDoesNotHoldTheRestoreUp() {
        start(3, 2);
        Hold<Request> late = hold(Request.class, prewriteOf(b));
        var _ = write(client(), "written", a, b);
        until("one key is locked", () -> locks() == 1);
        long began = world.now();
        submit();
        seconds(1);
        late.release();

        reach(job -> job.getRestore().getPhase() == Phase.LOADING);
        assertThat(world.now() - began).isLessThan(5000 * MILLI);
        assertThat(locks()).isZero();
    }

    @Test
    void bucketsThatSplitOffAreClosedToo() {
        start(3, 1);
        ClusterJob job = loading();
        for (int i = 0; cluster.layout.buckets() < 2; i++) {
            send(load(job, "filler" + i + "/", ".".repeat(10_000)));
            world.run(300 * MILLI);
        }
        awaitRest();
        assertThat(await(ask(leader(1), getAt(b, timestamp()))).getCode()).isEqualTo(Code.RETRY);
        send(load(job, b));
        finish(job);
        assertThat(value(b, timestamp())).isEqualTo("loaded");
    }

    @Test
    void aNodeThatWakesAfterTheEndLoadsNothing() {
        start(3, 2);
        ClusterJob job = loading();
        send(load(job, a));
        finish(job);

        assertThatThrownBy(() -> send(load(job, b))).isInstanceOf(RefusedException.class);
        assertThat(send(getAt(b, timestamp())).hasValue()).isFalse();
    }

    @Test
    void anAbandonedRestoreLeavesNothingAndItsLateOrdersDoNothing() {
        start(3, 2);
        ClusterJob job = loading();
        send(load(job, a));
        assertThat(cluster.layout.observers().getObserversCount()).isOne();
        long start = timestamp();
        Request.Check.Builder abort = Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS);
        assertThat(send(request(a, start).setCheck(abort)).getCode()).isEqualTo(Code.ROLLED_BACK);
        order(job, JobOrder.newBuilder().setAbandon(true));
        assertThat(reach(now -> now.getState() != State.RUNNING).getState()).isEqualTo(State.ABANDONED);

        assertThat(send(prewrite(a, start, a, "late")).getCode())
                .as("its marker went with the rows")
                .isEqualTo(Code.TOO_OLD);
        assertThatThrownBy(() -> send(load(job, b))).isInstanceOf(RefusedException.class);
        assertThat(submit().getState()).isEqualTo(State.ABANDONED);
        assertThat(finish(job).getState()).isEqualTo(State.ABANDONED);
        assertThat(send(scan(timestamp())).getEntriesList()).isEmpty();
        assertThat(cluster.layout.observers().getObserversCount()).isZero();
    }

    @Test
    void aLockWhosePrimaryWasClearedByAnAbandonedRestoreIsRolledBack() {
        start(3, 2);
        ClusterJob job = loading();
        send(load(job, a));
        long start = timestamp();
        Request.Check.Builder abort = Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS);
        send(request(a, start).setCheck(abort));
        order(job, JobOrder.newBuilder().setAbandon(true));
        reach(now -> now.getState() == State.ABANDONED);

        assertThat(send(prewrite(b, start, a, "late")).getCode()).isEqualTo(Code.OK);
        assertThat(send(getAt(b, timestamp())).hasValue()).isFalse();
    }

    @Test
    void aTransactionThatBeganBeforeItIsToldThatItDidNotCommit() {
        start(3, 2);
        long start = timestamp();
        ClusterJob first = loading();
        send(load(first, a));
        order(first, JobOrder.newBuilder().setStartOver("a file is damaged"));
        ClusterJob second = reach(
                now -> now.getRound() > first.getRound() && now.getRestore().getPhase() == Phase.LOADING);
        world.run(500 * MILLI);
        send(load(second, a));
        finish(second);

        assertThat(send(request(a, start).setCheck(ABORT)).getCode()).isEqualTo(Code.ROLLED_BACK);
    }

    @Test
    void butNotIfItsCommitWasClearedWithAnAbandonedOne() {
        start(3, 2);
        long start = timestamp();
        Request.Builder deletion = prewrite(a, start, a, "");
        deletion.getPrewriteBuilder().clearValue();
        send(deletion);
        send(commit(a, start, timestamp()));
        ClusterJob job = loading();
        send(load(job, a));
        order(job, JobOrder.newBuilder().setAbandon(true));
        reach(now -> now.getState() == State.ABANDONED);

        assertThat(send(request(a, start).setCheck(ABORT)).getCode()).isIn(Code.OK, Code.TOO_OLD);
    }

    @Test
    void aBucketThatWasSetBackToBeforeItsRestoreAwaitsItsData() {
        controlNodes = 3;
        start(3, 1);
        Host survivor = followers(0).getLast();
        Hold<RaftMessage> entries =
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(survivor.port());
        ClusterJob job = loading();
        send(load(job, a));
        finish(job);
        holders(0).stream().filter(host -> !host.equals(survivor)).forEach(Script::restartEmpty);
        entries.stopCatching();
        seconds(5);
        new Rescuer(cluster).recover();
        awaitRest();

        assertThat(await(ask(leader(0), getAt(a, timestamp()))).getDetail()).contains("lost its data");
    }

    @Test
    void aRoundThatStartsOverKeepsNothingOfTheLast() {
        start(3, 2);
        ClusterJob first = loading();
        send(load(first, a));
        order(first, JobOrder.newBuilder().setStartOver("a file is damaged"));
        ClusterJob second = reach(
                now -> now.getRound() > first.getRound() && now.getRestore().getPhase() == Phase.LOADING);

        assertThatThrownBy(() -> send(load(first, a))).isInstanceOf(RefusedException.class);
        assertThat(order(first, JobOrder.newBuilder().setFinish(JobProgress.getDefaultInstance())))
                .isEqualTo(second);
        finish(second);
        assertThat(send(getAt(a, timestamp())).hasValue()).isFalse();
    }

    @Test
    void aCommitThatIsUnderWayRefusesTheRestore() {
        start(3, 2);
        long start = timestamp();
        assertThat(send(prewrite(a, start, a, "written")).getCode()).isEqualTo(Code.OK);
        submit();
        world.run(900 * MILLI);
        assertThat(send(commit(a, start, timestamp())).getCode()).isEqualTo(Code.OK);

        ClusterJob end =
                reach(now -> now.getState() != State.RUNNING || now.getRestore().getPhase() == Phase.LOADING);
        assertThat(end.getFailure()).contains("not empty");
        assertThat(value(a, timestamp())).isEqualTo("written");
        assertThat(send(getAt(b, start)).getCode()).isEqualTo(Code.OK);
    }

    @Test
    void aDeposedLeadersLeaseEndsBelowTheRestoredKeys() {
        settings = settings.with(Setting.LEASE_MILLIS, 20_000);
        controlNodes = 3;
        start(3, 1);
        Host old = leader(0);
        for (int i = 0; i < 5; i++) {
            assertThat(await(ask(old, getAt(a, timestamp()))).getCode()).isEqualTo(Code.OK);
            world.run(100 * MILLI);
        }
        old.clock().setRate(0);
        Runnable repair = isolate(old.port());
        ClusterJob job = loading();
        send(load(job, a));
        finish(job);

        CompletableFuture<Response> read = ask(old, getAt(a, timestamp()));
        world.run(100 * MILLI);
        repair.run();
        old.clock().setRate(100);
        assertValueOrRetry(await(read), "loaded");
    }

    @Test
    void aDrainedNodeThatIsSwitchedOffDoesNotCarryIt() {
        start(5, 4);
        Host drained = cluster.host(1);
        drain(drained);
        seconds(20);
        drained.crash();
        SavedKeys backup = SavedKeys.of("backup", 200, 10);
        Restorer restorer = new Restorer(cluster, history);
        restorer.restore(backup, backup.plan(), false, 0, () -> {});

        reach(job -> job.getState() == State.DONE);

        world.await(Cluster.PATIENCE, restorer::unfinished);
        backup.values().forEach((key, value) -> assertThat(get(key)).isEqualTo(value));
        drained.start();
    }

    @Test
    void anotherNodeCarriesItOnWhenTheCarrierDiesAndTheControlLeaderChanges() {
        start(5, 4);
        SavedKeys backup = SavedKeys.of("backup", 200, 10);
        Restorer restorer = new Restorer(cluster, history);
        restorer.restore(backup, backup.plan(), false, 0, () -> {});
        Host carrier = cluster.host(reach(job -> job.getCarrier() != 0
                        && !job.getProgress().getCheckpoint().isEmpty())
                .getCarrier());
        carrier.crash();
        Runnable wake = leader(Groups.CONTROL).pause();
        seconds(3);
        wake.run();

        world.await(Cluster.PATIENCE, restorer::unfinished);
        backup.values().forEach((key, value) -> assertThat(get(key)).isEqualTo(value));
        carrier.start();
    }

    @ParameterizedTest(name = "the survivor had closed: {0}")
    @ValueSource(booleans = {false, true})
    void aBucketThatARecoverySetsBackStartsTheRestoreOver(boolean closed) {
        ClusterJob first = loadAndSetBack(closed);

        ClusterJob second = reach(
                now -> now.getRound() > first.getRound() && now.getRestore().getPhase() == Phase.LOADING);
        send(load(second, a));
        assertThat(finish(second).getState()).isEqualTo(State.DONE);
        assertThat(value(a, timestamp())).isEqualTo("loaded");
    }

    @ParameterizedTest(name = "the survivor had closed: {0}")
    @ValueSource(booleans = {false, true})
    void aRestoreThatIsAbandonedAfterARecoveryLeavesAnEmptyClusterThatServes(boolean closed) {
        ClusterJob second = loadingAfter(loadAndSetBack(closed));
        send(load(second, a));
        abandon(second);

        assertServesNothingButNewKeys();
    }

    /** A recovery rebuilds the bucket from a survivor that lacks the load. */
    private ClusterJob loadAndSetBack(boolean closed) {
        controlNodes = 3;
        start(3, 1);
        Host survivor = followers(0).getLast();
        if (closed) {
            loading();
        }
        Hold<RaftMessage> entries =
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(survivor.port());
        ClusterJob first = loading();
        send(load(first, a));
        holders(0).stream().filter(host -> !host.equals(survivor)).forEach(Script::restartEmpty);
        entries.stopCatching();
        seconds(5);
        new Rescuer(cluster).recover();
        return first;
    }

    @Test
    void soItDoesIfTheControlGroupWasLostToo() {
        abandon(loadingAfter(recoverAllWhileLoading(() -> {})));

        assertServesNothingButNewKeys();
    }

    @Test
    void soItDoesBeforeTheRestoreHasClosedTheBucketsAgain() {
        List<Hold<Request>> timestamps = new ArrayList<>();
        ClusterJob first = recoverAllWhileLoading(() ->
                timestamps.add(hold(Request.class, request -> request.getAdmin().hasAdvanceOracle())));
        abandon(reach(now -> now.getRound() > first.getRound()));
        timestamps.forEach(Hold::release);

        assertServesNothingButNewKeys();
    }

    @Test
    void soItDoesIfItIsAbandonedDuringTheRecovery() {
        controlNodes = 3;
        replicas = 1;
        start(2, 2);
        ClusterJob job = loading();
        restartEmpty(leader(0));
        seconds(5);
        Rescuer rescuer = new Rescuer(cluster);
        Hold<Request> reports =
                hold(Request.class, request -> request.getAdmin().hasRecoveryReport());
        rescuer.begin(rescuer.recovery.plan(rescuer.recovery.suspects()).orElseThrow());
        order(job, JobOrder.newBuilder().setAbandon(true));
        reports.release();
        reach(now -> now.getState() == State.ABANDONED);
        awaitRest();

        assertServesNothingButNewKeys();
    }

    @Test
    void soItDoesIfTheBucketHadNoSurvivor() {
        controlNodes = 3;
        replicas = 1;
        start(2, 2);
        ClusterJob first = loading();
        restartEmpty(leader(0));
        seconds(5);
        new Rescuer(cluster).recover();
        abandon(loadingAfter(first));

        assertServesNothingButNewKeys();
    }

    @Test
    void aRangeThatHadLostItsDataAwaitsItAfterAWholeRestoreIsStartedOverAndAbandoned() {
        loseBucketZero();
        ClusterJob first = loading();
        order(first, JobOrder.newBuilder().setStartOver("a file is damaged"));
        abandon(loadingAfter(first));

        assertThat(await(ask(leader(0), getAt(a, timestamp()))).getDetail()).contains("lost its data");
    }

    /** To the survivor, a restore that was under way looks just like one that went on to its end without it. */
    @Test
    void aRestoreThatFailsAfterTheControlGroupWasLostLeavesRebuiltBucketsClosed() {
        failAfterLossOfControl();

        assertThat(await(ask(leader(0), getAt(a, timestamp()))).getDetail()).contains("lost its data");
    }

    @Test
    void onlyARefillOfAllBucketsFromItsBackupRepeatsIt() {
        failAfterLossOfControl();
        Predicate<RestorePlan.Builder> repeats = refill -> Restorations.repeatsFailed(refill, cluster.layout);
        KeyGap.Builder all = KeyGap.newBuilder().setLast(Range.ALL.last());
        KeyGap.Builder half = KeyGap.newBuilder().setLast(Range.of(0, 1).last());

        assertThat(repeats)
                .accepts(PLAN.toBuilder().addRanges(all).setUrl("moved"))
                .rejects(
                        PLAN.toBuilder().addRanges(half),
                        PLAN.toBuilder().addRanges(all).setBackup("other"));

        ClusterJob again = loading();
        send(load(again, b));
        assertThat(finish(again).getState()).isEqualTo(State.DONE);
        assertThat(value(b, timestamp())).isEqualTo("loaded");
        assertThat(cluster.layout.observers().getObserversCount()).isOne();
        assertThat(repeats).rejects(PLAN.toBuilder().addRanges(all));
    }

    private void failAfterLossOfControl() {
        start(3, 2);
        ClusterJob first = loading();
        send(load(first, a));
        cluster.hosts().subList(0, 2).forEach(Script::restartEmpty);
        seconds(5);
        Rescuer rescuer = new Rescuer(cluster);
        var plan = rescuer.recovery.plan(rescuer.recovery.suspects()).orElseThrow();
        rescuer.begin(plan);
        order(first, JobOrder.newBuilder().setFail("the backup is gone"));
        rescuer.await(plan);
        reach(now -> now.getState() == State.FAILED);
        awaitRest();
    }

    private ClusterJob recoverAllWhileLoading(Runnable beforeRecovery) {
        start(3, 2);
        ClusterJob job = loading();
        send(load(job, a));
        cluster.hosts().subList(0, 2).forEach(Script::restartEmpty);
        seconds(5);
        beforeRecovery.run();
        new Rescuer(cluster).recover();
        return job;
    }

    private ClusterJob loadingAfter(ClusterJob earlier) {
        ClusterJob job = reach(
                now -> now.getRound() > earlier.getRound() && now.getRestore().getPhase() == Phase.LOADING);
        world.run(500 * MILLI);
        return job;
    }

    private void abandon(ClusterJob job) {
        order(job, JobOrder.newBuilder().setAbandon(true));
        reach(now -> now.getState() == State.ABANDONED);
        awaitRest();
    }

    private void assertServesNothingButNewKeys() {
        assertThat(await(ask(leader(0), getAt(a, timestamp()))).getCode())
                .as("the bucket serves")
                .isEqualTo(Code.OK);
        assertThat(send(scan(timestamp())).getEntriesList()).isEmpty();
        put(a, "new");
        assertThat(get(a)).isEqualTo("new");
    }

    @Test
    void aRangeThatAwaitsItsDataTakesNoWriteUntilItIsRefilled() {
        RestorePlan refill = loseBucketZero().setUrl("backup").build();
        assertThat(await(ask(leader(0), prewrite(a, timestamp(), a, "1"))).getCode())
                .isEqualTo(Code.RETRY);
        ClusterJob abandoned = loading(refill);
        send(load(abandoned, a, "stale"));
        order(abandoned, JobOrder.newBuilder().setAbandon(true));
        reach(now -> now.getState() == State.ABANDONED);
        assertThat(await(ask(leader(0), getAt(a, timestamp()))).getDetail()).contains("lost its data");

        ClusterJob job = loading(refill);
        send(load(job, a));
        assertThat(await(ask(leader(0), getAt(a, timestamp()))).getCode()).isEqualTo(Code.RETRY);
        put(b, "served meanwhile");
        finish(job);
        assertThat(value(a, timestamp())).isEqualTo("loaded");
    }

    @Test
    void aRangeThatWasOpenedEmptyIsNotRefilled() {
        RestorePlan.Builder range = loseBucketZero();
        submit(range.build());
        reach(now -> now.getState() == State.DONE);
        assertThat(get(a)).isNull();

        long late = submit(range.setUrl("backup").build()).getId();
        ClusterJob end = reach(now -> now.getId() == late && now.getRestore().getPhase() != Phase.CLOSING);
        assertThat(end.getFailure()).contains("has been opened");
        assertThat(get(a)).isNull();
    }

    @Test
    void aBucketThatWasSetBackIntoItsRestoreStaysClosedIfItsRefillIsAbandonedAtOnce() {
        controlNodes = 3;
        start(3, 1);
        ClusterJob job = loading();
        Host survivor = followers(0).getLast();
        Hold<RaftMessage> entries =
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(survivor.port());
        send(load(job, a));
        finish(job);
        holders(0).stream().filter(host -> !host.equals(survivor)).forEach(Script::restartEmpty);
        entries.stopCatching();
        seconds(5);
        new Rescuer(cluster).recover();
        awaitRest();

        Runnable reconnect = isolate(leader(0).port());
        ClusterJob refill = submit(RestorePlan.newBuilder()
                .setUrl("backup")
                .addRanges(KeyGap.newBuilder().setLast(Range.ALL.last()))
                .build());
        order(refill, JobOrder.newBuilder().setAbandon(true));
        reach(now -> now.getState() == State.ABANDONED);
        reconnect.run();
        awaitRest();
        assertThat(await(ask(leader(0), getAt(a, timestamp()))).getDetail()).contains("lost its data");
    }

    @Test
    void anOracleThatIsRebuiltDuringItResumesAboveItsTimestamp() {
        controlNodes = 3;
        start(3, 1);
        ClusterJob job = loading(PLAN.toBuilder()
                .setBackupTimestamp(timestamp() + Timestamps.ofMillis(3_600_000))
                .build());
        cluster.hosts().subList(0, 3).forEach(Host::destroy);
        new Rescuer(cluster).recover();

        send(load(job, a));
        finish(job);
        assertThat(value(a, timestamp())).isEqualTo("loaded");
    }

    /** In the same round, a carrier would go on from a checkpoint whose keys are lost. */
    @Test
    void aControlGroupThatIsSetBackToBeforeTheLoadingStartsTheRestoreOver() {
        start(3, 1);
        Host survivor = followers(Groups.CONTROL).getLast();
        submit(PLAN);
        world.run(200 * MILLI);
        survivor.crash();
        ClusterJob first = reach(now -> now.getRestore().getPhase() == Phase.LOADING);
        cluster.running().forEach(Script::restartEmpty);
        survivor.start();
        seconds(5);
        new Rescuer(cluster).recover();

        ClusterJob second = reach(now -> now.getRestore().getPhase() == Phase.LOADING);
        assertThat(second.getId()).isEqualTo(first.getId());
        assertThat(second.getRound()).isGreaterThan(first.getRound());
        assertThat(finish(second).getState()).isEqualTo(State.DONE);
    }

    @Test
    void theTableKeepsTheWholeRestoreThroughAnyNumberOfLaterOnes() {
        start(3, 2);
        long whole = finish(loading()).getId();
        for (int i = 0; i < 8; i++) {
            RestorePlan.Builder refill = PLAN.toBuilder()
                    .addRanges(KeyGap.newBuilder().setLast(Range.of(0, 1).last()));
            long id = submit(refill.build()).getId();
            reach(now -> now.getId() == id && now.getState() != State.RUNNING);
        }

        AdminRequest.Builder ask = AdminRequest.newBuilder().setJob(JobOrder.getDefaultInstance());
        assertThat(send(Request.newBuilder().setAdmin(ask)).getJobsList())
                .map(ClusterJob::getId)
                .contains(whole)
                .hasSizeBetween(5, 6);
    }

    private RestorePlan.Builder loseBucketZero() {
        controlNodes = 3;
        replicas = 1;
        start(2, 2);
        restartEmpty(leader(0));
        seconds(5);
        new Rescuer(cluster).recover();
        awaitRest();
        return RestorePlan.newBuilder()
                .addRanges(KeyGap.newBuilder().setLast(Range.of(0, 1).last()));
    }

    private List<Host> holders(int bucket) {
        return new ArrayList<>(
                cluster.layout.replicas(bucket).stream().map(cluster::host).toList());
    }

    private ClusterJob submit(RestorePlan plan) {
        ClusterJob newest = order(ClusterJob.getDefaultInstance(), JobOrder.newBuilder());
        return order(
                newest == null ? ClusterJob.getDefaultInstance() : newest,
                JobOrder.newBuilder()
                        .setSubmit(ClusterJob.newBuilder().setAttended(true).setRestore(plan)));
    }

    /** As the first command of the cluster sends it. */
    private ClusterJob submit() {
        return order(
                ClusterJob.getDefaultInstance(),
                JobOrder.newBuilder()
                        .setSubmit(ClusterJob.newBuilder().setAttended(true).setRestore(PLAN)));
    }

    private ClusterJob loading() {
        return loading(PLAN);
    }

    private ClusterJob loading(RestorePlan plan) {
        submit(plan);
        ClusterJob job = reach(now -> now.getRestore().getPhase() == Phase.LOADING);
        world.run(500 * MILLI);
        return job;
    }

    private ClusterJob finish(ClusterJob job) {
        order(job, JobOrder.newBuilder().setFinish(JobProgress.getDefaultInstance()));
        return reach(now -> now.getState() != State.RUNNING);
    }

    private ClusterJob reach(Predicate<ClusterJob> wanted) {
        for (long end = world.now() + Cluster.PATIENCE; ; world.run(20 * MILLI)) {
            ClusterJob job = order(ClusterJob.getDefaultInstance(), JobOrder.newBuilder());
            if (job != null && wanted.test(job)) {
                return job;
            }
            assertThat(world.now()).as("the job goes on from %s", job).isLessThan(end);
        }
    }

    private ClusterJob order(ClusterJob job, JobOrder.Builder order) {
        AdminRequest.Builder admin = AdminRequest.newBuilder().setJob(order.setRound(job.getRound()));
        return Restorations.newest(send(Request.newBuilder().setAdmin(admin)).getJobsList());
    }

    private String value(String key, long timestamp) {
        return send(getAt(key, timestamp)).getValue().toStringUtf8();
    }

    private static Request.Builder scan(long timestamp) {
        return Request.newBuilder()
                .setKey(Keys.startOf(0))
                .setTimestamp(timestamp)
                .setScan(Request.Scan.getDefaultInstance());
    }

    private static Request.Builder load(ClusterJob job, String key) {
        return load(job, key, "loaded");
    }

    private static Request.Builder load(ClusterJob job, String key, String value) {
        Response.Entry entry = Response.Entry.newBuilder()
                .setKey(Recorded.encode(key))
                .setValue(ByteString.copyFromUtf8(value))
                .build();
        return LoadPage.request(List.of(entry), job.getRound());
    }
}
