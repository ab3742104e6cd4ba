package io.lhstore.simulator.observer;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.admin.Recovery;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.client.engine.observe.Feed;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.TakeWork;
import io.lhstore.protocol.wire.WorkItem;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backlogs that are many times their memory. */
class ShelfFaultsTest extends Script {
    private static final String NAME = "watch";

    private final List<ByteString> tried = new ArrayList<>();
    private final List<ByteString> handled = new ArrayList<>();

    private final List<Client> workers = new ArrayList<>();

    @AfterEach
    void dismiss() {
        workers.forEach(worker -> worker.loop.end());
    }

    @BeforeEach
    void littleMemory() {
        settings = settings.with(Setting.NOTIFICATION_BYTES, 6000).with(Setting.BATCH_BYTES, 20_000);
    }

    @Test
    void aSplitLeavesEachNotificationWithItsKey() {
        start(3, 1);
        define("c");
        List<ByteString> all = writeRows("row", 60);
        seconds(1);
        growTo(cluster.layout.buckets() + 3);
        seconds(2);

        long snapshot = timestamp();
        long first = 0;
        do {
            BucketBacklog bucket = await(ask(first, 0));
            Range range = new Range(first, bucket.getLastPosition());
            List<ByteString> own = all.stream()
                    .filter(notice -> range.contains(Keys.position(notice)))
                    .toList();
            assertThat(listed(range, snapshot)).containsExactlyInAnyOrderElementsOf(own);
            assertThat(bucket.getObservers(0).getPending()).isEqualTo(own.size());
            first = range.last() + 1;
        } while (first != 0);

        hire(_ -> false);
        until("all are handled", () -> handled.size() >= all.size());
        seconds(3);
        assertThat(handled).containsExactlyInAnyOrderElementsOf(all);
        assertThat(Backlogs.isEmpty(survey())).isTrue();
    }

    @Test
    void aListingEndsThoughItsRowGainsNotificationsBetweenAnyTwoPages() {
        start(3, 1);
        define("c");
        long snapshot = hold();
        ByteString from = Keys.startOf(0);
        for (int page = 1; !from.isEmpty(); page++) {
            assertThat(page).isLessThan(5);
            IntStream.range(100 * page, 100 * page + 60).forEach(column -> put("queue/c" + column, ""));
            seconds(1);
            ByteString asked = from;
            from = await(on(someone, () -> Backlogs.page(someone.engine, asked, snapshot)))
                    .getResume();
        }
    }

    @Test
    void notificationsCostAScanNoPages() {
        start(3, 1);
        int without = pagesOfAScanAfterWriting("first");
        define("c");

        assertThat(pagesOfAScanAfterWriting("second"))
                .as("the pages beside notifications")
                .isLessThanOrEqualTo(without + 1);
    }

    private int pagesOfAScanAfterWriting(String value) {
        IntStream.range(100, 170).forEach(column -> put("queue/c" + column, value));
        seconds(1);
        int[] pages = {0};
        cluster.wires.tap((from, _, frame) -> {
            if (from.endpoint().equals(someone)) {
                pages[0] += (int) frame.getRequestsList().stream()
                        .filter(Request::hasScan)
                        .count();
            }
            return frame;
        });
        Recorded reader = begin(someone);
        assertThat(await(on(someone, () -> reader.scan(1000)))).hasSize(70);
        return pages[0];
    }

    @Test
    void workersGetTheNotificationsBeyondALostStretch() {
        start(3, 1);
        define("c");
        List<ByteString> all = writeRows("row", 60);
        seconds(1);
        Range lost = new Range(1, 2);
        cluster.hosts().forEach(host -> host.disk().rows().rot(Span.of(lost), 1));

        hire(_ -> false);
        seconds(20);

        cluster.hosts().forEach(host -> host.disk().rows().write(0, List.of(new RowChange.Clear(lost))));
        assertThat(handled).containsExactlyInAnyOrderElementsOf(all);
    }

    @Test
    void aSurveyCountsACommitWhoseLockIsLeft() {
        start(3, 2);
        define("c");
        commitOnlyThePrimary();

        assertThat(pending()).isOne();
    }

    @Test
    void aRedefinedObserverIsNotToldOfACommitFromBeforeTheDrop() {
        start(3, 2);
        define("c");
        commitOnlyThePrimary();
        drop();
        assertThat(survey())
                .as("with which a client ends its drop")
                .allMatch(bucket -> bucket.getObserversCount() == 0);
        assertASuccessorHasNothing();
    }

