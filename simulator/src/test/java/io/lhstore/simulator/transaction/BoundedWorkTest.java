package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.AskBacklog;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches among many locks, and reads that take longer than a node holds a request. */
class BoundedWorkTest extends Script {
    /** Fewer than a page of the simulated rows has, so that a slice ends first. */
    private static final int SLICE_KEYS = 5;

    private static final ByteString ROW = Recorded.encode("log/");
    private static final List<String> COLUMNS =
            IntStream.range(1000, 1300).mapToObj(i -> "log/" + i).toList();

    @BeforeEach
    void startWithSmallSlices() {
        settings = settings.with(Setting.BATCH_BYTES, SLICE_KEYS << 10).with(Setting.DISK_STALL_MILLIS, 60_000);
        start(3, 1);
    }

    @Test
    void rechecksOfARowFullOfTheirOwnLocksTakeManyShortTurns() {
        long start = lockAll();
        long commit = timestamp();
        Host leader = leader(0);
        List<CompletableFuture<Response>> answers = Stream.generate(() -> ask(leader, recheck(start, commit)))
                .limit(20)
                .toList();

        while (!answers.stream().allMatch(CompletableFuture::isDone)) {
            long before = passed();
            until("a turn", () -> passed() > before || answers.stream().allMatch(CompletableFuture::isDone));
            assertThat(passed() - before).isLessThanOrEqualTo(20 * SLICE_KEYS);
        }

        assertThat(passed()).isEqualTo(20L * COLUMNS.size());
        assertThat(answers).allMatch(answer -> answer.join().getCode() == Code.OK);
    }

    @Test
    void aRecheckFindsAnOlderLockBeyondItsFirstSlice() {
        send(prewrite("log/9", timestamp(), "log/9", "older"));
        long start = lockAll();

        assertThat(send(recheck(start, timestamp())).getCode()).isEqualTo(Code.CONFLICT);
    }

    @Test
    void aListingPassesOnlyTheLocksNearItsPage() {
        put("log/0", "first");
        Recorded snapshot = begin(someone);
        lockAll();

        assertThat(await(list(snapshot, false, 1))).containsExactly(Map.entry("log/0", "first"));
        assertThat(passed()).isBetween(1L, 16L * SLICE_KEYS);
    }

