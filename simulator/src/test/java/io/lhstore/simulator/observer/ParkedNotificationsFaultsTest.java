package io.lhstore.simulator.observer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.client.engine.observe.Feed;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.LostSweepsScript;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A notification that comes back with a survivor or a backup may have had its run, so it waits for an operator. */
@NullMarked
class ParkedNotificationsFaultsTest extends LostSweepsScript {
    private static final String NAME = "index";
    private static final List<String> MANY = keys("page", 600);

    /** The key of each run that has committed. */
    private final List<ByteString> runs = new ArrayList<>();

    private int parkedRows;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSurvivorsAreNotRunAgainUntilTheOperatorSaysSo(boolean shelved) {
        if (shelved) {
            settings = settings.with(Setting.NOTIFICATION_BYTES, 16_000);
        }
        loseBucketAfterItsRuns();

        assertParked(MANY);
        assertRunOnceMore(MANY);
    }

    @Test
    void aChangeAfterTheRecoveryHasItsRun() {
        loseBucketAfterItsRuns();
        awaitIdle();
        store("new", MANY.subList(0, 5));

        awaitIdle();
        assertThat(runs).containsExactlyInAnyOrderElementsOf(encoded(MANY.subList(0, 5)));
        assertThat(parked()).isEqualTo(MANY.size());
    }

    @Test
    void parkingGoesOnAfterACrashAndThroughSplits() {
        settings = settings.with(Setting.NOTIFICATION_BYTES, 16_000).with(Setting.BATCH_BYTES, 8192);
        Runnable awaitRecovery = beginToRecoverAfterItsRuns();
        until("it has parked some", () -> parkedRows > 50);
        Host leader = cluster.leader(0).orElseThrow();
        assertThat(parkedRows).isLessThan(MANY.size());
        leader.crash();
        leader.start();
        trustBesideEmptied(leader::equals);
        awaitRecovery.run();
        growTo(3);

        assertParked(MANY);
        assertRunOnceMore(MANY);
    }

    @Test
    void aRefillsAreParkedToo() {
        List<String> lost = refillAfterRuns(2);

        assertParked(lost);
        assertRunOnceMore(lost);
    }

    @Test
    void aRefillOfAllBucketsParksNothingSinceNoRunHasLeftATrace() {
        List<String> lost = refillAfterRuns(1);

        awaitIdle();
        assertThat(runs).containsExactlyInAnyOrderElementsOf(encoded(lost));
    }

