package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.PeerMessage;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads, locks and votes that meet a split or a move half way. */
@Tag("quick")
class SplitFaultsTest extends Script {
    private static final String IN_CHILD = keyIn(1, 2, "child");

    @Test
    void neitherEndOfAMoveSaysAbsent() {
        start(3, 1);
        put(IN_CHILD, "moved");
        Host source = leader(0);
        Hold<PeerMessage> data = hold(
                PeerMessage.class,
                message -> message.getSnapshotPart().getGroup() == 0
                        && message.getSnapshotPart().getLast());
        Host target = cluster.add(Role.ANY);
        until("the target joins", () -> cluster.member(target).isPresent());
        drain(source);
        until("the snapshot is under way", data::hasCaught);

        assertValueOrRetry(await(ask(target, getAt(IN_CHILD, timestamp()))), "moved");
        data.release();
        eventually("the source deletes its replica", () -> replica(source, 0).isEmpty());
        assertValueOrRetry(await(ask(source, getAt(IN_CHILD, timestamp()))), "moved");
        assertThat(get(IN_CHILD)).isEqualTo("moved");
    }

    @Test
    void locksAndMarkersFollowTheirKeysThroughASplitAndAMove() {
        start(6, 1);
        long rolledBack = timestamp();
        send(rollback(IN_CHILD, rolledBack));
        List<Host> oldHomes =
                Stream.concat(Stream.of(leader(0)), followers(0).stream()).toList();
        Client owner = client(impatient(600_000));
        Hold<Request> decisions = hold(Request.class, Script::isPrimaryCommit).from(owner.port);
        List<CompletableFuture<Long>> commits = IntStream.range(0, 200)
                .mapToObj(i -> write(owner, "v" + i, "a" + i + "/", "b" + i + "/", "c" + i + "/"))
                .toList();
        eventually("all keys are locked", () -> locks() == 600);

        growTo(2);
        oldHomes.forEach(this::drain);
        eventually(
                "both buckets have moved",
                () -> oldHomes.stream().allMatch(host -> host.inspect().getReplicaCount() == 0));
        assertThat(locks()).isEqualTo(600);
        decisions.release();

        commits.forEach(this::await);
        for (int i = 0; i < 200; i++) {
            assertThat(List.of(get("a" + i + "/"), get("b" + i + "/"), get("c" + i + "/")))
                    .containsOnly("v" + i);
        }
        assertThat(send(prewrite(IN_CHILD, rolledBack, IN_CHILD, "late")).getCode())
                .isEqualTo(Code.CONFLICT);
    }

    @Test
    void aScanAcrossSplitsGivesEachKeyOnce() {
        start(4, 1);
        String[] keys = IntStream.range(0, 50).mapToObj(i -> "k" + i + "/").toArray(String[]::new);
        await(write(someone, "v", keys));
        Client stale = client(new Options(600_000, false, true, true, 1));
        Recorded snapshot = begin(stale);
        Hold<Request> secondPage = hold(
                Request.class, request -> request.hasScan() && request.getKey().size() > 8);
        CompletableFuture<List<Map.Entry<String, String>>> scan = on(stale, () -> snapshot.scan(5));
        until("the first page is read", secondPage::hasCaught);
        growTo(5);
        secondPage.release();

        assertThat(await(scan).stream().map(Map.Entry::getKey)).containsExactlyInAnyOrder(keys);
    }

    /** The steps: before the child exists elsewhere, once it has, once the split has applied here, and after that. */
    @ParameterizedTest(name = "crash after step {0}")
    @ValueSource(ints = {-1, 0, 1, 2, 3})
    void aLateSplitResetsNothingOfTheChild(int crashAfter) {
        start(3, 1);
        put(IN_CHILD, "before");
        Host late = followers(0).getFirst();
        Hold<RaftMessage> parentLog =
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(late.port());
        Hold<RaftMessage> votes = hold(
                        RaftMessage.class, message -> message.getGroup() == 1 && message.getKind() == Kind.VOTED)
                .from(late.port());
        List<Runnable> steps =
                List.of(() -> growTo(2), () -> put(IN_CHILD, "after"), parentLog::stopCatching, this::awaitRest);
        for (int step = 0; step < steps.size(); step++) {
            steps.get(step).run();
            world.run(150 * MILLI);
            if (step == crashAfter) {
                late.crash();
                late.start();
            }
        }
        awaitRest();

        List<Long> votedTerms =
                votes.caught.stream().map(vote -> vote.message().getTerm()).toList();
        assertThat(votedTerms).isNotEmpty().isSorted().doesNotHaveDuplicates();
        assertThat(replica(late, 1).orElseThrow().getTerm()).isGreaterThanOrEqualTo(votedTerms.getLast());
        assertThat(get(IN_CHILD)).isEqualTo("after");
    }