    /** Otherwise a backup of a snapshot from before the drop would wait for that lock's lease. */
    @Test
    void aSurveySettlesTheDecidedLocksFromBeforeADrop() {
        start(3, 2);
        define("c");
        commitOnlyThePrimary();
        drop();
        assertThat(locks()).isPositive();

        survey();
        seconds(1);

        assertThat(locks()).isZero();
    }

    @Test
    void norIsOneThatIsDefinedBeforeTheDropReturns() {
        start(3, 2);
        define("c");
        commitOnlyThePrimary();
        drop();
        assertASuccessorHasNothing();
    }

    @Test
    void butItIsToldOfALaterCommitWhoseLockIsFromBeforeTheDrop() {
        start(3, 2);
        define("c");
        long start = timestamp();
        send(prewrite("page/c", start, "page/c", ""));
        drop();
        define("c");
        assertThat(send(commit("page/c", start, timestamp())).getCode()).isEqualTo(Response.Code.OK);

        assertThat(pending()).isOne();
    }

    private void assertASuccessorHasNothing() {
        define("c");
        until("the lock has gone", () -> locks() == 0);
        seconds(2);

        assertThat(pending()).as("the successor's backlog").isZero();
    }

    private void commitOnlyThePrimary() {
        long start = timestamp();
        for (String key : List.of("primary/x", "page/c")) {
            assertThat(send(prewrite(key, start, "primary/x", "")).getCode()).isEqualTo(Response.Code.OK);
        }
        assertThat(pending()).as("before the commit").isZero();
        assertThat(send(commit("primary/x", start, timestamp())).getCode()).isEqualTo(Response.Code.OK);
    }

