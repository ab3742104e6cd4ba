package io.lhstore.simulator.transaction;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.ConflictException;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.engine.reads.Spans;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The check of a serializable transaction's reads, where it meets locks, leaders and other copies of its commit. */
class SerializableFaultsTest extends Script {
    private static final String X = keyIn(0, 2, "x");
    private static final String Y = keyIn(1, 2, "y");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoThatHoldWhatTheOtherReadTheOlderCommits(boolean listed) {
        start(3, 2);
        Recorded older = reading(someone, X, listed).write(Y, "older");
        Recorded younger = reading(someone, Y, listed).write(X, "younger");
        Hold<Request> rechecks = hold(Request.class, Request::hasRecheck);
        CompletableFuture<Long> second = on(someone, younger::commit);
        until("the younger has its timestamp", rechecks::hasCaught);
        CompletableFuture<Long> first = on(someone, older::commit);
        until("both hold their locks", () -> rechecks.caught.size() == 2);
        long began = world.now();
        rechecks.release();
        await(first);
        assertThatThrownBy(() -> await(second)).isInstanceOf(ConflictException.class);
        assertThat(world.now() - began).isLessThan(100 * MILLI);
    }

    @Test
    void readersOfOneKeyDoNotConflict() {
        start(3, 2);
        put(X, "robots");
        List<Recorded> readers = IntStream.range(0, 8)
                .mapToObj(i -> reading(someone, X, i % 2 == 0).write("page" + i + "/", "v"))
                .toList();
        readers.stream().map(txn -> on(someone, txn::commit)).toList().forEach(this::await);
        assertThat(counter("rechecks")).isEqualTo(8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeIsFoundAfterASplitAndAFailover(boolean listed) {
        start(3, 1);
        Recorded reader = reading(someone, Y, listed).write(X, "stale");
        put(Y, "came");
        put(Y, null);
        growTo(2);
        Host leader = leader(1);
        leader.crash();
        assertThatThrownBy(() -> await(on(someone, reader::commit))).isInstanceOf(ConflictException.class);
        leader.start();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriterWhoseLockComesAfterTheCheckCommitsAboveIt(boolean listed) {
        start(3, 2);
        Recorded reader = reading(someone, X, listed).write(Y, "reader");
        Hold<Request> lock = hold(Request.class, prewriteOf(X));
        CompletableFuture<Long> writer = write(client(), "writer", X, Y + "other");
        until("the writer has sent its prewrite", lock::hasCaught);
        world.run(20 * MILLI);
        long commit = await(on(someone, reader::commit));
        lock.release();
        assertThat(await(writer)).isGreaterThan(commit);
    }

    @Test
    void aDeposedLeaderVouchesForNothing() {
        start(3, 1);
        long start = timestamp();
        get(X);
        Host deposed = leader(0);
        Runnable resume = deposed.pause();
        Runnable repair = isolate(deposed.port());
        put(X, "changed");
        Request.Builder recheck = Spans.recheck(new RowSpan(Recorded.encode(X), null), start, timestamp());
        CompletableFuture<Response> answer = ask(deposed, recheck);
        world.run(10 * MILLI);
        resume.run();
        assertThat(await(answer).getCode()).isNotEqualTo(Response.Code.OK);
        repair.run();
    }

    @Test
    void eachCopyOfACoordinatedCommitChecksForItsOwnTimestamp() {
        start(3, 2);
        Client thin = client(Options.DEFAULT.with(Options.Path.COORDINATED));
        Recorded txn = begin(thin).serializable();
        await(on(thin, () -> txn.get(List.of(X, Y))));
        Hold<Request> order =
                hold(Request.class, request -> request.getCoordinate().hasCommit());
        Hold<Request> decision = hold(
                Request.class,
                request -> isPrimaryCommit(request) && request.getKey().equals(Recorded.encode(Y)));
        CompletableFuture<Long> commit = on(thin, txn.write(Y, "stale")::commit);
        until("it is handed over", order::hasCaught);
        order.stopCatching();
        var _ = ask(followers(1).getFirst(), order.caught.getFirst().message().toBuilder());
        hold(Request.class, request -> request.getCoordinate().hasCommit());
        until("the first copy has passed its check", decision::hasCaught);
        long checked = decision.caught.getFirst().message().getCommit().getCommit();
        decision.stopCatching();
        hold(Request.class, request -> request.getCommit().getCommit() == checked);
        put(X, "changed");
        assertThatThrownBy(() -> await(commit)).hasMessageContaining("what this one has read");
    }

    @Test
    void aThinClientListsBackwardsAndIsToldWhichTurnItsReadsNeed() {
        start(3, 2);
        await(write(someone, "v", "row/a", "row/b", "row/c", "row/d"));
        long start = timestamp();
        Request.Builder listing = Request.newBuilder().setTimestamp(start);
        Coordinate.Page.Builder page = listing.getCoordinateBuilder().getPageBuilder();
        page.setRow(copyFromUtf8("row"))
                .setFromColumn(copyFromUtf8("b"))
                .setToColumn(copyFromUtf8("d"))
                .setBackwards(true)
                .setLimit(1);
        List<String> columns = new ArrayList<>();
        do {
            Response answer = await(ask(leader(0), listing));
            answer.getCoordinated()
                    .getItemsList()
                    .forEach(item -> columns.add(item.getColumn().toStringUtf8()));
            page.setResume(answer.getResume());
        } while (!page.getResume().isEmpty());
        assertThat(columns).containsExactly("c", "b");

        put("row/bb", "new");
        Request.Builder order = Request.newBuilder().setTimestamp(start);
        Coordinate.Commit.Builder commit = order.getCoordinateBuilder().getCommitBuilder();
        commit.addWritesBuilder().getKeyBuilder().setRow(copyFromUtf8("count"));
        commit.addReadsBuilder()
                .setToColumn(page.getToColumn())
                .getKeyBuilder()
                .setRow(page.getRow())
                .setColumn(page.getFromColumn());
        Response refusal = await(ask(leader(0), order));
        assertThat(refusal.getCode()).isEqualTo(Response.Code.CONFLICT);
        assertThat(Coordinator.keyOf(refusal.getCoordinated().getReadTurn()))
                .isEqualTo(RowSpan.rowTurn(Recorded.encode("row/")));
    }

    @Test
    void aDeadWorkersLockOnlyDelaysTheCheck() {
        start(3, 2);
        Recorded reader = reading(someone, X, true).write(Y, "reader");
        send(prewrite(X + "new", timestamp(), X + "new", "never"));
        await(on(someone, reader::commit));
        assertThat(counter("locks_expired")).isEqualTo(1);
    }

    @Test
    void aStartWhoseDeletionsMayBeGoneIsTooOld() {
        retentionMillis = 1000;
        start(3, 1);
        long start = timestamp();
        eventually("the safe point passes it", () -> leader(0).inspect().getSafePoint() > start);
        assertThat(send(Spans.recheck(new RowSpan(Recorded.encode(X), null), start, timestamp()))
                        .getCode())
                .isEqualTo(Response.Code.TOO_OLD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowReaderOfWhatIsAlwaysChangingDoesNotStarve(boolean listed) {
        start(3, 2);
        AtomicInteger runs = new AtomicInteger();
        CompletableFuture<Long> slow = on(
                someone,
                () -> new Worker(someone, false)
                        .transact(
                                (self, txn) -> {
                                    runs.incrementAndGet();
                                    return read(txn.serializable(), X, listed)
                                            .thenCompose(read -> self.sleep(200 * MILLI))
                                            .thenRun(() -> txn.write(X + "sum", "slow"));
                                },
                                true));
        List<CompletableFuture<Void>> writers = IntStream.range(0, 4)
                .mapToObj(i -> {
                    Client writer = client();
                    return on(writer, () -> keepWriting(new Worker(writer, false), listed ? X + i : X, slow));
                })
                .toList();
        await(slow);
        long ended = world.now();
        writers.forEach(this::await);
        assertThat(runs).hasValueBetween(4, 5);
        assertThat(world.now() - ended).as("its turn ends with it").isLessThan(700 * MILLI);
    }

    @ParameterizedTest
    @CsvSource({"false, 200, 500, 5", "true, 1024, 2000, 5", "false, 200, 12000, 3"})
    void aSlowReaderOfManyBusyRowsDoesNotStarve(boolean listed, int rows, int millis, int mostRuns) {
        start(3, 2);
        List<String> keys = rows(rows);
        AtomicInteger runs = new AtomicInteger();
        await(changeUntil(slowReader(keys, listed, millis, runs), keys));
        assertThat(runs).hasValueBetween(3, mostRuns);
    }

    @Test
    void aSlowReaderOfOneBusyKeyHoldsUpNobodyOnItsOthers() {
        start(3, 2);
        AtomicInteger runs = new AtomicInteger();
        CompletableFuture<Long> slow = slowReader(List.of(X, Y), false, 2000, runs);
        for (int run = 1; run <= 3; run++) {
            seconds(run == 1 ? 1 : 2);
            put(X, "v" + run);
        }
        await(slow);
        assertThat(runs).hasValue(4);
        assertThat(counter("turns"))
                .as("three on what it writes, and one on the busy key")
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void starvingReadersDoNotQueueForEachOtherButAWriterWaitsForThem(boolean listed) {
        start(3, 2);
        List<CompletableFuture<Long>> readers = IntStream.range(0, 20)
                .mapToObj(i -> slowReader(List.of("a/", "b/", "c/", "setting/"), listed, 2000, new AtomicInteger()))
                .toList();
        seconds(1);
        for (String key : List.of("a/", "b/", "c/")) {
            put(key, "changed");
            seconds(2);
        }
        long written = await(on(
                someone,
                () -> new Worker(someone, false)
                        .transact(
                                (self, txn) -> txn.start().thenAccept(start -> txn.write("setting/", "v" + start)),
                                true)));
        assertThat(readers).allMatch(reader -> await(reader) < written);
    }

    @Test
    void aSlowReaderOfBusyKeysHoldsUpNoWriterOfARowThatItHasListed() {
        start(3, 2);
        AtomicInteger runs = new AtomicInteger();
        List<String> inputs = List.of("a/", "b/", "c/");
        Client reader = client();
        CompletableFuture<Long> slow = on(
                reader,
                () -> new Worker(reader, false)
                        .transact(
                                (self, txn) -> {
                                    runs.incrementAndGet();
                                    return read(txn.serializable(), "index/own", true)
                                            .thenCompose(listed -> txn.get(inputs))
                                            .thenCompose(read -> self.sleep(2000 * MILLI))
                                            .thenRun(() -> txn.write("index/own", "slow" + runs));
                                },
                                true));
        seconds(1);
        for (String key : inputs) {
            put(key, "changed");
            seconds(2);
        }
        long written = await(write(someone, "quick", "index/another"));
        assertThat(await(slow)).isGreaterThan(written);
        assertThat(runs).hasValue(4);
    }

    @Test
    void oneThatWritesWhereItListsTakesAllRowsOnlyAfterEightChanges() {
        AtomicInteger runs = new AtomicInteger();
        await(writerAmongBusyRows(1000, runs));
        assertThat(runs).hasValueBetween(9, 10);
    }

    @KnownIssue("its commit")
    void oneThatWritesWhereItListsCommitsWithoutTimeForNineRuns() {
        assertThat(writerAmongBusyRows(6000, new AtomicInteger()))
                .as("its commit")
                .isCompleted();
    }

    private CompletableFuture<Long> writerAmongBusyRows(int millis, AtomicInteger runs) {
        start(3, 2);
        List<String> keys = rows(32);
        return changeUntil(slowReader(client(), keys, true, millis, runs, "row0/total"), keys);
    }

    private static List<String> rows(int count) {
        return IntStream.range(0, count).mapToObj(i -> "row" + i + "/").toList();
    }

    private CompletableFuture<Long> changeUntil(CompletableFuture<Long> slow, List<String> keys) {
        for (int i = 0; !slow.isDone(); i++) {
            var _ = write(someone, "v" + i, keys.get(i * 37 % keys.size()));
            world.run(100 * MILLI);
        }
        return slow;
    }

    private CompletableFuture<Long> slowReader(List<String> keys, boolean listed, int millis, AtomicInteger runs) {
        Client reader = client();
        return slowReader(reader, keys, listed, millis, runs, "total" + reader.name() + "/");
    }

    private CompletableFuture<Long> slowReader(
            Client reader, List<String> keys, boolean listed, int millis, AtomicInteger runs, String total) {
        return on(
                reader,
                () -> new Worker(reader, false)
                        .transact(
                                (self, txn) -> {
                                    runs.incrementAndGet();
                                    txn.serializable();
                                    return CompletableFuture.allOf(keys.stream()
                                                    .map(key -> read(txn, key, listed))
                                                    .toArray(CompletableFuture[]::new))
                                            .thenCompose(read -> self.sleep(millis * MILLI))
                                            .thenRun(() -> txn.write(total, "slow" + runs));
                                },
                                true));
    }

    private CompletableFuture<Void> keepWriting(Worker worker, String key, CompletableFuture<?> until) {
        return until.isDone()
                ? CompletableFuture.completedFuture(null)
                : worker.transact((self, txn) -> txn.start().thenAccept(start -> txn.write(key, "v" + start)), true)
                        .thenCompose(commit -> keepWriting(worker, key, until));
    }

    private Recorded reading(Client client, String key, boolean listed) {
        Recorded txn = begin(client).serializable();
        await(on(client, () -> read(txn, key, listed)));
        return txn;
    }

    private static CompletableFuture<Void> read(Recorded txn, String key, boolean listed) {
        return (listed ? txn.list(key, 100) : txn.get(List.of(key))).thenRun(() -> {});
    }
}