    @Test
    void aListingEndsInOnePageThoughAppendsAreUnderWay() {
        Request.Builder listing =
                request("log/", timestamp()).setScan(Request.Scan.newBuilder().setPrefix(ROW));
        long start = timestamp();
        COLUMNS.subList(0, 10 * SLICE_KEYS).forEach(column -> send(prewrite(column, start, COLUMNS.getFirst(), "v")));

        assertThat(send(listing).getResume()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListingInSlicesShowsAllOfACommitThatHasLocksLeft(boolean backwards) {
        commitOnlyThePrimary();

        assertThat(await(list(begin(someone), backwards, 1000)))
                .extracting(Map.Entry::getKey)
                .isEqualTo(backwards ? COLUMNS.reversed() : COLUMNS);
    }

    @Test
    void aDeadWritersLocksAreSettledInShortTurns() {
        commitOnlyThePrimary();

        until("they expire", () -> counter("locks_rolled_forward") > 0);
        assertThat(counter("locks_rolled_forward")).isLessThanOrEqualTo(20 * SLICE_KEYS);
        eventually("all have gone", () -> locks() == 0);
    }

    @Test
    void aSweepWhileALockIsWantedTakesShortTurns() {
        lockAll();
        long before = passed();
        var _ = ask(leader(0), getAt(COLUMNS.getFirst(), timestamp()));
        long end = world.now() + 300 * MILLI;

        assertThat(mostPassedInATurn(() -> world.now() >= end)).isLessThanOrEqualTo(20 * SLICE_KEYS);
        assertThat(passed() - before).isGreaterThanOrEqualTo(COLUMNS.size());
    }

    @Test
    void aCountOfTheBacklogSettlesLocksInShortTurns() {
        observe("watcher");
        commitOnlyThePrimary();
        CompletableFuture<Response> answer = ask(
                leader(0),
                Request.newBuilder()
                        .setKey(Keys.startOf(0))
                        .setTimestamp(timestamp())
                        .setAskBacklog(AskBacklog.newBuilder().setSettle(true)));

        until("they are settled", () -> counter("locks_rolled_forward") > 0);
        assertThat(counter("locks_rolled_forward")).isLessThanOrEqualTo(20 * SLICE_KEYS);
        assertThat(await(answer).getCode()).isEqualTo(Code.OK);
        assertThat(counter("locks_rolled_forward")).isEqualTo(COLUMNS.size() - 1);
    }

    @KnownIssue("the keys that one turn passes")
    void aLimitedClientsRunOfACombinerTakesShortTurns() {
        observe("sums");
        String queue = "combiner:sums:0/";
        long start = timestamp();
        IntStream.range(1000, 1300).forEach(i -> send(prewrite(queue + i, start, queue + 1000, "v")));
        ByteString notice = Notices.notice("sums", Recorded.encode(queue));
        CompletableFuture<Response> answer = ask(
                leader(0),
                Request.newBuilder()
                        .setKey(notice)
                        .setTimestamp(timestamp())
                        .setPrewrite(Request.Prewrite.newBuilder()
                                .setPrimary(notice)
                                .addRows(ByteString.copyFromUtf8("team"))));

        assertThat(mostPassedInATurn(answer::isDone))
                .as("the keys that one turn passes")
                .isLessThanOrEqualTo(20 * SLICE_KEYS);
    }

    @Test
    void aScanWaitsForTheLocksOfAllSlices() {
        commitOnlyThePrimary();
        Request.Builder scan = Request.newBuilder()
                .setKey(ByteString.copyFrom(new byte[Long.BYTES]))
                .setTimestamp(timestamp())
                .setScan(Request.Scan.getDefaultInstance());

        assertThat(send(scan).getEntriesList()).isNotEmpty();
        assertThat(leader(0).disk().rows().keys())
                .containsAll(COLUMNS.stream().map(Recorded::encode).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecheckThatTakesSecondsEnds(boolean changed) {
        long start = timestamp();
        put(changed ? "log/0" : "other/", "value");
        seconds(1);
        Runnable repair = leader(0).slowReads(4000 * MILLI);

        assertThat(send(recheck(start, timestamp())).getCode()).isEqualTo(changed ? Code.CONFLICT : Code.OK);
        assertThat(counter("reads_taken_over")).isPositive();
        repair.run();
    }

    @Test
    void aListingThatTakesSecondsEnds() {
        put("log/0", "value");
        Recorded snapshot = begin(someone);
        Runnable repair = leader(0).slowReads(4000 * MILLI);

        assertThat(await(list(snapshot, false, 10))).containsExactly(Map.entry("log/0", "value"));
        repair.run();
    }

    @Test
    void aResultThatComesBetweenTwoCopiesIsKeptForTheSameQuestionOnly() {
        long early = timestamp();
        put("log/0", "value");
        Request.Builder listing =
                request("log/", timestamp()).setScan(Request.Scan.newBuilder().setPrefix(ROW));
        Host leader = leader(0);
        leader.hang(List.of(Lane.READ));
        assertThat(await(ask(leader, listing)).getCode()).isEqualTo(Code.RETRY);
        leader.hang(List.of());
        world.run(100 * MILLI);

        assertThat(await(ask(leader, listing.clone().setTimestamp(early))).getEntriesList())
                .isEmpty();
        assertThat(await(ask(leader, listing)).getEntriesList()).hasSize(1);
        assertThat(counter("reads_taken_over")).isEqualTo(1);
    }

    @Test
    void aReadThatNobodyWaitsForIsDropped() {
        put("log/0", "value");
        seconds(1);
        Request.Builder listing =
                request("log/", timestamp()).setScan(Request.Scan.newBuilder().setPrefix(ROW));
        Host leader = leader(0);
        leader.hang(List.of(Lane.READ));
        assertThat(await(ask(leader, listing)).getCode()).isEqualTo(Code.RETRY);
        world.run(1100 * MILLI);
        long before = leader.disk().rows().pagesRead();
        leader.hang(List.of());

        assertThat(send(listing).getEntriesList()).hasSize(1);
        assertThat(leader.disk().rows().pagesRead()).isEqualTo(before + 1);
    }

    private void commitOnlyThePrimary() {
        Client owner = client();
        Recorded writer = begin(owner);
        COLUMNS.forEach(column -> writer.write(column, "v"));
        await(on(owner, () -> writer.dieAt(CommitStage.PRIMARY_COMMITTED)));
    }

    private long lockAll() {
        long start = timestamp();
        COLUMNS.forEach(column -> send(prewrite(column, start, COLUMNS.getFirst(), "v")));
        return start;
    }

    private long mostPassedInATurn(BooleanSupplier isOver) {
        long most = 0;
        while (!isOver.getAsBoolean()) {
            long before = passed();
            until("a turn", () -> passed() > before || isOver.getAsBoolean());
            most = Math.max(most, passed() - before);
        }
        return most;
    }

    private void observe(String name) {
        ObserverDefinition.Builder observer =
                ObserverDefinition.newBuilder().setName(name).setColumnPrefix(ByteString.EMPTY);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(observer)));
        seconds(3);
    }

    private long passed() {
        return counter("memory_keys_passed");
    }

    private CompletableFuture<List<Map.Entry<String, String>>> list(Recorded snapshot, boolean backwards, int limit) {
        return on(someone, () -> snapshot.page(new RowSpan(ROW, ByteString.EMPTY), backwards, limit));
    }

    private static Request.Builder recheck(long start, long commit) {
        return request("log/", commit)
                .setRecheck(Request.Recheck.newBuilder().setStart(start).setEnd(ByteString.EMPTY));
    }
}