    private long pending() {
        return survey().stream()
                .mapToLong(bucket -> bucket.getObservers(0).getPending())
                .sum();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTeamGetsItsWorkThoughAnothersFillsTheMemory(boolean otherTakesItsWork) {
        start(3, 1);
        define("c");
        List<ByteString> others = writeRows("b", 150);
        List<ByteString> own = writeRows("a", 20);
        List<ByteString> done = new ArrayList<>();
        for (long end = world.now() + 30 * SECOND; done.size() < own.size() && world.now() < end; ) {
            if (otherTakesItsWork) {
                var _ = ask(leader(0), takeWork("b", 1000));
            }
            for (WorkItem item : await(ask(leader(0), takeWork("a", 4))).getWorkList()) {
                Writes run = new Writes();
                run.delete(item.getNotice());
                await(on(someone, () -> someone.engine.begin().commit(run)));
                done.add(item.getNotice());
            }
        }

        assertThat(done).containsExactlyInAnyOrderElementsOf(own);
        assertAllRunOnce(others);
    }

    private static Request.Builder takeWork(String team, int limit) {
        return Request.newBuilder()
                .setTakeWork(TakeWork.newBuilder()
                        .setObserver(NAME)
                        .setWorker(team.hashCode())
                        .setLimit(limit)
                        .addRows(ByteString.copyFromUtf8(team)));
    }

    @Test
    void aSnapshotHasNoLaterNotificationAndNoneTwice() {
        start(3, 1);
        define("c");
        List<ByteString> early = writeRows("early", 7);
        long between = hold();
        List<ByteString> all = new ArrayList<>(early);
        all.addAll(writeRows("late", 40));
        long after = timestamp();
        hire(_ -> true);
        seconds(5);

        assertThat(listed(Range.ALL, between)).containsExactlyInAnyOrderElementsOf(early);
        assertThat(listed(Range.ALL, after)).containsExactlyInAnyOrderElementsOf(all);
    }

    @Test
    void runsBetweenThePagesOfAListingHideNothing() {
        settings = settings.with(Setting.BATCH_BYTES, 500);
        start(3, 1);
        define("c");
        List<ByteString> all = writeRows("row/c", 30);
        long snapshot = hold();
        List<ByteString> listed = new ArrayList<>();
        BucketBacklog page = BucketBacklog.newBuilder()
                .setResume(Keys.startOf(Keys.position(all.getFirst())))
                .build();
        while (KeyKind.of(page.getResume()) != KeyKind.SHELVED) {
            ByteString from = page.getResume();
            page = await(on(someone, () -> Backlogs.page(someone.engine, from, snapshot)));
            listed.addAll(page.getNoticesList());
            assertThat(page.getResume()).isNotEmpty();
        }
        hire(_ -> false);
        until("all are handled", () -> handled.size() >= all.size());
        seconds(1);

        listed.addAll(listed(page.getResume(), page.getLastPosition(), snapshot));
        assertThat(listed).hasSameElementsAs(all);
    }

    @Test
    void aSnapshotKeepsADroppedObserverAndItsBacklog() {
        start(3, 1);
        define("c");
        List<ByteString> all = writeRows("row", 40);
        long before = hold();
        drop();
        long dropped = timestamp();
        define("other");
        for (int look = 0; look < 2; look++) {
            assertThat(listed(Range.ALL, before)).containsExactlyInAnyOrderElementsOf(all);
            assertThat(listed(Range.ALL, dropped)).isEmpty();
            assertThat(await(ask(0, before)).getInSnapshot().getObserversList()).containsExactly(definition("c"));
            hire(_ -> false);
            seconds(2);
        }
        assertThat(await(ask(0, timestamp())).getInSnapshot().getObserversList())
                .containsExactly(definition("other"));
        assertThat(tried).isEmpty();
        assertThat(Backlogs.isEmpty(survey())).isTrue();
    }

    @Test
    void aLockThatIsCommittedAfterADropStillBelongsToTheSnapshotsBefore() {
        start(3, 1);
        define("c");
        long start = timestamp();
        send(prewrite("primary/", start, "primary/", "v"));
        send(prewrite("row/c", start, "primary/", "v"));
        send(commit("primary/", start, timestamp()));
        long before = hold();
        drop();

        assertThat(locks()).isPositive();
        assertThat(listed(Range.ALL, before)).containsExactly(Notices.notice(NAME, Recorded.encode("row/c")));
        assertThat(listed(Range.ALL, timestamp())).isEmpty();
    }

    @Test
    void keysThatFailKeepTheirAgeAndRestAndLetOthersThrough() {
        start(3, 1);
        define("c");
        long began = timestamp();
        List<ByteString> bad = writeRows("bad", 60);
        long written = timestamp();
        hire(bad::contains);
        seconds(60);
        tried.clear();
        List<ByteString> good = writeRows("good", 20);
        seconds(60);

        assertThat(handled).containsExactlyInAnyOrderElementsOf(good);
        assertThat(bad)
                .allSatisfy(notice ->
                        assertThat(Collections.frequency(tried, notice)).isBetween(1, 20));
        assertThat(survey().stream()
                        .mapToLong(bucket -> bucket.getObservers(0).getOldest())
                        .min()
                        .orElseThrow())
                .isBetween(began, written);
    }

    @Test
    void whatAReplicaKeepsInMemoryDoesNotGrowWithTheBacklog() {
        settings = settings.with(Setting.CHECKPOINT_BYTES, 2000);
        start(3, 1);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName(NAME))));
        seconds(1);
        for (int batch = 0; batch < 20; batch++) {
            Writes triggers = new Writes();
            Txn txn = someone.engine.begin();
            long start = await(on(someone, txn::start));
            for (int i = 0; i < 100; i++) {
                triggers.delete(Notices.trigger(NAME, Recorded.encode("one/" + batch + "." + i), start));
            }
            await(on(someone, () -> txn.commit(triggers)));
            world.run(SECOND / 2);
        }
        for (int i = 0; i < 200; i++) {
            put("other/", "checkpoints come with the log's growth");
        }
        seconds(2);

        assertThat(survey().stream()
                        .mapToLong(bucket -> bucket.getObservers(0).getPending())
                        .sum())
                .isEqualTo(2000);
        assertThat(cluster.running())
                .allSatisfy(host ->
                        assertThat(host.disk().rows().checkpoint().size()).isBetween(1, 6000));
    }

    @Test
    void theStandInPrimaryOfALargeTransactionNotifiesNobody() {
        start(3, 1);
        define("");
        long start = timestamp();
        ByteString standIn = ReservedRows.standIn(start);
        Request.Builder request = Request.newBuilder().setKey(standIn).setTimestamp(start);
        send(request.setPrewrite(Request.Prewrite.newBuilder().setPrimary(standIn)));
        assertThat(send(request.setCommit(Request.Commit.newBuilder().setCommit(timestamp())))
                        .getCode())
                .isEqualTo(Response.Code.OK);
        put("row/c", "v");

        assertThat(listed(Range.ALL, timestamp())).containsExactly(Notices.notice(NAME, Recorded.encode("row/c")));
    }

    @Test
    void aBackupOfASnapshotDuringADropHasNoObserverWithHalfABacklog() {
        controlNodes = 3;
        start(3, 3);
        define("c");
        List<ByteString> all = writeRows("row", 12);
        long before = hold();
        long during = holdDuringADropOf(all);

        assertThat(await(ask(0, during)).getInSnapshot().getObserversList()).containsExactly(definition("c"));
        assertThat(listed(Range.ALL, during).size()).isBetween(1, all.size() - 1);
        // The first bucket to answer is one that had yet to hear of the drop.
        Hold<Request> others =
                hold(Request.class, request -> request.hasAskBacklog() && Keys.position(request.getKey()) != 0);
        CompletableFuture<List<ObserverDefinition>> saved =
                on(someone, () -> Backlogs.observersAt(someone.engine, during));
        seconds(1);
        others.release();
        assertThat(await(saved)).isEmpty();
        assertThat(await(on(someone, () -> Backlogs.observersAt(someone.engine, before))))
                .containsExactly(definition("c"));
        assertThat(listed(Range.ALL, before)).containsExactlyInAnyOrderElementsOf(all);
    }

    @Test
    void onlyASnapshotDuringADropIsTorn() {
        controlNodes = 3;
        start(3, 3);
        define("c");
        List<ByteString> all = writeRows("row", 12);
        long before = hold();
        long during = holdDuringADropOf(all);
        long after = hold();

        for (int look = 0; look < 2; look++) {
            assertThat(listed(Range.ALL, during).size()).isBetween(1, all.size() - 1);
            assertThat(isRefused(during)).isTrue();
            assertThat(await(on(someone, () -> Backlogs.observersAt(someone.engine, during))))
                    .isEmpty();
            assertThat(isRefused(before)).isFalse();
            assertThat(listed(Range.ALL, before)).containsExactlyInAnyOrderElementsOf(all);
            assertThat(isRefused(after)).isFalse();
            assertThat(listed(Range.ALL, after)).isEmpty();
            // The same definition once more hides nothing.
            define("c");
        }
    }

    @Test
    void aSnapshotIsTornBeforeTheLastBucketHearsOfTheDropButNotDuringADefinition() {
        controlNodes = 3;
        start(3, 3);
        Hold<PeerMessage> table =
                hold(PeerMessage.class, PeerMessage::hasDirective).to(leader(0).port());
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(definition("c"))));
        seconds(1);
        assertThat(survey()).extracting(BucketBacklog::getObserversCount).contains(0, 1);
        assertThat(isRefused(hold())).isFalse();
        table.release();
        define("c");

        table = hold(PeerMessage.class, PeerMessage::hasDirective).to(leader(0).port());
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDropObserver(NAME)));
        seconds(1);
        assertThat(survey()).extracting(BucketBacklog::getObserversCount).contains(0, 1);
        assertThat(isRefused(hold())).isTrue();
        table.release();
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", "other"})
    void aBucketThatHearsOfADropAndARedefinitionAtOnceAppliesBoth(String prefix) {
        controlNodes = 3;
        start(3, 3);
        define("c");
        List<ByteString> all = writeRows("row", 60);
        long before = hold();
        Hold<PeerMessage> table = dropUnheardByTheFirstBucket();
        long dropping = hold();
        defineUnheard(prefix);
        long redefining = hold();
        for (long torn : List.of(dropping, redefining)) {
            assertThat(listed(Range.ALL, torn).size()).isBetween(1, all.size() - 1);
            assertThat(isRefused(torn)).isTrue();
            assertThat(savedAt(torn)).isEmpty();
        }
        table.release();
        seconds(3);

        assertThat(Backlogs.isEmpty(survey())).isTrue();
        assertThat(listed(Range.ALL, timestamp())).isEmpty();
        assertThat(savedAt(timestamp())).containsExactly(definition(prefix));
        assertThat(listed(Range.ALL, before)).containsExactlyInAnyOrderElementsOf(all);
        assertThat(savedAt(before)).containsExactly(definition("c"));
        assertThat(isRefused(before)).isFalse();
        for (long torn : List.of(dropping, redefining)) {
            assertThat(isRefused(torn)).isTrue();
            assertThat(savedAt(torn)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSnapshotWithTwoObserversOfOneNameIsTornWhicheverAnswersFirst(boolean lateOne) {
        controlNodes = 3;
        start(3, 3);
        define("c");
        writeRows("row", 12);
        Hold<PeerMessage> table = dropUnheardByTheFirstBucket();
        defineUnheard("c");
        long snapshot = hold();

        Hold<Request> others = hold(
                Request.class, request -> request.hasAskBacklog() && (Keys.position(request.getKey()) != 0) == lateOne);
        CompletableFuture<List<ObserverDefinition>> saved =
                on(someone, () -> Backlogs.observersAt(someone.engine, snapshot));
        seconds(1);
        others.release();
        assertThat(await(saved)).isEmpty();
        table.release();
    }

    @Test
    void aBucketAppliesADropAndARedefinitionThatItHearsOfTogetherWithARecovery() {
        controlNodes = 3;
        start(3, 3);
        define("c");
        writeRows("row", 12);
        Hold<RaftMessage> entries = hold(RaftMessage.class, message -> message.getGroup() == 0);
        List<Host> doomed = cluster.hosts().subList(0, 2);
        List<Integer> ids = doomed.stream().map(this::id).toList();
        seconds(5);
        doomed.forEach(Host::destroy);
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = rescuer.recovery.plan(ids).orElseThrow();
        rescuer.begin(plan);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDropObserver(NAME)));
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(definition("c"))));
        seconds(2);
        entries.stopCatching();
        rescuer.await(plan);
        seconds(3);

        assertThat(listed(Range.ALL, timestamp()))
                .as("the dropped notifications")
                .isEmpty();
    }

    @Test
    void aSnapshotIsTornThoughTheFirstBucketToAnswerKnowsOfNoDrop() {
        controlNodes = 3;
        start(3, 3);
        List<Hold<PeerMessage>> tables = new ArrayList<>();
        IntConsumer deafen = bucket -> tables.add(hold(PeerMessage.class, PeerMessage::hasDirective)
                .to(leader(bucket).port()));
        IntStream.of(1, 2).forEach(deafen);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(definition("c"))));
        seconds(1);
        writeRows("row", 12);
        deafen.accept(0);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDropObserver(NAME)));
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(definition("c"))));
        tables.subList(0, 2).forEach(Hold::stopCatching);
        seconds(2);
        assertThat(survey()).extracting(BucketBacklog::getVersion).containsOnly(1L, 3L);
        long snapshot = hold();
        assertThat(listed(Range.ALL, snapshot)).isNotEmpty();

        Hold<Request> late =
                hold(Request.class, request -> request.hasAskBacklog() && Keys.position(request.getKey()) == 0);
        CompletableFuture<Boolean> refused = refusal(snapshot);
        CompletableFuture<List<ObserverDefinition>> saved =
                on(someone, () -> Backlogs.observersAt(someone.engine, snapshot));
        seconds(1);
        late.release();
        assertThat(await(saved)).as("a backup's observers").isEmpty();
        assertThat(await(refused)).isTrue();
        tables.getLast().release();
    }

    @Test
    void aTriggerThatComesRightAfterARedefinitionIsForTheNewObserver() {
        // A leader looks at the definitions that often.
        settings = settings.with(Setting.LOCK_PATIENCE_MILLIS, 700);
        controlNodes = 3;
        start(3, 3);
        define("c");
        writeRows("old", 12);
        Hold<PeerMessage> table = dropUnheardByTheFirstBucket();
        defineUnheard("c");
        ByteString key = Recorded.encode(keyIn(0, 3, "row"));
        Txn txn = someone.engine.begin();
        Writes trigger = new Writes();
        trigger.delete(Notices.trigger(NAME, key, await(on(someone, txn::start))));
        long version = leader(1).inspect().getTableVersion();
        table.release();
        eventually("it has the table", () -> leader(0).inspect().getTableVersion() >= version);
        await(on(someone, () -> txn.commit(trigger)));
        seconds(3);

        assertThat(listed(Range.ALL, timestamp())).containsExactly(Notices.notice(NAME, key));
    }

    private Hold<PeerMessage> dropUnheardByTheFirstBucket() {
        Hold<PeerMessage> table =
                hold(PeerMessage.class, PeerMessage::hasDirective).to(leader(0).port());
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDropObserver(NAME)));
        seconds(1);
        assertThat(survey()).extracting(BucketBacklog::getObserversCount).contains(0, 1);
        return table;
    }

    /** When the first bucket hears again, it gets only the newest definitions. */
    private void defineUnheard(String prefix) {
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(definition(prefix))));
        seconds(2);
        assertThat(survey()).extracting(BucketBacklog::getVersion).containsOnly(1L, 3L);
    }

    private List<ObserverDefinition> savedAt(long snapshot) {
        return await(on(someone, () -> Backlogs.observersAt(someone.engine, snapshot)));
    }

    private boolean isRefused(long snapshot) {
        return await(refusal(snapshot));
    }

    private CompletableFuture<Boolean> refusal(long snapshot) {
        return on(
                someone,
                () -> Backlogs.requireWhole(someone.engine, snapshot, Range.ALL, NAME)
                        .handle((_, failure) -> {
                            if (failure != null) {
                                assertThat(failure)
                                        .rootCause()
                                        .isInstanceOf(RefusedException.class)
                                        .hasMessageContaining("dropped");
                            }
                            return failure != null;
                        }));
    }

    /** A snapshot from when the first bucket has yet to hear of a drop that the second has followed. */
    private long holdDuringADropOf(List<ByteString> all) {
        Hold<PeerMessage> table =
                hold(PeerMessage.class, _ -> true).to(leader(0).port());
        assertThat(leader(1)).isNotEqualTo(leader(0));
        assertThat(listed(Range.ALL, timestamp())).containsExactlyInAnyOrderElementsOf(all);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDropObserver(NAME)));
        seconds(1);
        long during = hold();
        table.release();
        drop();
        return during;
    }

    @Test
    void aWideRowIsListedOnceWhileItsNotificationsComeBackFromTheShelf() {
        start(3, 1);
        define("c");
        String[] keys = IntStream.range(0, 1500).mapToObj(i -> "wide/c" + i).toArray(String[]::new);
        await(write(someone, "", keys));
        seconds(2);
        long snapshot = hold();
        List<ByteString> notices = new ArrayList<>();
        List<ByteString> previous = List.of();
        int pages = 0;
        for (ByteString from = Keys.startOf(0); !from.isEmpty(); pages++) {
            ByteString asked = from;
            BucketBacklog page = await(on(someone, () -> Backlogs.page(someone.engine, asked, snapshot)));
            List<ByteString> known = previous;
            page.getNoticesList().stream()
                    .filter(notice -> !known.contains(notice))
                    .forEach(notices::add);
            previous = page.getNoticesList();
            from = page.getResume();
            if (pages == 1) {
                hire(_ -> handled.size() >= 50);
                eventually("some come back", () -> handled.size() >= 50);
            }
        }

        assertThat(pages).isGreaterThan(2);
        assertThat(notices).hasSize(keys.length).doesNotHaveDuplicates();
    }

    @Test
    void anAbandonedRestoreLeavesTheNotificationsFromBeforeIt() {
        List<ByteString> before = abandonARestoreAfterDeleting(3);
        assertThat(listed(Range.ALL, timestamp())).containsExactlyInAnyOrderElementsOf(before);
    }

    @Test
    void anAbandonedRestoreLeavesThoseOnTheShelfToo() {
        List<ByteString> before = abandonARestoreAfterDeleting(100);
        assertThat(listed(Range.ALL, timestamp())).as("the backlog").containsExactlyInAnyOrderElementsOf(before);
    }

    @Test
    void anUnloadingOfManyPagesOutlastsRestartsAndASplit() {
        settings = settings.with(Setting.BATCH_BYTES, 500);
        start(3, 1);
        List<ByteString> before = deleteRowsAndAWideOne();
        long round = beginRestore();
        load(round, loads());
        int buckets = cluster.layout.buckets();
        send(LoadPage.request(List.of(row("gone0/large", ".".repeat(150_000))), round));
        order(JobOrder.newBuilder().setRound(round).setAbandon(true));
        until("it splits", () -> cluster.layout.buckets() > buckets);
        assertThat(order(JobOrder.newBuilder()).getState()).isEqualTo(ClusterJob.State.RUNNING);
        List.copyOf(cluster.running()).forEach(host -> {
            host.crash();
            host.start();
        });
        awaitRestore(ClusterJob.State.ABANDONED);

        assertThat(present()).isEmpty();
        assertAllRunOnce(before);
    }

    @Test
    void aRestoreThatStartsOverLeavesTheShelfAndAddsOnlyItsLastRound() {
        settings = settings.with(Setting.BATCH_BYTES, 500);
        start(3, 1);
        List<ByteString> all = new ArrayList<>(deleteRowsAndAWideOne());
        long first = beginRestore();
        load(first, loads());
        order(JobOrder.newBuilder().setRound(first).setStartOver("a file has changed"));
        long second = awaitLoading();
        assertThat(second).isGreaterThan(first);
        load(second, List.of("wide/loaded1"));
        all.add(Notices.notice(NAME, Recorded.encode("wide/loaded1")));
        order(JobOrder.newBuilder().setRound(second).setFinish(JobProgress.getDefaultInstance()));
        awaitRestore(ClusterJob.State.DONE);

        assertThat(present()).containsExactly("wide/loaded1");
        assertAllRunOnce(all);
    }

    @Test
    void itsFirstRoundsNotificationsGoThoughARollbackCameAfterThem() {
        start(3, 1);
        List<ByteString> earlier = deleteRowsAndAWideOne();
        long first = beginRestore();
        load(first, loads());
        assertThat(send(rollback("late/", timestamp())).getCode()).isEqualTo(Response.Code.OK);
        order(JobOrder.newBuilder().setRound(first).setStartOver("a file has changed"));
        order(JobOrder.newBuilder().setRound(awaitLoading()).setFinish(JobProgress.getDefaultInstance()));
        awaitRestore(ClusterJob.State.DONE);

        assertAllRunOnce(earlier);
    }

    private List<ByteString> deleteRowsAndAWideOne() {
        define("c");
        return delete(IntStream.range(0, 300).mapToObj(i -> i < 200 ? "gone" + i + "/c" : "wide/c" + i));
    }

    private static List<String> loads() {
        return IntStream.range(0, 60)
                .mapToObj(i -> i % 2 == 0 ? "gone" + i + "/c" : "wide/loaded" + i)
                .toList();
    }

    /** Asked for directly, since the checker knows nothing of loads. */
    private List<String> present() {
        long now = timestamp();
        return loads().stream()
                .filter(key -> {
                    Response read = send(getAt(key, now));
                    assertThat(read.getCode()).isEqualTo(Response.Code.OK);
                    return read.hasValue();
                })
                .toList();
    }

    private void assertAllRunOnce(List<ByteString> all) {
        seconds(5);
        assertThat(listed(Range.ALL, timestamp())).containsExactlyInAnyOrderElementsOf(all);
        assertThat(pending()).isEqualTo(all.size());
        hire(_ -> false);
        until("all are handled", () -> handled.size() >= all.size());
        seconds(3);
        assertThat(handled).containsExactlyInAnyOrderElementsOf(all);
        assertThat(Backlogs.isEmpty(survey())).isTrue();
    }

    private List<ByteString> abandonARestoreAfterDeleting(int count) {
        start(3, 1);
        define("c");
        List<ByteString> notices = delete(IntStream.range(0, count).mapToObj(i -> "gone" + i + "/c"));
        long round = beginRestore();
        load(round, List.of("loaded/c"));
        order(JobOrder.newBuilder().setRound(round).setAbandon(true));
        seconds(5);
        assertThat(order(JobOrder.newBuilder()).getState()).isEqualTo(ClusterJob.State.ABANDONED);
        return notices;
    }

    /** Returns their notices. */
    private List<ByteString> delete(Stream<String> names) {
        List<ByteString> keys = names.map(Recorded::encode).toList();
        Writes writes = new Writes();
        keys.forEach(writes::delete);
        await(on(someone, () -> someone.engine.begin().commit(writes)));
        return keys.stream().map(key -> Notices.notice(NAME, key)).toList();
    }

    private long beginRestore() {
        order(JobOrder.newBuilder()
                .setSubmit(ClusterJob.newBuilder()
                        .setAttended(true)
                        .setRestore(RestorePlan.newBuilder().setUrl("backup"))));
        return awaitLoading();
    }

    private long awaitLoading() {
        return awaitJob(job -> job.getRestore().getPhase() == RestorePlan.Phase.LOADING)
                .getRound();
    }

    private void awaitRestore(ClusterJob.State state) {
        awaitJob(job -> job.getState() == state);
    }

    private ClusterJob awaitJob(Predicate<ClusterJob> test) {
        for (int tries = 0; !test.test(order(JobOrder.newBuilder())); tries++) {
            assertThat(tries).isLessThan(60);
            seconds(1);
        }
        return order(JobOrder.newBuilder());
    }

    /** Each key with a notification. */
    private void load(long round, List<String> keys) {
        for (String name : keys) {
            Response.Entry row = row(name, "loaded");
            Response.Entry notice = Response.Entry.newBuilder()
                    .setKey(Notices.notice(NAME, row.getKey()))
                    .build();
            for (Response.Entry entry : List.of(row, notice)) {
                assertThat(send(LoadPage.request(List.of(entry), round)).getCode())
                        .isEqualTo(Response.Code.OK);
            }
        }
    }

    private static Response.Entry row(String key, String value) {
        return Response.Entry.newBuilder()
                .setKey(Recorded.encode(key))
                .setValue(ByteString.copyFromUtf8("\0" + value))
                .build();
    }

    private static ObserverDefinition definition(String prefix) {
        return ObserverDefinition.newBuilder()
                .setName(NAME)
                .setColumnPrefix(ByteString.copyFromUtf8(prefix))
                .build();
    }

    private void define(String prefix) {
        order(AdminRequest.newBuilder().setDefineObserver(definition(prefix)), 1);
    }

    private void drop() {
        order(AdminRequest.newBuilder().setDropObserver(NAME), 0);
    }

    private ClusterJob order(JobOrder.Builder order) {
        return send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setJob(order)))
                .getJobsList()
                .getLast();
    }

    private void order(AdminRequest.Builder order, int observers) {
        assertThat(send(Request.newBuilder().setAdmin(order)).getCode()).isEqualTo(Response.Code.OK);
        for (int tries = 0; !allHave(observers); tries++) {
            assertThat(tries).isLessThan(500);
            world.run(SECOND / 100);
        }
    }

    /** Unlike a survey, it leaves the locks alone. */
    private boolean allHave(int observers) {
        long first = 0;
        do {
            BucketBacklog bucket = await(ask(first, 0));
            if (bucket.getObserversCount() != observers) {
                return false;
            }
            first = bucket.getLastPosition() + 1;
        } while (first != 0);
        return true;
    }

    /** A snapshot that stays open. */
    private long hold() {
        return await(on(someone, someone.engine.begin()::start));
    }

    private List<ByteString> writeRows(String name, int count) {
        List<String> keys =
                IntStream.range(0, count).mapToObj(i -> name + i + "/c").toList();
        keys.forEach(key -> put(key, ""));
        return keys.stream()
                .map(key -> Notices.notice(NAME, Recorded.encode(key)))
                .toList();
    }

    private List<BucketBacklog> survey() {
        return await(on(someone, () -> Backlogs.ofAll(someone.engine)));
    }

    private CompletableFuture<BucketBacklog> ask(long position, long snapshot) {
        return on(someone, () -> Backlogs.of(someone.engine, position, snapshot));
    }

    /** What a backup would write to the file of that range. */
    private List<ByteString> listed(Range range, long snapshot) {
        return listed(Keys.startOf(range.first()), range.last(), snapshot);
    }

    private List<ByteString> listed(ByteString first, long last, long snapshot) {
        List<ByteString> notices = new ArrayList<>();
        List<ByteString> previous = List.of();
        for (ByteString from = first; ; ) {
            ByteString asked = from;
            BucketBacklog page = await(on(someone, () -> Backlogs.page(someone.engine, asked, snapshot)));
            // As in a backup: two pages in a row may both have the notices of the position at which they meet.
            for (ByteString notice : page.getNoticesList()) {
                if (!previous.contains(notice) || Keys.position(notice) != Keys.position(from)) {
                    notices.add(notice);
                }
            }
            previous = page.getNoticesList();
            ByteString ledger = Notices.ledger(Keys.position(from));
            send(Request.newBuilder()
                            .setKey(ledger)
                            .setTimestamp(snapshot)
                            .setScan(Request.Scan.newBuilder().setPrefix(ledger)))
                    .getEntriesList()
                    .forEach(entry -> notices.addAll(
                            Backlogs.noticesIn(entry.getValue().substring(1).toByteArray())));
            if (page.getResume().isEmpty() && page.getLastPosition() == last) {
                return notices;
            }
            from = page.getResume().isEmpty() ? Keys.startOf(page.getLastPosition() + 1) : page.getResume();
        }
    }

    private void hire(Predicate<ByteString> fails) {
        Client worker = client();
        workers.add(worker);
        long number = tried.size() + world.now();
        worker.submit(() -> new Feed(worker.engine, NAME, number, 4, notice -> {
                    Txn txn = worker.engine.begin();
                    return txn.get(List.of(notice))
                            .thenCompose(values -> txn.start().thenCompose(start -> {
                                Writes writes = new Writes();
                                writes.delete(notice);
                                if (KeyKind.of(notice) == KeyKind.PAGE) {
                                    values.getFirst().stream()
                                            .flatMap(page ->
                                                    Backlogs.noticesIn(
                                                            page.substring(1).toByteArray())
                                                            .stream())
                                            .forEach(back ->
                                                    writes.delete(Notices.trigger(NAME, Notices.subject(back), start)));
                                    return txn.commit(writes).thenRun(() -> {});
                                }
                                tried.add(notice);
                                if (fails.test(notice)) {
                                    txn.close();
                                    throw new IllegalStateException("the function fails");
                                }
                                return txn.commit(writes).thenRun(() -> handled.add(notice));
                            }));
                })
                .start());
    }
}
