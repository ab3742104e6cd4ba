package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Coordinated;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that take a client's steps. What is sent in a thin client's words, the history does not hear of. */
@Tag("quick")
class CoordinatorFaultsTest extends Script {
    private static final int BUCKETS = 4;
    private static final String PRIMARY = keyIn(0, BUCKETS, "a");
    private static final String OTHER = keyIn(1, BUCKETS, "b");

    enum Moment {
        PREWRITE(Request::hasPrewrite),
        TIMESTAMP(Request::hasTimestamps),
        DECISION(Script::isPrimaryCommit),
        SECONDARY(request -> request.getCommit().getSecondary());

        @SuppressWarnings("ImmutableEnumChecker")
        final Predicate<Request> test;

        Moment(Predicate<Request> test) {
            this.test = test;
        }
    }

    /** A relay leads nothing, so all that it does as a coordinator is on the wire. */
    private Host startWithRelay() {
        relays = 1;
        start(3, BUCKETS);
        return cluster.hosts().getLast();
    }

    @ParameterizedTest
    @EnumSource
    void aCoordinatorThatDiesLeavesAllOrNothing(Moment moment) {
        Host coordinator = startWithRelay();
        long start = timestamp();
        Hold<Request> step = hold(Request.class, moment.test).from(coordinator.port());
        var _ = ask(coordinator, commitOf(start, "v", PRIMARY, OTHER));
        until("it gets there", step::hasCaught);
        world.run(20 * MILLI);
        coordinator.crash();

        boolean committed = moment == Moment.SECONDARY;
        assertThat(thin(0, outcome(start)).getCode()).isEqualTo(committed ? Code.OK : Code.ROLLED_BACK);
        step.release();
        assertThat(values(PRIMARY, OTHER)).containsOnly(committed ? "v" : "");
        coordinator.start();
    }

    @Test
    void secondariesAreCommittedWithoutAnswers() {
        Host coordinator = startWithRelay();
        Hold<Request> answerWanted = hold(
                        Request.class, request -> Moment.SECONDARY.test.test(request) && request.getId() != 0)
                .from(coordinator.port());
        assertThat(await(ask(coordinator, commitOf(timestamp(), "v", PRIMARY, OTHER)))
                        .getCode())
                .isEqualTo(Code.OK);
        seconds(1);
        assertThat(values(PRIMARY, OTHER)).containsOnly("v");
        assertThat(answerWanted.hasCaught()).isFalse();
        assertThat(counter("lock_waits")).isZero();
    }

    @Test
    void aLateCommitTakesNoEffectOnceItsOutcomeWasTold() {
        start(3, BUCKETS);
        long start = timestamp();
        assertThat(thin(0, outcome(start)).getCode()).isEqualTo(Code.ROLLED_BACK);
        assertThat(thin(1, commitOf(start, "v", PRIMARY, OTHER)).getCode()).isEqualTo(Code.CONFLICT);
        assertThat(values(PRIMARY, OTHER)).containsOnly("");
    }

    @Test
    void aRepeatedCommitTakesNoEffectAfterAConflictThatHasGoneAway() {
        start(3, BUCKETS);
        long rival = timestamp();
        long start = timestamp();
        send(prewrite(OTHER, rival, OTHER, "rival"));
        Response refusal = thin(0, commitOf(start, "v", PRIMARY, OTHER));
        assertThat(refusal.getCode()).isEqualTo(Code.CONFLICT);
        assertThat(refusal.getCoordinated().getRefused()).isEqualTo(1);
        send(rollback(OTHER, rival));
        assertThat(thin(1, commitOf(start, "v", PRIMARY, OTHER)).getCode()).isEqualTo(Code.CONFLICT);
        assertThat(values(PRIMARY, OTHER)).containsOnly("");
    }

