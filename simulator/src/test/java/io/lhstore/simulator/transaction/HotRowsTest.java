package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Programs;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Wires.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many workers update the same rows over and over. Times are simulated, so they are the same on every machine. */
class HotRowsTest extends Script {
    private static final String A = "a/";
    private static final String B = "b/";

    private final List<CompletableFuture<?>> loops = new ArrayList<>();
    private long end;
    private int mostRuns;

    @Test
    void turnsCommitMoreThanBackOffWithAFarShorterLongestWait() {
        start(3, 2);
        LongSummaryStatistics turns = contend(Options.DEFAULT, "turns/");
        LongSummaryStatistics backOff = contend(new Options(30_000, true, false, false, 4096), "back-off/");
        System.out.println("turns, microseconds: " + turns + "\nback-off, microseconds: " + backOff);
        assertThat(turns.getCount()).isGreaterThan(backOff.getCount());
        assertThat(turns.getMax()).isLessThan(backOff.getMax() / 4);
    }

    private LongSummaryStatistics contend(Options options, String row) {
        end = world.now() + 3 * SECOND;
        LongSummaryStatistics waits = increment(64, options, 0, row);
        finish();
        return waits;
    }

    @Test
    void oneSlowFollowerDoesNotSlowARowThatOthersQueueFor() {
        start(3, 1);
        long usual = contend(Options.DEFAULT, A).getCount();
        for (var follower : followers(0)) {
            Runnable mend = follower.slowLog(6 * MILLI);
            assertThat(contend(Options.DEFAULT, A).getCount()).isGreaterThan(usual * 8 / 10);
            mend.run();
        }
    }

    @Test
    void aSpareTimestampGoesOnlyToAWaiterThatCameBeforeTheGrantAndOnlyOnce() {
        start(3, 1);
        assertThat(handOver(A, true, 0)).isEqualTo(List.of(true, false));
        assertThat(handOver(B, false, 0)).isEqualTo(List.of(false, false));
        assertThat(handOver("c/", true, 2)).as("with another grant").isEqualTo(List.of(false, false));
    }

    /** Whether each of two waiters was given a start, as the holder commits and the first of them releases. */
    private List<Boolean> handOver(String key, boolean queueBeforeGrant, long grantError) {
        long start = timestamp();
        send(turn(key, start - 1, false));
        CompletableFuture<Response> holder = ask(leader(0), turn(key, start, false));
        if (!queueBeforeGrant) {
            send(turn(key, start - 1, true));
        }
        CompletableFuture<Response> first = ask(leader(0), turn(key, start + 1, false));
        CompletableFuture<Response> second = ask(leader(0), turn(key, start + 2, false));
        send(turn(key, start - 1, true));
        long grant = await(holder).getGrant();
        send(lockWithTurn(key, start));
        Request.Builder commit = commit(key, start, timestamp());
        commit.getCommitBuilder().setSpare(timestamp()).setGrant(grant + grantError);
        send(commit);
        boolean firstGotOne = await(first).getTimestamp() != 0;
        send(commit);
        send(turn(key, start + 1, true));
        return List.of(firstGotOne, await(second).getTimestamp() != 0);
    }

    private static Request.Builder turn(String key, long ticket, boolean release) {
        return request(key, ticket).setTurn(Request.Turn.newBuilder().setRelease(release));
    }

    private static Request.Builder lockWithTurn(String key, long start) {
        Request.Builder prewrite = prewrite(key, start, key, "value");
        prewrite.getPrewriteBuilder().setTurn(start);
        return prewrite;
    }

    @Test
    void aTransactionWithTwoHotKeysDoesNotStarve() {
        start(3, 2);
        end = world.now() + 2 * SECOND;
        increment(16, Options.DEFAULT, 0, A);
        increment(16, Options.DEFAULT, 0, B);
        LongSummaryStatistics both = increment(4, Options.DEFAULT, 0, A, B);
        finish();
        assertThat(both.getMax()).isLessThan(500 * MILLI);
    }

    @Test
    void aSlowFunctionDoesNotStarveAmongFastOnes() {
        start(3, 2);
        end = world.now() + 4 * SECOND;
        increment(4, Options.DEFAULT, 0, A);
        LongSummaryStatistics slow = increment(1, Options.DEFAULT, 500 * MILLI, A);
        finish();
        assertThat(slow.getMax()).isLessThan(1500 * MILLI);
    }

