package io.lhstore.simulator.failover;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One link fails, and stays so until all is checked. Every group keeps a quorum. */
class LinkFaultsTest extends Script {
    private static final int BUCKETS = 6;

    private final List<Wires.Cut> cuts = new ArrayList<>();

    @AfterEach
    void mend() {
        cuts.forEach(Wires.Cut::repair);
    }

    static List<Arguments> links() {
        List<Arguments> links = new ArrayList<>();
        for (int nodes : List.of(3, 5)) {
            for (int from = 1; from <= nodes; from++) {
                for (int to = 1; to <= nodes; to++) {
                    if (from != to) {
                        links.add(Arguments.of(nodes, from, to, false));
                    }
                    if (from < to) {
                        links.add(Arguments.of(nodes, from, to, true));
                    }
                }
            }
        }
        return links;
    }

    @ParameterizedTest(name = "{0} nodes, from {1} to {2}, and back: {3}")
    @MethodSource("links")
    void everyKeyCommitsAndDeadLocksGo(int nodes, int from, int to, boolean back) {
        start(nodes, BUCKETS);
        cut(cluster.host(from).port(), cluster.host(to).port());
        if (back) {
            cut(cluster.host(to).port(), cluster.host(from).port());
        }
        seconds(6);
        assertAllIsServed("a");

        // A new leader takes no writes until it has heard from the oracle.
        Runnable comeBack = isolate(cluster.hosts().stream()
                .filter(host -> id(host) != from && id(host) != to)
                .findFirst()
                .orElseThrow()
                .port());
        world.run(1500 * MILLI);
        comeBack.run();
        seconds(6);
        assertAllIsServed("b");
    }

    @ParameterizedTest(name = "between {0} and {1}, {2} ms each way")
    @CsvSource({"1,2,300", "1,3,300", "2,3,300", "1,2,600", "1,3,600", "2,3,600", "1,2,2000", "1,3,2000", "2,3,2000"})
    void theSameHoldsForASlowLink(int one, int other, long millis) {
        start(3, BUCKETS);
        Set<Port> ends = Set.of(cluster.host(one).port(), cluster.host(other).port());
        Wires.Tap late = (from, to, frame) -> {
            if (!ends.contains(from) || !ends.contains(to)) {
                return frame;
            }
            world.after(millis * MILLI, () -> cluster.wires.inject(from, to, frame));
            return Frame.getDefaultInstance();
        };
        cluster.wires.tap(late);
        seconds(6);
        assertAllIsServed("a");
        cluster.wires.untap(late);
    }