    @Test
    void aRepeatedCommitGetsTheFirstOnesAnswerAndUndoesNothing() {
        Host coordinator = startWithRelay();
        long start = timestamp();
        Hold<Request> secondary = hold(Request.class, Moment.SECONDARY.test).from(coordinator.port());
        Response first = await(ask(coordinator, commitOf(start, "v", PRIMARY, OTHER)));
        Response second = thin(0, commitOf(start, "v", PRIMARY, OTHER));
        secondary.release();
        assertThat(second.getCode()).isEqualTo(Code.OK);
        assertThat(second.getTimestamp()).isEqualTo(first.getTimestamp());
        assertThat(values(PRIMARY, OTHER)).containsOnly("v");
    }

    @Test
    void twoCoordinatorsAgreeOnTheTimestamp() {
        Host slow = startWithRelay();
        long start = timestamp();
        Hold<Request> decision = hold(Request.class, Moment.DECISION.test).from(slow.port());
        CompletableFuture<Response> overtaken = ask(slow, commitOf(start, "v", PRIMARY, OTHER));
        until("it decides", decision::hasCaught);
        Response winner = thin(0, commitOf(start, "v", PRIMARY, OTHER));
        decision.release();
        assertThat(await(overtaken).getTimestamp()).isEqualTo(winner.getTimestamp());
    }

    @Test
    void aCoordinatorThatCannotReachThePrimaryDoesNotSayNo() {
        Host coordinator = startWithRelay();
        long start = timestamp();
        Runnable repair = isolate(coordinator.port());
        Request.Builder commit = commitOf(start, "v", PRIMARY, OTHER);
        commit.getCoordinateBuilder().setTimeoutMillis(200);
        assertThat(await(ask(coordinator, commit)).getCode()).isEqualTo(Code.UNDECIDED);
        assertThat(thin(0, commit).getCode()).isEqualTo(Code.OK);
        repair.run();
    }

    @Test
    void aClientFinishesItselfWhatItsCoordinatorDoesNotAnswer() {
        start(3, BUCKETS);
        Hold<Request> handOver =
                hold(Request.class, request -> request.getCoordinate().hasCommit());
        Client client = client(Options.DEFAULT.with(Options.Path.COORDINATED));
        await(on(client, afterReading(client).write(PRIMARY, "v").write(OTHER, "v")::commit));
        assertThat(handOver.hasCaught()).isTrue();
        put(OTHER, "later");
        handOver.release();
        seconds(1);
        assertThat(get(PRIMARY)).isEqualTo("v");
        assertThat(get(OTHER)).isEqualTo("later");
    }

    @Test
    void aClientThatIsCutOffAfterHandingOverSaysUnknown() {
        start(3, BUCKETS);
        Client client = client(impatient(500).with(Options.Path.COORDINATED));
        Recorded txn = afterReading(client).write(PRIMARY, "v");
        Hold<Request> all = hold(Request.class, _ -> true).from(client.port);
        assertThatThrownBy(() -> await(on(client, txn::commit))).isInstanceOf(CommitUnknownException.class);
        assertThat(get(PRIMARY)).isNull();
        all.stopCatching();
        all.caught.removeIf(caught -> !caught.message().hasCoordinate());
        all.release();
        seconds(1);
        assertThat(await(on(someone, () -> txn.settle(someone))).committed()).isTrue();
    }

