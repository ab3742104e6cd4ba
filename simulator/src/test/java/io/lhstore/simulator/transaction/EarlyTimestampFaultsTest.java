package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Timestamps that are used before they are known to be good: a commit's, asked for beside its prewrites, and the
 * preview of a start. The history shows a commit below a read that missed it.
 */
class EarlyTimestampFaultsTest extends Script {
    private static final String PRIMARY = keyIn(0, 2, "p");
    private static final String SECONDARY = keyIn(1, 2, "secondary");

    private Hold<Request> prewrite;
    private CompletableFuture<Long> commit;

    @BeforeEach
    void configure() {
        controlNodes = 3;
    }

    /** The writer has its commit timestamp and its primary lock, and its other prewrite is on the way. */
    private void beginToCommit() {
        // New leaders take their floors first, or those alone would push the commit.
        world.run(100 * MILLI);
        prewrite = hold(Request.class, prewriteOf(SECONDARY));
        commit = write(client(), "new", PRIMARY, SECONDARY);
        until("the prewrite is sent", prewrite::hasCaught);
        world.run(10 * MILLI);
    }

    @Test
    void anUndisturbedCommitUsesItsEarlyTimestamp() {
        start(3, 2);
        beginToCommit();
        get("unrelated/");
        long later = timestamp();
        prewrite.release();
        assertThat(await(commit)).isLessThan(later);
    }

    @Test
    void theCommitTimestampIsAboveAllThatWereIssuedBeforeTheCommitBegan() {
        start(3, 2);
        Client writer = client();
        Recorded txn = begin(writer).write(PRIMARY, "new");
        timestamp();
        long issued = timestamp();
        assertThat(await(on(writer, txn::commit))).isGreaterThan(issued);
    }

    @ParameterizedTest
    @ValueSource(strings = {"get", "list", "scan"})
    void aReadThatFoundNoLockPushesTheCommitAboveIt(String kind) {
        start(3, 2);
        put("other/", "so that the cluster is known");
        Hold<Request> primary = hold(Request.class, prewriteOf(PRIMARY));
        beginToCommit();
        Recorded reader = begin(someone);
        await(on(someone, () -> switch (kind) {
            case "get" -> reader.get(List.of(SECONDARY)).thenApply(found -> found.size());
            case "list" -> reader.list(SECONDARY, 10).thenApply(List::size);
            default -> reader.scan(10).thenApply(List::size);
        }));
        reader.close();
        primary.release();
        prewrite.release();
        assertThat(await(commit)).isGreaterThan(await(reader.start()));
    }

    @Test
    void soDoesAReadWhileTheLockIsBeingReplicated() {
        start(3, 2);
        beginToCommit();
        Hold<RaftMessage> acknowledgements = hold(RaftMessage.class, message -> message.getKind() == Kind.APPENDED)
                .to(leader(1).port());
        prewrite.release();
        world.run(5 * MILLI);
        assertThat(get(SECONDARY)).isNull();
        acknowledgements.release();
        await(commit);
    }

    @Test
    void soDoesAReadThatHasLookedButNotAnswered() {
        start(3, 2);
        beginToCommit();
        Hold<RaftMessage> confirmations = hold(RaftMessage.class, message -> message.getKind() == Kind.CONFIRMED)
                .to(leader(1).port());
        CompletableFuture<String> read = read(someone, SECONDARY);
        world.run(10 * MILLI);
        prewrite.release();
        await(commit);
        assertThat(read).isNotDone();
        confirmations.release();
        assertThat(await(read)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAReadThatAnEarlierLeaderAnswered(boolean successorReachesOracle) {
        settings = settings.with(Setting.LEASE_MILLIS, 0);
        start(3, 2);
        beginToCommit();
        assertThat(get(SECONDARY)).isNull();

        List<Hold<Request>> questions = new ArrayList<>();
        for (Host follower : successorReachesOracle ? List.<Host>of() : followers(1)) {
            questions.add(hold(Request.class, Request::hasTimestamps).from(follower.port()));
        }
        Host crashed = leader(1);
        crashed.crash();
        leader(1);
        world.run(10 * MILLI);
        prewrite.stopCatching();
        await(commit);
        questions.forEach(Hold::release);
        crashed.start();
    }

    @Test
    void soDoesAReadThatADeposedLeaderAnsweredUnderItsLease() {
        settings = settings.with(Setting.LEASE_MILLIS, 60_000).with(Setting.CEILING_MILLIS, 200_000);
        start(3, 2);
        eventually("reads are leased", () -> get(SECONDARY) == null && counter("leased_reads") > 0);
        Host stale = leader(1);
        Runnable resume = stale.pause();
        Runnable reconnect = isolate(stale.port());
        eventually("another leads", () -> !leader(1).equals(stale));

        beginToCommit();
        long snapshot = timestamp();
        CompletableFuture<Response> leased = ask(stale, getAt(SECONDARY, snapshot));
        resume.run();
        assertThat(await(leased).getCode()).isEqualTo(Code.OK);
        resume = stale.pause();
        prewrite.stopCatching();
        assertThat(await(commit)).isGreaterThan(snapshot);
        reconnect.run();
        resume.run();
    }

    @Test
    void whatWasReadAtADeposedOraclesPreviewIsReadAgain() {
        start(3, 2);
        put(PRIMARY, "old");
        Client reader = client();
        await(read(reader, PRIMARY));
        Host deposed = leader(Groups.ORACLE);
        Runnable resume = deposed.pause();
        List<Port> others = new ArrayList<>(cluster.wires.ports());
        others.remove(reader.port);
        Wires.Cut in = cluster.wires.cut(others, List.of(deposed.port()), false);
        Wires.Cut out = cluster.wires.cut(List.of(deposed.port()), others, false);
        put(PRIMARY, "new");

        Hold<Response> early = hold(Response.class, Response::hasValue).to(reader.port);
        CompletableFuture<String> read = read(reader, PRIMARY);
        resume.run();
        until("it reads at the preview", early::hasCaught);
        assertThat(early.caught.getFirst().message().getValue().toStringUtf8()).isEqualTo("old");
        early.release();
        assertThat(await(read)).isEqualTo("new");
        in.repair();
        out.repair();
    }
}