    private void assertAllIsServed(String name) {
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            soon("bucket " + bucket + " takes a write", write(someone, "v", keyIn(bucket, BUCKETS, name)));
        }
        for (Host host : cluster.hosts()) {
            Request commit = coordinatedCommit(keys(name + "-through-" + id(host) + "-"));
            assertThat(soon(
                                    "node " + id(host) + " coordinates a commit",
                                    on(
                                            someone,
                                            () -> someone.engine.call(
                                                    host.self().getAddress(), commit, 30_000)))
                            .getCode())
                    .isEqualTo(Code.OK);
        }
        for (int primary = 0; primary < BUCKETS; primary++) {
            long start = timestamp();
            List<String> keys = keys(name + "-dead-" + primary + "-");
            for (String key : keys) {
                assertThat(send(prewrite(key, start, keys.get(primary), "dead")).getCode())
                        .isEqualTo(Code.OK);
            }
        }
        seconds(8);
        assertThat(locks()).as("the dead writers' locks").isZero();
    }

    @Test
    void replicasWithoutDataDoNotPassARequestAmongThemselves() {
        controlNodes = 3;
        replicas = 5;
        start(5, 1);
        put("a/", "v");
        long snapshot = timestamp();
        List<Host> holders =
                cluster.layout.replicas(0).stream().map(cluster::host).toList();
        List<Runnable> repairs =
                holders.subList(2, 5).stream().map(host -> isolate(host.port())).toList();
        holders.subList(0, 2).forEach(Script::restartEmpty);
        seconds(5);

        Response refusal = await(ask(holders.getFirst(), getAt("a/", snapshot)));

        repairs.forEach(Runnable::run);
        assertThat(refusal.getCode()).isEqualTo(Code.RETRY);
        assertThat(refusal.getDetail()).contains("no copy of bucket 0");
        assertThat(counter("forwards_refused_third")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aClientGoesRoundRelaysThatReachNoNode(int count) {
        relays = count;
        start(3, 1);
        put("a/", "1");
        cutOff(cluster.hosts().subList(3, 3 + count));
        soon("a timestamp comes", on(someone, someone.engine::timestamp));
        soon("a write commits", write(someone, "2", "a/"));
    }

    @Test
    void theFileGrowsWhileALeaderOfBucketsDoesNotReachTheControlGroups() {
        controlNodes = 3;
        start(3, 1);
        Host splitter = leader(0);
        cut(splitter.port(), leader(Groups.CONTROL).port());
        cut(leader(Groups.CONTROL).port(), splitter.port());
        seconds(5);

        growTo(4);
        assertThat(cluster.member(splitter).orElseThrow().getState()).isEqualTo(Member.State.UP);

        mend();
        seconds(6);
        Hold<PeerMessage> detours =
                hold(PeerMessage.class, message -> message.getReport().getVia() != 0);
        seconds(2);
        assertThat(detours.hasCaught()).as("reports still go round").isFalse();
    }

    @Test
    void aNodeThatReceivesNoLargeFrameIsReplacedUntilItDoes() {
        controlNodes = 3;
        start(4, 1);
        Host deaf = followers(0).getFirst();
        Wires.Tap narrow = narrowTo(deaf);
        cluster.wires.tap(narrow);
        put("a/", ".".repeat(5000));
        seconds(60);
        List<Integer> holders = cluster.layout.replicas(0);

        cluster.wires.untap(narrow);
        assertThat(holders).hasSize(3).doesNotContain(id(deaf));
        seconds(3);
        assertThat(cluster.member(deaf).orElseThrow().getState()).isEqualTo(Member.State.UP);
    }

    @Test
    void soIsOneThatLeadsTheControlGroup() {
        start(5, 8);
        Host deaf = leader(Groups.CONTROL);
        int bucket = IntStream.range(0, 8)
                .filter(number -> followers(number).contains(deaf))
                .findFirst()
                .orElseThrow();
        Wires.Tap narrow = narrowTo(deaf);
        cluster.wires.tap(narrow);
        put(keyIn(bucket, 8, "a"), ".".repeat(5000));
        seconds(60);
        List<Integer> holders = cluster.layout.replicas(bucket);
        cluster.wires.untap(narrow);

        assertThat(holders).as("the bucket's replicas").hasSize(3).doesNotContain(id(deaf));
        seconds(3);
        assertThat(cluster.member(deaf).orElseThrow().getState()).isEqualTo(Member.State.UP);
    }

    @Test
    void aControlLeaderIsNotTakenForDeafBecauseItsFellowsAreDead() {
        start(5, 1);
        Host leader = leader(Groups.CONTROL);
        cutOff(followers(Groups.CONTROL).subList(0, 2));

        for (int i = 0; i < 40; i++) {
            seconds(1);
            assertThat(cluster.member(leader).orElseThrow().getState()).isEqualTo(Member.State.UP);
        }
    }

    @Test
    void norIsOneThatARecoveryHasLeftAlone() {
        start(3, 1);
        List<Host> lost = followers(Groups.CONTROL);
        lost.forEach(Host::destroy);
        seconds(20);
        lost.forEach(_ -> cluster.add(Member.Role.ANY));

        new Rescuer(cluster).recover();

        awaitRest();
        assertThat(cluster.layout.replicas(Groups.CONTROL)).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aClientWithAShortTimeoutLeavesANodeThatIsCutOff(int count) {
        relays = count;
        start(3, 1);
        Client hasty = client(impatient(count == 0 ? 900 : 300));
        await(on(hasty, hasty.engine::timestamp));
        seconds(2);
        await(on(hasty, hasty.engine::timestamp));
        cutOff(List.of(count == 0 ? leader(Groups.ORACLE) : cluster.hosts().getLast()));

        letNodesNotice();

        assertThat(failuresInTenTimestamps(hasty)).isLessThan(3);
    }

    @Test
    void callsThatEachTimeOutGetPastTwoMembersOfTheOracleThatAreCutOff() {
        replicas = 5;
        start(5, 1);
        Client hasty = client(impatient(1900));
        await(on(hasty, hasty.engine::timestamp));
        cutOff(cluster.layout.replicas(Groups.ORACLE).subList(0, 2).stream()
                .map(cluster::host)
                .toList());
        letNodesNotice();

        assertThat(failuresInTenTimestamps(hasty)).isLessThan(3);
    }

    @Test
    void aLiveOwnerOutlastsItsLeaderBeingCutOff() {
        start(3, 2);
        String primary = keyIn(0, 2, "a");
        String other = keyIn(1, 2, "b");
        put(primary, "0");
        Hold<Request> late = hold(Request.class, prewriteOf(other));
        CompletableFuture<Long> commit = write(someone, "1", primary, other);
        seconds(1);
        cutOff(List.of(leader(0)));
        seconds(8);
        late.release();

        assertThat(await(commit)).isPositive();
    }

    @Test
    void clientsLeaveTheOnlyRelayOnceItIsSetAside() {
        relays = 1;
        start(3, 1);
        Host relay = cluster.hosts().getLast();
        Runnable cure = new Limps(cluster).delay(relay, 100 * MILLI, 1);
        for (int i = 0; i < 60; i++) {
            put("a/", "v");
            world.run(100 * MILLI);
        }
        assertThat(cluster.member(relay).orElseThrow().getImpairment()).isNotEqualTo(Impairment.UNIMPAIRED);

        long before = world.now();
        timestamp();

        cure.run();
        assertThat(world.now() - before).isLessThan(50 * MILLI);
    }

    /** A node that has tried all the ways round holds what comes next. */
    private void letNodesNotice() {
        for (int i = 0; i < 10; i++) {
            for (Host host : cluster.hosts()) {
                var _ = ask(host, Request.newBuilder().setTimestamps(Request.Timestamps.getDefaultInstance()));
            }
            seconds(1);
        }
    }

    private int failuresInTenTimestamps(Client client) {
        int failures = 0;
        for (int i = 0; i < 10; i++) {
            failures += await(on(client, client.engine::timestamp).handle((_, failure) -> failure == null ? 0 : 1));
        }
        return failures;
    }

    /** From the other nodes, but not from clients. */
    private void cutOff(List<Host> minority) {
        for (Host one : minority) {
            cluster.hosts().stream().filter(other -> !minority.contains(other)).forEach(other -> {
                cut(one.port(), other.port());
                cut(other.port(), one.port());
            });
        }
    }

    private Request coordinatedCommit(List<String> keys) {
        Coordinate.Commit.Builder commit = Coordinate.Commit.newBuilder();
        for (String key : keys) {
            commit.addWritesBuilder()
                    .setKey(KeyName.newBuilder().setRow(ByteString.copyFromUtf8(key.replace("/", ""))))
                    .setValue(ByteString.copyFromUtf8("v"));
        }
        return Request.newBuilder()
                .setTimestamp(timestamp())
                .setCoordinate(Coordinate.newBuilder().setCommit(commit))
                .build();
    }

    /** One in each bucket. */
    private static List<String> keys(String name) {
        return IntStream.range(0, BUCKETS)
                .mapToObj(bucket -> keyIn(bucket, BUCKETS, name))
                .toList();
    }

    private <T> T soon(String what, CompletableFuture<T> future) {
        assertThat(world.runUntil(future::isDone, 6 * SECOND)).as(what).isTrue();
        return await(future);
    }

    private void cut(Port from, Port to) {
        cuts.add(cluster.wires.cut(List.of(from), List.of(to), false));
    }
}