    @Test
    void aWriteToABucketThatIsDownFailsForCertain() {
        start(3, BUCKETS);
        Client client = client(impatient(2000).with(Options.Path.COORDINATED));
        Recorded txn = afterReading(client).write(PRIMARY, "v").write(OTHER, "a larger value");
        Hold<Request> down = hold(Request.class, prewriteOf(OTHER));
        Host other = leader(1);
        assertThat(leader(0)).isNotSameAs(other);
        assertThatThrownBy(() -> await(on(client, txn::commit))).isInstanceOf(UnavailableException.class);
        down.release();
        assertThat(counter("coordinated_commits")).isPositive();
        assertThat(get(PRIMARY)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void clientsChooseACoordinatorOnlyInASmallCrowdedCluster(int nodes) {
        start(nodes, BUCKETS);
        Client client = client(Options.DEFAULT);
        update(client, 1);
        update(client, 1);
        assertThat(counter("coordinated_commits")).isZero();
        cluster.crowd = 2000;
        seconds(1);
        update(client, 1);
        long before = counter("coordinated_commits");
        update(client, 1);
        update(client, 65);
        assertThat(counter("coordinated_commits") - before).isEqualTo(nodes == 3 ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void aTransactionThatTookItsOwnStartIsHandedOverUnlessManyAreOpen(int others) {
        start(3, BUCKETS);
        cluster.crowd = 2000;
        seconds(1);
        Client client = client(Options.DEFAULT);
        IntStream.range(0, others).forEach(_ -> begin(client));
        Recorded txn = begin(client);
        await(on(client, () -> txn.get(List.of(PRIMARY, OTHER))));
        txn.write(PRIMARY, "new");
        txn.write(OTHER, "new");
        await(on(client, txn::commit));

        assertThat(counter("coordinated_steps")).isEqualTo(others == 0 ? 1 : 0);

        assertThat(counter("coordinated_commits")).isEqualTo(others == 0 ? 1 : 0);
        assertThat(List.of(get(PRIMARY), get(OTHER))).containsOnly("new");
    }

    @Test
    void aThinClientWaitsItsTurn() {
        start(3, BUCKETS);
        long older = timestamp();
        long younger = timestamp();
        long start = thin(0, withTurn(older)).getTimestamp();
        CompletableFuture<Response> next = ask(cluster.hosts().get(1), withTurn(younger));
        world.run(100 * MILLI);
        assertThat(next).isNotDone();
        assertThat(thin(2, read(0, PRIMARY)).getCoordinated().getFound(0).getContended())
                .isTrue();

        Request.Builder commit = commitOf(start, "v", PRIMARY);
        commit.getCoordinateBuilder()
                .setTicket(older)
                .getCommitBuilder()
                .getWritesBuilder(0)
                .setTurn(true);
        assertThat(thin(2, commit).getCode()).isEqualTo(Code.OK);
        assertThat(await(next).getCoordinated().getFound(0).getValue().toStringUtf8())
                .isEqualTo("v");

        thin(
                0,
                request(
                        0,
                        Coordinate.newBuilder()
                                .setTicket(younger)
                                .setRelease(Coordinate.Release.newBuilder().addTurns(name(PRIMARY)))));
        world.run(10 * MILLI);
        assertThat(thin(0, commitOf(timestamp(), "w", PRIMARY)).getCode()).isEqualTo(Code.OK);
    }

    @Test
    void pagesListARowOrScanAllBuckets() {
        start(3, BUCKETS);
        thin(0, commitOf(timestamp(), "v", PRIMARY + "x1", PRIMARY + "x2", PRIMARY + "y", OTHER + "x3"));
        Coordinate.Page.Builder page =
                Coordinate.Page.newBuilder().setLimit(1).setColumnPrefix(ByteString.copyFromUtf8("x"));
        assertThat(pages(page.clone())).containsExactly(PRIMARY + "x1", PRIMARY + "x2", OTHER + "x3");
        assertThat(pages(page.clone().setRowPrefix(ByteString.copyFromUtf8("b"))))
                .containsExactly(OTHER + "x3");
        assertThat(pages(page.setRow(name(PRIMARY).getRow()))).containsExactly(PRIMARY + "x1", PRIMARY + "x2");
    }

    @Test
    void aCoordinatorsMemoryIsBounded() {
        settings = settings.with(Setting.BACKLOG_BYTES, 100_000);
        Host coordinator = startWithRelay();
        Hold<Request> prewrites = hold(Request.class, Request::hasPrewrite);
        List<Request.Builder> commits = IntStream.range(0, 10)
                .mapToObj(i -> commitOf(timestamp(), ".".repeat(30_000), "row" + i + "/"))
                .toList();
        List<CompletableFuture<Response>> answers =
                commits.stream().map(commit -> ask(coordinator, commit)).toList();
        world.run(100 * MILLI);
        assertThat(answers.stream()
                        .filter(CompletableFuture::isDone)
                        .map(answer -> answer.join().getCode()))
                .hasSize(6)
                .containsOnly(Code.OVERLOADED);
        prewrites.release();
        answers.forEach(this::await);
        assertThat(await(ask(coordinator, commitOf(timestamp(), "v", PRIMARY))).getCode())
                .isEqualTo(Code.OK);
    }

    @Test
    void valuesBeyondAnAnswersRoomAreOmittedButNeverAll() {
        settings = settings.with(Setting.EARLY_SPLIT_BYTES, 1L << 30);
        start(3, BUCKETS);
        String large = ".".repeat(1_100_000);
        thin(0, commitOf(timestamp(), large, PRIMARY + "1", PRIMARY + "2"));
        List<Coordinated.Found> found =
                thin(0, read(0, PRIMARY + "1", PRIMARY + "2")).getCoordinated().getFoundList();
        assertThat(found).extracting(Coordinated.Found::getOmitted).containsExactlyInAnyOrder(true, false);
        assertThat(values(PRIMARY + "1")).containsExactly(large);
    }

    @Test
    void badRequestsAreRefusedAndLockNothing() {
        start(3, BUCKETS);
        long start = timestamp();
        for (Request.Builder bad : List.of(
                commitOf(0, "v", PRIMARY),
                commitOf(start, "v"),
                commitOf(start, "", PRIMARY),
                commitOf(start, "v", PRIMARY, OTHER, PRIMARY),
                commitOf(start, "v", PRIMARY, ".".repeat(9000) + "/"),
                read(-1, PRIMARY),
                withTurn(0))) {
            assertThat(thin(0, bad).getCode()).isEqualTo(Code.INVALID);
        }
        assertThat(locks()).isZero();
    }

    private Recorded afterReading(Client client) {
        // An answer tells the client of the feature level.
        await(on(client, client.engine::timestamp));
        Recorded txn = Recorded.begin(client, true);
        await(on(client, () -> txn.get(List.of(PRIMARY))));
        return txn;
    }

    private void update(Client client, int keys) {
        await(on(
                client,
                () -> new Worker(client, false)
                        .transact(
                                (_, txn) -> txn.get(List.of(PRIMARY))
                                        .thenRun(() -> IntStream.range(0, keys)
                                                .forEach(i -> txn.write(PRIMARY + ".".repeat(i), "at " + world.now()))),
                                true)));
    }

    private Response thin(int node, Request.Builder request) {
        return await(ask(cluster.hosts().get(node), request));
    }

    @Test
    void readsThatWaitForALockHoldUpNoOtherBehindLargeAnswers() {
        start(3, 1);
        put("large/", "v".repeat(1 << 20));
        awaitRest();
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit);
        CompletableFuture<Long> commit = write(someone, "new", PRIMARY, "other/key");
        until("it holds its locks", decision::hasCaught);
        long start = timestamp();
        Host host = leader(0);

        List<CompletableFuture<Response>> free = new ArrayList<>();
        long held = counter("answers_held");
        Runnable makeRoom = host.fillRoomForAnswers();
        IntStream.range(0, 60).forEach(i -> free.add(ask(host, read(start, "large/"))));
        until("large answers wait for room", () -> counter("answers_held") > held + 20);
        List<CompletableFuture<Response>> waiting = IntStream.range(0, 20)
                .mapToObj(i -> ask(host, read(start, PRIMARY)))
                .toList();
        free.add(ask(host, read(start, "free/")));
        world.run(MILLI);
        makeRoom.run();
        seconds(3);

        assertThat(waiting).noneMatch(CompletableFuture::isDone);
        long unanswered = free.stream().filter(answer -> !answer.isDone()).count();
        decision.release();
        await(commit);
        assertThat(unanswered).isZero();
        assertThat(free.stream().map(answer -> await(answer).getCode())).containsOnly(Code.OK);
    }

    @Test
    void aRefusedThirdForwardOfACoordinatedRequestIsCounted() {
        relays = 1;
        start(3, 1);
        put(PRIMARY, "v");
        assertThat(countedRefusalsOf(getAt(PRIMARY, timestamp()))).isOne();

        assertThat(countedRefusalsOf(read(timestamp(), PRIMARY)))
                .as("the refusals that are counted")
                .isOne();
    }

    /** The relay's forward reaches a follower as a second one. */
    private long countedRefusalsOf(Request.Builder request) {
        Host relay = cluster.hosts().getLast();
        long before = counter("forwards_refused_third");
        Hold<Request> forwards = hold(Request.class, Request::hasGet).from(relay.port());
        Hold<Response> refusals = hold(
                        Response.class, response -> response.getRoute().getRefusedThird())
                .to(relay.port());
        CompletableFuture<Response> answer = ask(relay, request);
        until("it is forwarded", forwards::hasCaught);
        forwards.stopCatching();
        Frame.Builder frame = forwards.caught.getFirst().frame().toBuilder();
        frame.getRequestsBuilder(0).setForwards(2);
        cluster.wires.inject(relay.port(), followers(0).getFirst().port(), frame.build());
        until("it is refused", refusals::hasCaught);
        refusals.release();
        await(answer);
        return counter("forwards_refused_third") - before;
    }

    /** Empty for an absent key. */
    private List<String> values(String... keys) {
        Response response = thin(0, read(0, keys));
        assertThat(response.getCode()).isEqualTo(Code.OK);
        return response.getCoordinated().getFoundList().stream()
                .map(found -> found.getValue().toStringUtf8())
                .toList();
    }

    private List<String> pages(Coordinate.Page.Builder page) {
        List<String> keys = new ArrayList<>();
        long snapshot = 0;
        do {
            Response response = thin(
                    keys.size() % 3, request(snapshot, Coordinate.newBuilder().setPage(page)));
            snapshot = response.getTimestamp();
            for (Coordinated.Item item : response.getCoordinated().getItemsList()) {
                keys.add(item.getRow().toStringUtf8() + "/" + item.getColumn().toStringUtf8());
            }
            page.setResume(response.getResume());
        } while (!page.getResume().isEmpty());
        return keys;
    }

    static Request.Builder read(long start, String... keys) {
        Coordinate.Read.Builder read = Coordinate.Read.newBuilder();
        List.of(keys).forEach(key -> read.addKeys(name(key)));
        return request(start, Coordinate.newBuilder().setRead(read));
    }

    private static Request.Builder withTurn(long ticket) {
        Request.Builder read = read(0, PRIMARY);
        read.getCoordinateBuilder().setTicket(ticket).getReadBuilder().addTurns(name(PRIMARY));
        return read;
    }

    static Request.Builder commitOf(long start, String value, String... keys) {
        Coordinate.Commit.Builder commit = Coordinate.Commit.newBuilder();
        List.of(keys)
                .forEach(key -> commit.addWritesBuilder().setKey(name(key)).setValue(ByteString.copyFromUtf8(value)));
        return request(start, Coordinate.newBuilder().setCommit(commit));
    }

    private static Request.Builder outcome(long start) {
        return request(
                start,
                Coordinate.newBuilder()
                        .setOutcome(Coordinate.Outcome.newBuilder().setPrimary(name(PRIMARY))));
    }

    private static Request.Builder request(long start, Coordinate.Builder order) {
        return Request.newBuilder().setTimestamp(start).setCoordinate(order);
    }

    private static KeyName name(String key) {
        int slash = key.indexOf('/');
        return KeyName.newBuilder()
                .setRow(ByteString.copyFromUtf8(key.substring(0, slash)))
                .setColumn(ByteString.copyFromUtf8(key.substring(slash + 1)))
                .build();
    }
}
