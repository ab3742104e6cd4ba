package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Programs.Program;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Lost, late and doubled steps of a commit, and owners that die or dawdle. */
@Tag("quick")
class TransactionFaultsTest extends Script {
    private static final String PRIMARY = keyIn(0, 2, "p");
    private static final String SECONDARY = keyIn(1, 2, "secondary");

    @Test
    void aLostCommitReplyIsUnknownAndNeverAnAbort() {
        start(3, 2);
        Client owner = client(impatient(3000));
        Recorded txn = begin(owner).write(PRIMARY, "new").write(SECONDARY, "new");
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit);
        CompletableFuture<Long> commit = on(owner, txn::commit);
        until("the commit is sent", decision::hasCaught);
        Hold<Response> replies = hold(Response.class, any -> true).to(owner.port);
        Hold<Request> rollbacks = hold(Request.class, Request::hasRollback);
        decision.release();

        assertThatThrownBy(() -> await(commit)).isInstanceOf(CommitUnknownException.class);
        assertThat(get(SECONDARY)).isEqualTo("new");
        replies.stopCatching();
        assertThat(await(on(owner, () -> txn.settle(owner))).committed()).isTrue();
        assertThat(rollbacks.caught).isEmpty();
    }

    @Test
    void aLeaderDeposedAfterProposingTheCommitDoesNotAbortIt() {
        start(3, 2);
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit);
        CompletableFuture<Long> commit = write(client(), "new", PRIMARY, SECONDARY);
        until("the commit is sent", decision::hasCaught);
        Host deposed = leader(0);
        Hold<RaftMessage> acknowledgements =
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(deposed.port());
        decision.release();
        world.run(20 * MILLI);
        assertThat(commit).isNotDone();
        eventually("another leads", () -> !leader(0).equals(deposed));
        acknowledgements.release();

        await(commit);
        assertThat(List.of(get(PRIMARY), get(SECONDARY))).containsOnly("new");
    }

    @Test
    void aPrewriteThatArrivesAfterItsRollbackIsRefused() {
        start(3, 2);
        long start = timestamp();
        assertThat(send(prewrite(SECONDARY, start, PRIMARY, "late")).getCode()).isEqualTo(Code.OK);
        assertThat(get(SECONDARY)).as("the reader rolls it back").isNull();
        send(rollback(PRIMARY, timestamp()));

        assertThat(send(prewrite(PRIMARY, start, PRIMARY, "late")).getCode()).isEqualTo(Code.CONFLICT);
        assertThat(send(commit(PRIMARY, start, timestamp())).getCode()).isEqualTo(Code.ROLLED_BACK);

        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        assertThat(send(prewrite(PRIMARY, start, PRIMARY, "late")).getCode()).isEqualTo(Code.CONFLICT);
        assertThat(get(PRIMARY)).isNull();
    }

    @Test
    void aDuplicatePrewriteAfterTheCommitCreatesNoLock() {
        start(3, 2);
        Client owner = client();
        Recorded txn = begin(owner).write(PRIMARY, "first").write(SECONDARY, "first");
        Request.Builder duplicate = prewrite(PRIMARY, await(txn.start()), PRIMARY, "first");
        await(on(owner, () -> txn.dieAt(CommitStage.PRIMARY_COMMITTED)));

        send(duplicate);
        assertThat(locks()).as("only the secondary is locked").isEqualTo(1);
        put(PRIMARY, "second");
        send(duplicate);
        assertThat(locks()).isEqualTo(1);

        assertThat(get(SECONDARY)).isEqualTo("first");
        assertThat(get(PRIMARY)).isEqualTo("second");
    }

    @Test
    void theLoserOfTwoIncrementsRunsItsFunctionAgain() {
        start(3, 2);
        List<String> seen = new ArrayList<>();
        Program counting = (client, txn) -> txn.get(List.of(PRIMARY))
                .thenAccept(values -> seen.add(values.getOrDefault(PRIMARY, "0")))
                .thenCompose(noted -> increment(PRIMARY).run(client, txn));

        Stream.of(client(), client())
                .map(client -> transact(client, counting))
                .toList()
                .forEach(this::await);

        assertThat(seen).containsExactly("0", "0", "1");
        assertThat(get(PRIMARY)).isEqualTo("2");
    }

    @Test
    void twoWritersThatEachWonOneKeySettleWithoutWaitingForExpiry() {
        start(3, 2);
        Client one = client();
        Client other = client();
        Hold<Request> onesSecond = hold(Request.class, prewriteOf(SECONDARY)).from(one.port);
        Hold<Request> othersFirst = hold(Request.class, prewriteOf(PRIMARY)).from(other.port);
        List<CompletableFuture<Long>> commits = Stream.of(one, other)
                .map(client -> transact(client, increment(PRIMARY, SECONDARY)))
                .toList();
        eventually("each holds one lock", () -> locks() == 2);
        long began = world.now();
        onesSecond.release();
        othersFirst.release();

        commits.forEach(this::await);
        assertThat(world.now() - began).isLessThan(50 * MILLI);
        assertThat(List.of(get(PRIMARY), get(SECONDARY))).containsOnly("2");
    }

    @Test
    void hotRowsResumeWithinThreeSecondsOfALockHoldersDeath() {
        start(3, 2);
        List<String> rows = IntStream.range(0, 5).mapToObj(i -> "hot" + i + "/").toList();
        Client holder = client();
        Recorded txn = begin(holder);
        rows.forEach(row -> txn.write(row, "-1"));
        await(on(holder, () -> txn.dieAt(CommitStage.ALL_LOCKS)));

        List<CompletableFuture<Long>> updates = IntStream.range(0, 300)
                .mapToObj(i -> transact(client(), increment(rows.get(i % 5))))
                .toList();
        seconds(3);

        assertThat(updates).allMatch(CompletableFuture::isDone);
        assertThat(rows.stream().map(this::get)).containsOnly("60");
    }

    @Test
    void aLiveOwnerOutlastsTheExpiry() {
        start(3, 2);
        Client owner = client();
        Recorded txn = begin(owner).write(PRIMARY, "slow").write(SECONDARY, "slow");
        Hold<Request> commitTimestamp =
                hold(Request.class, Request::hasTimestamps).from(owner.port);
        CompletableFuture<Long> commit = on(owner, txn::commit);
        eventually("it holds its locks", () -> locks() == 2);
        CompletableFuture<String> reader = read(someone, SECONDARY);
        seconds(10);
        assertThat(reader).isNotDone();
        commitTimestamp.release();

        await(commit);
        assertThat(await(reader)).isNull();
        assertThat(get(SECONDARY)).isEqualTo("slow");
    }

    @Test
    void theSafePointWaitsForASecondaryWhosePrimaryWasOverwritten() {
        retentionMillis = 0;
        start(3, 2);
        String secondary = keyIn(2, 4, "secondary");
        String primary = keyIn(1, 4, "p");
        Client owner = client();
        Recorded txn = begin(owner).write(primary, "first").write(secondary, "first");
        Hold<Request> sweep = hold(Request.class, Request::hasCheck);
        assertThat(leader(0)).as("the sweep must cross the network").isNotEqualTo(leader(1));
        long commit = await(on(owner, () -> txn.dieAt(CommitStage.PRIMARY_COMMITTED)));
        put(primary, "second");
        seconds(15);
        growTo(3);
        assertThat(await(txn.start())).isBetween(cluster.layout.safePoint(), cluster.layout.fence());
        sweep.stopCatching();

        until("the safe point passes", () -> cluster.layout.safePoint() > commit);
        assertThat(locks()).isZero();
        assertThat(get(secondary)).isEqualTo("first");
    }

    @Test
    void aSnapshotThatWasCollectedIsTooOld() {
        retentionMillis = 1000;
        start(3, 2);
        put(PRIMARY, "old");
        Client holder = client();
        Recorded txn = begin(holder);
        Runnable reconnect = isolate(holder.port);
        long overwritten = await(write(someone, "new", PRIMARY));
        until("the safe point passes", () -> cluster.layout.safePoint() > overwritten);
        seconds(2);
        reconnect.run();

        assertThatThrownBy(() -> await(on(holder, () -> txn.get(List.of(PRIMARY)))))
                .isInstanceOf(SnapshotTooOldException.class);
        assertThatThrownBy(() -> await(on(holder, txn.write(SECONDARY, "stale")::commit)))
                .isInstanceOf(SnapshotTooOldException.class);
        assertThat(get(SECONDARY)).isNull();
    }

    @Test
    void aReadThatTheSafePointOvertakesIsTooOld() {
        retentionMillis = 5000;
        // The read must stay with the hung disk, and not be answered by another leader.
        settings = settings.with(Setting.WAIT_MILLIS, 60_000).with(Setting.DISK_STALL_MILLIS, 60_000);
        start(3, 2);
        put(PRIMARY, "old");
        List<Long> snapshots = Stream.generate(this::timestamp).limit(20).toList();
        long overwritten = await(write(someone, "new", PRIMARY));
        Host leader = leader(0);
        leader.hang(List.of(Lane.READ));
        List<CompletableFuture<Response>> answers = new ArrayList<>();
        snapshots.forEach(snapshot -> answers.add(ask(leader, getAt(PRIMARY, snapshot))));
        world.run(10 * MILLI);
        // Some needed no reading thread.
        answers.removeIf(CompletableFuture::isDone);
        until("the safe point passes", () -> cluster.layout.safePoint() > overwritten);
        seconds(2);
        assertThat(answers).isNotEmpty().noneMatch(CompletableFuture::isDone);
        leader.hang(List.of());

        assertThat(answers).allMatch(answer -> await(answer).getCode() == Code.TOO_OLD);
    }

    private CompletableFuture<Long> transact(Client client, Program program) {
        return on(client, () -> new Worker(client, false).transact(program, true));
    }

    private static Program increment(String... keys) {
        return (client, txn) -> txn.get(List.of(keys)).thenAccept(values -> {
            for (String key : keys) {
                txn.write(key, String.valueOf(Long.parseLong(values.getOrDefault(key, "0")) + 1));
            }
        });
    }
}