    @Test
    void aBackupHasThemAndTheirObserversDropEndsThem() {
        List<String> lost = refillAfterRuns(2);
        awaitIdle();
        long snapshot = timestamp();
        assertThat(await(on(someone, () -> Backlogs.observersAt(someone.engine, snapshot))))
                .extracting(ObserverDefinition::getName)
                .contains(Parked.nameFor(NAME));
        Set<ByteString> listed = new HashSet<>();
        for (ByteString next = Keys.startOf(0); !next.isEmpty(); ) {
            ByteString from = next;
            BucketBacklog page = await(on(someone, () -> Backlogs.page(someone.engine, from, snapshot)));
            listed.addAll(page.getNoticesList());
            next = page.getResume();
        }
        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(encoded(lost).stream()
                        .map(key -> Notices.notice(Parked.nameFor(NAME), key))
                        .toList());

        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDropObserver(NAME)));
        eventually("both are gone", () -> survey().stream().allMatch(bucket -> bucket.getObserversCount() == 0));
    }

    private void startObserved(int nodes, int buckets) {
        controlNodes = 3;
        start(nodes, buckets);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder()
                                .setName(NAME)
                                .setColumnPrefix(ByteString.copyFromUtf8("")))));
        seconds(2);
        store("old", MANY);
        seconds(2);
    }

    private void runAll() {
        hire(NAME);
        awaitIdle();
        assertThat(runs).hasSameSizeAs(MANY);
        runs.clear();
    }

    private void loseBucketAfterItsRuns() {
        beginToRecoverAfterItsRuns().run();
    }

    /** Returns what waits for the recovery's end. */
    private Runnable beginToRecoverAfterItsRuns() {
        startObserved(5, 1);
        List<Host> doomed = List.of(leader(0), followers(0).getLast());
        List<Integer> lost = doomed.stream().map(this::id).toList();
        Host survivor = followers(0).getFirst();
        survivor.crash();
        runAll();
        doomed.forEach(Host::destroy);
        survivor.start();
        cluster.watchRows(change -> parkedRows += change instanceof RowChange.Version row
                        && KeyKind.of(row.key()) == KeyKind.SHELVED
                        && Parked.isName(Notices.observer(row.key()))
                ? 1
                : 0);
        Rescuer rescuer = new Rescuer(cluster);
        var plan = rescuer.recovery.plan(lost).orElseThrow();
        rescuer.begin(plan);
        return () -> rescuer.await(plan);
    }

    /** Returns the keys of bucket 0, which is refilled from a backup that has their notifications. */
    private List<String> refillAfterRuns(int buckets) {
        replicas = 1;
        startObserved(2, buckets);
        List<String> lost = MANY.stream().filter(key -> bucketOf(key) == 0).toList();
        long backup = timestamp();
        List<Response.Entry> entries = encoded(lost).stream()
                .flatMap(key -> Stream.of(
                        Response.Entry.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8("old")),
                        Response.Entry.newBuilder().setKey(Notices.notice(NAME, key))))
                .map(Response.Entry.Builder::build)
                .sorted(Comparator.comparing(Response.Entry::getKey, Keys.ORDER))
                .toList();
        runAll();
        restartEmpty(leader(0));
        seconds(5);
        new Rescuer(cluster).recover();
        finishLoading(beginRefill(Range.of(0, buckets - 1), backup), entries);
        return lost;
    }

    private void assertParked(List<String> keys) {
        awaitIdle();
        assertThat(runs).as("the runs that were repeated").doesNotContainAnyElementsOf(encoded(keys));
        assertThat(parked()).isEqualTo(keys.size());
        runs.clear();
    }

    private void assertRunOnceMore(List<String> keys) {
        hire(Parked.nameFor(NAME));
        eventually("none is parked", () -> parked() == 0);
        awaitIdle();
        assertThat(runs).containsExactlyInAnyOrderElementsOf(encoded(keys));
    }

    private void hire(String observer) {
        Client worker = client();
        worker.submit(() -> new Feed(
                        worker.engine,
                        observer,
                        observer.hashCode(),
                        16,
                        notice -> run(worker.engine.beginRun(), notice))
                .start());
    }

    private CompletableFuture<?> run(Txn txn, ByteString notice) {
        boolean isParked = Parked.isName(Notices.observer(notice));
        return txn.start()
                .thenCompose(start -> {
                    Writes writes = new Writes();
                    writes.delete(notice);
                    if (isParked) {
                        writes.delete(Notices.trigger(NAME, Notices.subject(notice), start));
                    }
                    return txn.commit(writes);
                })
                .thenRun(() -> {
                    if (!isParked) {
                        runs.add(Notices.subject(notice));
                    }
                });
    }

    private void awaitIdle() {
        eventually("the observer is idle", () -> Backlogs.wasIdleBetween(survey(), survey()));
        seconds(1);
    }

    private long parked() {
        return survey().stream()
                .flatMap(bucket -> bucket.getObserversList().stream())
                .mapToLong(BucketBacklog.Observer::getParked)
                .sum();
    }

    private List<BucketBacklog> survey() {
        return await(on(someone, () -> Backlogs.ofAll(someone.engine)));
    }

    private static List<ByteString> encoded(List<String> keys) {
        return keys.stream().map(Recorded::encode).toList();
    }
}