    @Test
    void functionsThatOutlastTheirTurnsStillAllCommit() {
        start(3, 2);
        end = world.now() + SECOND;
        LongSummaryStatistics slow = increment(6, Options.DEFAULT, 1500 * MILLI, A);
        finish();
        assertThat(slow.getCount()).isEqualTo(6);
    }

    /** The queue is served oldest first, so its head is always about to give up. */
    @Test
    void aRowThatIsOfferedTwiceWhatItCanTakeKeepsItsRate() {
        start(3, 2);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(5 * MILLI)));
        end = world.now() + 3 * SECOND;
        LongSummaryStatistics peak = increment(4, Options.DEFAULT, 0, A);
        finish();

        LongSummaryStatistics flood = new LongSummaryStatistics();
        Client client = client(impatient(2500));
        long before = 0;
        for (int second = 0; second < 12; second++) {
            before = second == 6 ? flood.getCount() : before;
            for (long i = 0, rate = 2 * peak.getCount() / 3; i < rate; i++) {
                loops.add(on(
                        client,
                        () -> incrementOnce(client, flood, 0, List.of(A)).exceptionally(gaveUp -> null)));
                world.run(SECOND / rate);
            }
        }
        assertThat((flood.getCount() - before) / 6.0).isGreaterThan(0.7 * peak.getCount() / 3);
        finish();
    }

    @Test
    void aRowKeepsUpWithElevenCommitsASecondAtEightyMillisecondsEach() {
        assertThat(longestAtElevenASecond(false)).isLessThan(SECOND);
    }

    /** Each holder has the row for three of its own round trips, and everybody waits for them. */
    @KnownIssue("the longest transaction")
    void andSoItDoesIfOneClientOfThirtyIsStarved() {
        assertThat(longestAtElevenASecond(true)).as("the longest transaction").isLessThan(3 * SECOND);
    }

    /** The times are those of busy virtual machines. A starved client runs for 10 ms in 250. */
    private long longestAtElevenASecond(boolean oneIsStarved) {
        start(3, 2);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(9 * MILLI)));
        List<Client> clients = Stream.generate(this::client).limit(30).toList();
        LongSummaryStatistics waits = new LongSummaryStatistics();
        for (long at = 0; oneIsStarved && at < 60 * SECOND; at += 250 * MILLI) {
            world.after(at + 10 * MILLI, clients.getFirst().loop::pause);
            world.after(at + 250 * MILLI, clients.getFirst().loop::resume);
        }
        for (int i = 0; i < 11 * 60; i++) {
            Client client = clients.get(i % clients.size());
            loops.add(on(client, () -> incrementOnce(client, waits, 0, List.of(A))));
            world.run(SECOND / 11);
        }
        finish();
        System.out.println("at 11 a second, microseconds: " + waits);
        return waits.getMax();
    }

    /** Unrestrained, nearly all 256 gather in the row's queue, and each waits most of a second. */
    @Test
    void aClientsWorkersDoNotGatherAtARowThatFewTransactionsNeed() {
        start(3, 2);
        Client client = client(Options.DEFAULT);
        LongSummaryStatistics hot = new LongSummaryStatistics();
        LongSummaryStatistics cold = new LongSummaryStatistics();
        end = world.now() + 2 * SECOND;
        for (int i = 0; i < 256; i++) {
            int worker = i;
            loops.add(on(client, () -> mix(client, worker, worker, hot, cold)));
        }
        finish();
        System.out.println("hot, microseconds: " + hot + "\ncold, microseconds: " + cold);
        assertThat(hot.getCount()).isGreaterThan(450);
        assertThat(hot.getAverage()).isLessThan(300 * MILLI);
        assertThat(cold.getMax()).isLessThan(80 * MILLI);
    }

    private CompletableFuture<Void> mix(
            Client client, int worker, int round, LongSummaryStatistics hot, LongSummaryStatistics cold) {
        boolean needsRow = round % 25 == 0;
        return incrementOnce(client, needsRow ? hot : cold, 0, List.of(needsRow ? A : "own" + worker + "/"))
                .thenCompose(done -> world.now() < end
                        ? mix(client, worker, round + 1, hot, cold)
                        : CompletableFuture.completedFuture(null));
    }

    @Test
    void aFunctionThatOutlastsItsTurnDoesNotStarveAmongFastOnes() {
        start(3, 2);
        end = world.now() + 12 * SECOND;
        increment(2, Options.DEFAULT, 20 * MILLI, A);
        LongSummaryStatistics slow = increment(1, Options.DEFAULT, 1500 * MILLI, A);
        finish();

        assertThat(slow.getMax()).as("the slow function's longest wait").isLessThan(10 * SECOND);
    }

    @Test
    void severalSlowFunctionsOnTwoKeysDoNotStarveEither() {
        start(3, 2);
        end = world.now() + 25 * SECOND;
        increment(1, Options.DEFAULT, 20 * MILLI, A);
        increment(1, Options.DEFAULT, 20 * MILLI, B);
        LongSummaryStatistics slow = increment(2, Options.DEFAULT, 3 * SECOND, A, B);
        finish();

        assertThat(slow.getMax()).isLessThan(20 * SECOND);
    }

    @Test
    void slowFunctionsOnOneKeyRunTwiceAndCommitInOrder() {
        start(3, 2);
        end = world.now() + 40 * SECOND;
        LongSummaryStatistics slow = new LongSummaryStatistics();
        for (int i = 0; i < 3; i++) {
            Client client = client();
            loops.add(on(client, () -> repeat(client, slow, 3 * SECOND, List.of(A))));
            world.run(700 * MILLI);
        }
        finish();

        assertThat(mostRuns).isEqualTo(2);
        assertThat(slow.getMax()).isLessThan(13 * SECOND);
    }

    @Test
    void aSlowFunctionOnManyHotKeysRunsTwice() {
        start(3, 8);
        end = world.now() + 10 * SECOND;
        String[] keys = IntStream.range(0, 24).mapToObj(i -> "hot" + i + "/").toArray(String[]::new);
        for (String key : keys) {
            increment(1, Options.DEFAULT, 100 * MILLI, key);
        }
        LongSummaryStatistics slow = increment(1, Options.DEFAULT, 3 * SECOND, keys);
        finish();

        assertThat(slow.getMax()).as("two runs, and a wait for each key").isLessThan(9 * SECOND);
    }

    @Test
    void aHolderThatWasOncePausedForLongAndDiesHoldsTheKeyForOneTurn() {
        start(3, 1);
        long ticket = timestamp();
        send(turn(A, ticket, false));
        world.run(40 * SECOND);
        send(turn(A, ticket, false));

        assertThat(waitForTurn(ticket + 1)).isBetween(SECOND, 1200 * MILLI);
    }

    @Test
    void aTurnLastsWhileItsHolderRenewsItAndYieldsOnlyToAnOlderTicket() {
        start(3, 1);
        long ticket = timestamp();
        send(turn(A, ticket, false));
        for (int i = 0; i < 10; i++) {
            world.run(300 * MILLI);
            send(request(A, ticket).setRenew(Request.Renew.newBuilder().setTurn(true)));
        }
        assertThat(counter("turns_expired")).isZero();
        assertThat(await(ask(leader(0), lockWithTurn(A, timestamp()))).getCode())
                .isEqualTo(Response.Code.CONFLICT);

        assertThat(waitForTurn(ticket + 1)).isBetween(900 * MILLI, 1200 * MILLI);
        assertThat(await(ask(leader(0), lockWithTurn(A, ticket))).getCode()).isEqualTo(Response.Code.OK);
        send(commit(A, ticket, timestamp()));
    }

    @Test
    void aFunctionThatHangsInItsTurnLosesIt() {
        start(3, 1);
        Client client = client();
        CompletableFuture<Void> hang = new CompletableFuture<>();
        Programs.Program program = (self, txn) -> txn.get(List.of(A))
                .thenRun(() -> txn.write(A, "hung" + ++mostRuns))
                .thenCompose(written -> mostRuns == 1 ? client.sleep(100 * MILLI) : hang);
        loops.add(on(client, () -> new Worker(client, false).transact(program, true)));
        world.run(50 * MILLI);
        increment(1, Options.DEFAULT, 0, A);
        until("it runs again", () -> mostRuns == 2);

        assertThat(waitForTurn(timestamp())).isBetween(900 * MILLI, 1500 * MILLI);
        await(on(client, () -> CompletableFuture.completedFuture(hang.complete(null))));
        finish();
    }

    @Test
    void aThousandTurnsTakeAFewRoundTrips() {
        start(3, 8);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(16 * MILLI)));
        LongSummaryStatistics slow = increment(1, Options.DEFAULT, 1100 * MILLI, pagesAnd(1000, A));
        world.run(500 * MILLI);
        increment(1, Options.DEFAULT, 0, A);
        finish();

        assertThat(mostRuns).isEqualTo(2);
        assertThat(slow.getMax()).isLessThan(5 * SECOND);
    }

    @Test
    void oneConflictTakesNoTurnsOnAMegabyteOfKeys() {
        start(3, 8);
        increment(1, Options.DEFAULT, 5 * SECOND, longKeysAnd(1000, 1000, A));
        world.run(2 * SECOND);
        increment(1, Options.DEFAULT, 0, A);
        long[] bytes = {0};
        cluster.wires.tap((from, to, frame) -> {
            bytes[0] += frame.getRequestsList().stream()
                    .filter(request -> request.hasTurn() || request.getRenew().getTurn())
                    .mapToLong(Request::getSerializedSize)
                    .sum();
            return frame;
        });
        finish();

        assertThat(mostRuns).isEqualTo(2);
        assertThat(bytes[0]).as("the bytes that were sent for turns").isBetween(1L, 10_000L);
    }

    @Test
    void aSlowFunctionOnManyLongHotKeysDoesNotStarve() {
        start(3, 8);
        end = world.now() + 20 * SECOND;
        String[] keys = longKeysAnd(24, 8000);
        for (String key : keys) {
            increment(1, Options.DEFAULT, 500 * MILLI, key);
        }
        LongSummaryStatistics slow = increment(1, Options.DEFAULT, 3 * SECOND, keys);
        finish();

        assertThat(slow.getMax()).as("four runs, and the waits between").isLessThan(16 * SECOND);
    }

    @ParameterizedTest(name = "{0} keys of 8 KB, and a function of {1} s")
    @CsvSource({"25, 11, 3", "125, 7, 4"})
    void aSlowFunctionOnManyLongHotKeysCommitsWithinTheDefaultTimeout(int count, int seconds, int runs) {
        start(3, 8);
        end = world.now() + 40 * SECOND;
        String[] keys = longKeysAnd(count, 8000);
        for (String key : keys) {
            increment(1, Options.DEFAULT, 3 * SECOND, key);
        }
        increment(1, Options.DEFAULT, seconds * SECOND, keys);
        finish();

        assertThat(mostRuns).isEqualTo(runs);
    }

    private static String[] longKeysAnd(int keys, int bytes, String... others) {
        return Stream.concat(IntStream.range(0, keys).mapToObj(i -> i + "/" + "c".repeat(bytes)), Stream.of(others))
                .toArray(String[]::new);
    }

    @Test
    void aWorkerThatQueuesForAHotKeyLeavesItsOtherKeysToOthers() {
        start(3, 8);
        increment(8, Options.DEFAULT, 2 * SECOND, A);
        world.run(200 * MILLI);
        increment(1, Options.DEFAULT, 2 * SECOND, pagesAnd(50, A));
        world.run(4 * SECOND);

        assertThat(longestUpdateOfPages(50)).isLessThan(200 * MILLI);
        assertThat(mostRuns).isEqualTo(2);
    }

    @Test
    void aWorkerThatWaitsForALongRunOfAYoungerOneLeavesItsOtherKeysToOthers() {
        start(3, 8);
        increment(1, Options.DEFAULT, 2 * SECOND, pagesAnd(50, A));
        world.run(SECOND);
        long younger = timestamp();
        send(turn(A, younger, false));
        List<LongSummaryStatistics> updates = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            world.run(300 * MILLI);
            send(request(A, younger).setRenew(Request.Renew.newBuilder().setTurn(true)));
            if (i == 10) {
                updates.add(increment(1, Options.DEFAULT, 0, pagesAnd(50)));
            }
        }
        finish();

        assertThat(updates.get(0).getMax()).isLessThan(200 * MILLI);
    }

    @Test
    void aCoordinatorHoldsNoTurnsForAClientThatQueuesAndMayBeDead() {
        start(3, 1);
        increment(8, Options.DEFAULT, 2 * SECOND, A);
        world.run(3 * SECOND);
        Coordinate.Builder order = Coordinate.newBuilder().setTicket(timestamp());
        for (String key : pagesAnd(50, A)) {
            order.getReadBuilder().addTurnsBuilder().setRow(ByteString.copyFromUtf8(key.replace("/", "")));
        }
        CompletableFuture<Response> read = ask(leader(0), Request.newBuilder().setCoordinate(order));
        world.run(2 * SECOND);

        assertThat(read).isNotDone();
        assertThat(longestUpdateOfPages(50)).isLessThan(200 * MILLI);
    }

    @Test
    void slowFunctionsOnTheSameManyKeysRunTwiceWithNoPauseBetween() {
        start(3, 8);
        LongSummaryStatistics slow = increment(5, Options.DEFAULT, 2 * SECOND, pagesAnd(100));
        finish();

        assertThat(mostRuns).isEqualTo(2);
        assertThat(slow.getMax()).isLessThan(13 * SECOND);
    }

    @Test
    void aSlowFunctionGetsTwoKeysThatSlowOnesHoldInTurn() {
        start(3, 2);
        end = world.now() + 40 * SECOND;
        increment(3, Options.DEFAULT, 3 * SECOND, A);
        world.run(1500 * MILLI);
        increment(3, Options.DEFAULT, 3 * SECOND, B);
        LongSummaryStatistics both = increment(1, Options.DEFAULT, 3 * SECOND, A, B);
        finish();

        assertThat(both.getMax()).isLessThan(25 * SECOND);
    }

    @Test
    void aYieldingWaiterIsRefusedWhenAnOlderTicketIsThereOrComes() {
        start(3, 1);
        long ticket = timestamp();
        send(turn(A, ticket, false));
        assertThat(await(ask(leader(0), yielding(ticket + 1))).getCode()).isEqualTo(Response.Code.CONFLICT);

        CompletableFuture<Response> older = ask(leader(0), yielding(ticket - 1));
        world.run(100 * MILLI);
        assertThat(older).isNotDone();
        CompletableFuture<Response> oldest = ask(leader(0), yielding(ticket - 2));
        assertThat(await(older).getCode()).isEqualTo(Response.Code.CONFLICT);
        assertThat(await(ask(leader(0), yielding(ticket - 1))).getCode()).isEqualTo(Response.Code.CONFLICT);
        send(turn(A, ticket, true));
        assertThat(await(oldest).getCode()).isEqualTo(Response.Code.OK);
    }

    private static Request.Builder yielding(long ticket) {
        return request(A, ticket).setTurn(Request.Turn.newBuilder().setYielding(true));
    }

    private static String[] pagesAnd(int pages, String... others) {
        return Stream.concat(IntStream.range(0, pages).mapToObj(i -> "page" + i + "/"), Stream.of(others))
                .toArray(String[]::new);
    }

    private long longestUpdateOfPages(int pages) {
        LongSummaryStatistics updates = increment(1, Options.DEFAULT, 0, pagesAnd(pages));
        finish();
        return updates.getMax();
    }

    private long waitForTurn(long ticket) {
        long began = world.now();
        while (await(ask(leader(0), turn(A, ticket, false))).getCode() != Response.Code.OK) {
            assertThat(world.now() - began).isLessThan(60 * SECOND);
        }
        return world.now() - began;
    }

    private void finish() {
        loops.forEach(this::await);
    }

    /** Starts the workers, and returns what will hold each commit's wait. */
    private LongSummaryStatistics increment(int workers, Options options, long think, String... keys) {
        LongSummaryStatistics waits = new LongSummaryStatistics();
        for (int i = 0; i < workers; i++) {
            Client client = client(options);
            loops.add(on(client, () -> repeat(client, waits, think, List.of(keys))));
        }
        return waits;
    }

    private CompletableFuture<Void> repeat(Client client, LongSummaryStatistics waits, long think, List<String> keys) {
        return incrementOnce(client, waits, think, keys)
                .thenCompose(done -> world.now() < end
                        ? repeat(client, waits, think, keys)
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> incrementOnce(
            Client client, LongSummaryStatistics waits, long think, List<String> keys) {
        long began = world.now();
        int[] runs = {0};
        Programs.Program program = (self, txn) -> txn.get(keys)
                .whenComplete((values, failure) -> mostRuns = Math.max(mostRuns, ++runs[0]))
                .thenAccept(values -> keys.forEach(key ->
                        txn.write(key, String.valueOf(Long.parseLong(values.getOrDefault(key, "0")) + 1))))
                .thenCompose(written -> think == 0 ? CompletableFuture.completedFuture(null) : client.sleep(think));
        return new Worker(client, false)
                .transact(program, true)
                .thenAccept(commit -> waits.accept(world.now() - began));
    }
}
