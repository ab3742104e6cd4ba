package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.client.engine.Backlogs;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Rebuild;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is written and read with {@link #put} and {@link #get} must survive. What may be lost bypasses the history. */
class RecoveryFaultsTest extends Script {
    private static final int BUCKETS = 16;

    private Host survivor;
    private List<Host> doomed;

    @BeforeEach
    void keepTheOracleApart() {
        controlNodes = 3;
    }

    @ParameterizedTest(name = "the machines are gone: {0}")
    @ValueSource(booleans = {false, true})
    void aCurrentSurvivorLosesNothingNotEvenWhatItDidNotKnowToBeCommitted(boolean gone) {
        startWith(5, 1);
        String key = "k/";
        long start = timestamp();
        send(prewrite(key, start, key, "last"));
        Hold<RaftMessage> news = hold(RaftMessage.class, message -> message.getEntriesCount() == 0)
                .to(survivor.port());
        Runnable reconnect = isolate(doomed.getLast().port());
        assertThat(send(commit(key, start, timestamp())).getCode()).isEqualTo(Code.OK);
        doomed.forEach(gone ? Host::destroy : Script::restartEmpty);
        news.stopCatching();
        reconnect.run();
        seconds(5);

        long began = world.now();
        Rescuer rescuer = recover();
        assertThat(peek(key)).isEqualTo("last");
        assertThat(world.now() - began).isLessThan(10 * SECOND);
        assertThat(rescuer.rebuilt).extracting(Loss::group, Loss::survivor).containsExactly(tuple(0, id(survivor)));
        assertThat(rescuer.casualties).isEmpty();
    }

    @Test
    void aSurvivorThatMissedSplitsServesAllItsHalves() {
        startWith(3, 1);
        List<String> keys =
                IntStream.range(0, 4).mapToObj(i -> keyIn(i, 4, "k")).toList();
        ObserverDefinition.Builder observer =
                ObserverDefinition.newBuilder().setName("all").setColumnPrefix(ByteString.EMPTY);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(observer)));
        seconds(2);
        keys.forEach(key -> put(key, key));
        seconds(1);
        survivor.crash();
        growTo(4);
        doomed.forEach(Script::restartEmpty);
        survivor.start();

        assertThat(recover().rebuilt).hasSizeGreaterThanOrEqualTo(4).allMatch(loss -> loss.survivor() == id(survivor));
        keys.forEach(key -> assertThat(get(key)).isEqualTo(key));
        assertThat(await(on(someone, () -> Backlogs.ofAll(someone.engine))))
                .extracting(bucket -> bucket.getObservers(0).getPending())
                .containsExactly(1L, 1L, 1L, 1L);
    }

    @Test
    void aSplitAtTheEndOfTheSurvivorsLogIsRebuiltWithItsChild() {
        startWith(3, 1);
        String key = keyIn(1, 2, "k");
        put(key, "kept");
        Hold<RaftMessage> split = hold(
                RaftMessage.class,
                message -> message.getGroup() == 0
                        && message.getEntriesList().stream().anyMatch(RecoveryFaultsTest::isSplit));
        for (int i = 0; !split.hasCaught(); i++) {
            put("filler" + i + "/", ".".repeat(10_000));
            seconds(2);
        }
        Hold<RaftMessage> answers =
                hold(RaftMessage.class, message -> message.getGroup() == 0).from(survivor.port());
        isolate(doomed.getLast().port());
        split.release();
        world.run(SECOND / 10);
        doomed.forEach(Host::destroy);
        answers.stopCatching();
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);

        assertThat(recover().rebuilt).extracting(Loss::group, Loss::level).containsExactly(tuple(0, 0));
        assertThat(cluster.leader(1)).contains(survivor);
        assertThat(get(key)).isEqualTo("kept");
    }

    private static boolean isSplit(LogEntry entry) {
        return Messages.parse(Commands.parser(), entry.getCommand()).getCommandsList().stream()
                .anyMatch(command -> command.getKind() == Command.Kind.SPLIT);
    }

    @Test
    void aBucketWithNoSurvivorStartsEmpty() {
        startWith(3, 1);
        doomed.forEach(Script::restartEmpty);
        restartEmpty(survivor);

        assertThat(recover().rebuilt).extracting(Loss::survivor).containsExactly(0);
        put("k/", "new");
    }

    @ParameterizedTest(name = "the survivor has the primary's lock: {0}")
    @ValueSource(booleans = {true, false})
    void aCommitWhoseRecordIsLostIsFinishedFromItsOtherKeys(boolean hasLock) {
        startWith(8, BUCKETS);
        String primary = keyIn(0, BUCKETS, "p");
        String committed = keyIn(safeBucket(), BUCKETS, "committed");
        String locked = keyIn(safeBucket(), BUCKETS, "locked");
        long start = timestamp();
        if (!hasLock) {
            survivor.crash();
        }
        List.of(primary, committed, locked).forEach(key -> send(prewrite(key, start, primary, "v")));
        world.run(SECOND / 5);
        survivor.crash();
        long commit = timestamp();
        send(commit(primary, start, commit));
        Request.Builder secondary = commit(committed, start, commit);
        secondary.getCommitBuilder().setSecondary(true);
        send(secondary);
        doomed.forEach(Script::restartEmpty);
        survivor.start();

        cluster.expectLoneReplicas();
        new Recovery(new Rescuer(cluster)).rebuild(loss -> {});
        seconds(10);
        assertThat(send(check(primary, start)).getCode()).isEqualTo(Code.TOO_OLD);
        assertThat(recover().casualties)
                .extracting(Casualty::fate, Casualty::commit)
                .containsExactly(tuple(hasLock ? Casualty.Fate.COMPLETED : Casualty.Fate.TORN, commit));
        assertThat(peek(locked)).isEqualTo("v");
        assertThat(peek(primary)).isEqualTo(hasLock ? "v" : "");
    }

    @Test
    void aTransactionWithNoTraceOfACommitIsRolledBackWhole() {
        startWith(8, BUCKETS);
        List<String> keys = List.of(keyIn(0, BUCKETS, "p"), keyIn(safeBucket(), BUCKETS, "other"));
        long start = timestamp();
        keys.forEach(key -> send(prewrite(key, start, keys.getFirst(), "v")));
        doomed.forEach(Script::restartEmpty);

        assertThat(recover().casualties).extracting(Casualty::fate).containsExactly(Casualty.Fate.ROLLED_BACK);
        keys.forEach(key -> assertThat(get(key)).isNull());
    }

    @Test
    void lostDisksThatComeBackWithSplitsOfTheirOwnChangeNothing() {
        startWith(3, 1);
        String key = keyIn(1, 2, "k");
        put(key, "kept");
        seconds(1);
        survivor.crash();
        seconds(5);
        Hold<RaftMessage> birth = hold(RaftMessage.class, message -> message.getGroup() == 1);
        Hold<PeerMessage> facts = hold(
                PeerMessage.class,
                message -> message.getReport().getGroupsList().stream().anyMatch(fact -> fact.getLevel() > 0));
        for (int i = 0; !birth.hasCaught(); i++) {
            put(keyIn(0, 2, "filler" + i + "-"), ".".repeat(10_000));
            seconds(1);
        }
        doomed.forEach(Host::crash);
        List<Disk> lost = doomed.stream().map(Host::disk).toList();
        doomed.forEach(Script::restartEmpty);
        birth.stopCatching();
        facts.stopCatching();
        survivor.start();
        recover();
        put(key, "after");
        awaitRest();

        for (Host host : doomed) {
            host.crash();
            host.replaceDisk(lost.get(doomed.indexOf(host)));
            host.start();
            seconds(1);
            assertThat(get(key)).isEqualTo("after");
            awaitRest();
        }
        growTo(2);
        assertThat(get(key)).isEqualTo("after");
    }

    @Test
    void theControlGroupAndTheOracleAreRebuiltFromTheBucketsAndTheirOldNodesAreShutOut() {
        start(3, 4);
        long ahead = timestamp() + Timestamps.ofMillis(3_600_000);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(ahead)));
        put("k/", "kept");
        List<Host> dedicated = cluster.hosts().subList(0, 3);
        dedicated.forEach(Host::crash);

        assertThat(recover().rebuilt).extracting(Loss::group).containsExactly(Groups.ORACLE, Groups.CONTROL);
        assertThat(timestamp()).isGreaterThan(ahead);
        assertThat(get("k/")).isEqualTo("kept");
        growTo(5);

        for (Host host : dedicated) {
            send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setRemove(id(host))));
        }
        seconds(5);
        dedicated.forEach(Host::start);
        eventually("they stop", () -> dedicated.stream().noneMatch(Host::isUp));
    }

    @Test
    void aGroupThatHasALeaderIsNotRebuilt() {
        startWith(3, 1);
        Rebuild.Builder order = Rebuild.newBuilder().setGeneration(1).setTimestamp(timestamp());
        order.addGroupsBuilder().setGroup(0);

        assertThat(await(ask(
                                survivor,
                                Request.newBuilder()
                                        .setAdmin(AdminRequest.newBuilder().setRebuild(order))))
                        .getDetail())
                .contains("bucket 0 is not lost");
        assertThat(recover().rebuilt).isEmpty();
    }

    private void startWith(int nodes, int buckets) {
        start(nodes, buckets);
        survivor = followers(0).getFirst();
        doomed = List.of(leader(0), followers(0).getLast());
    }

    /** One that loses at most one replica, and can do without the survivor. */
    private int safeBucket() {
        return IntStream.range(0, BUCKETS)
                .filter(bucket -> cluster.layout.replicas(bucket).stream()
                                .filter(cluster.layout.replicas(0)::contains)
                                .count()
                        <= 1)
                .findFirst()
                .orElseThrow();
    }

    private Rescuer recover() {
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover();
        return rescuer;
    }

    private String peek(String key) {
        return send(getAt(key, timestamp())).getValue().toStringUtf8();
    }

    private static Request.Builder check(String key, long start) {
        return request(key, start).setCheck(Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS));
    }
}