    @ParameterizedTest(name = "buckets: {0}")
    @ValueSource(ints = {2, 4})
    void aNodeThatMissedSplitsWithoutRestartingStandsInForADeadOne(int buckets) {
        settings = settings.with(Setting.TAIL_BYTES, 1000).with(Setting.TAIL_DISK_BYTES, 0);
        controlNodes = 3;
        start(3, 1);
        Host away = followers(0).getFirst();
        Host dead = followers(0).getLast();
        Hold<RaftMessage> logs =
                hold(RaftMessage.class, message -> message.getGroup() >= 0).to(away.port());
        Hold<PeerMessage> snapshots =
                hold(PeerMessage.class, PeerMessage::hasSnapshotPart).to(away.port());
        growTo(buckets);
        String key = keyIn(buckets - 1, cluster.layout.buckets(), "k");
        put(key, "kept");
        dead.crash();
        logs.stopCatching();
        snapshots.stopCatching();

        assertThat(await(read(client(impatient(10_000)), key))).isEqualTo("kept");
        dead.start();
    }

    @Test
    void aParentsLeaderPausedAcrossTheSplitGivesNoOldValue() {
        controlNodes = 3;
        start(3, 1);
        put(IN_CHILD, "old");
        Host paused = leader(0);
        Runnable resume = paused.pause();
        Runnable reconnect = isolate(paused.port());
        growTo(2);
        put(IN_CHILD, "new");
        CompletableFuture<Response> answer = ask(paused, getAt(IN_CHILD, timestamp()));
        resume.run();

        assertValueOrRetry(await(answer), "new");
        reconnect.run();
    }

    @Test
    void theTableLearnsOfAChildThatCannotCommitUntilItDoes() {
        controlNodes = 3;
        start(3, 1);
        Hold<RaftMessage> acks = hold(
                RaftMessage.class,
                message ->
                        message.getGroup() == 1 && message.getKind() == Kind.APPENDED && cluster.layout.buckets() < 2);
        // As after a repair of the parent, whose word then no longer tells where the child is.
        Hold<PeerMessage> parentAlone = hold(
                PeerMessage.class,
                message -> message.getReport().getGroupsList().stream()
                        .filter(fact -> fact.getLevel() == 1)
                        .map(GroupFact::getGroup)
                        .toList()
                        .equals(List.of(0)));

        growTo(2);

        assertThat(acks.hasCaught()).isTrue();
        parentAlone.release();
        acks.release();
    }

    @Test
    void aSplitAppliedAfterItsChildHasLeftDoesNotBringItBack() {
        controlNodes = 3;
        start(3, 1);
        put(IN_CHILD, "old");
        Host late = followers(0).getLast();
        List<Runnable> echoes = new ArrayList<>();
        Wires.Tap recorder = (from, to, frame) -> {
            if (to.equals(late.port())) {
                Frame.Builder parent = frame.toBuilder().clearRaft().clearPeer().clearRequests();
                frame.getRaftList().stream()
                        .filter(message -> message.getGroup() == 0)
                        .forEach(parent::addRaft);
                frame.getPeerList().stream()
                        .filter(message -> message.hasSnapshotPart()
                                && message.getSnapshotPart().getGroup() == 0)
                        .forEach(parent::addPeer);
                echoes.add(() -> cluster.wires.inject(from, to, parent.build()));
            }
            return frame;
        };
        cluster.wires.tap(recorder);
        restartEmpty(late);
        awaitRest();
        growTo(2);
        cluster.wires.untap(recorder);
        put(IN_CHILD, "new");

        Hold<RaftMessage> parent = hold(RaftMessage.class, message -> message.getGroup() == 0);
        restartEmpty(late);
        eventually("it has the child alone", () -> replica(late, 1).isPresent());
        Host spare = cluster.add(Role.ANY);
        until("there is room to drain it", () -> cluster.member(spare).isPresent());
        drain(late);
        eventually("the child has left", () -> replica(late, 1).isEmpty());
        echoes.forEach(Runnable::run);
        world.run(50 * MILLI);

        assertThat(late.inspect().getCountersOrThrow("splits_over_tombstone")).isEqualTo(1);
        assertThat(replica(late, 1)).isEmpty();
        assertThat(late.disk().rows().contents(Range.of(1, 1), 0)).isEmpty();
        parent.stopCatching();
        assertThat(get(IN_CHILD)).isEqualTo("new");
    }
}
