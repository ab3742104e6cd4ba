package io.lhstore.simulator.slowness;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.lhstore.client.StoreException;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.cluster.Slowness;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Slow disks and long round trips, on all nodes or on some, make commits slow and nothing more. */
class SlowClusterFaultsTest extends SweepScript {
    private static final int NODES = 5;
    private static final int BUCKETS = 4;

    static final List<Slowness> KINDS = List.of(
            new Slowness(280, 0, NODES),
            new Slowness(2000, 0, NODES),
            new Slowness(2000, 0, 3),
            new Slowness(2000, 0, 1),
            new Slowness(0, 1000, NODES),
            new Slowness(0, 2000, 2),
            new Slowness(1000, 300, NODES));

    private Slowness slowness;
    private Runnable speedUp;
    private int rounds;

    @ParameterizedTest
    @FieldSource("KINDS")
    void aClusterGetsOverADeadNodeAndAPowerLoss(Slowness kind) {
        found(kind);
        commitEverywhere();

        Host dead = leader(Groups.ORACLE);
        dead.crash();
        commitEverywhere();

        cluster.running().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        patiently(() -> new Health(cluster).leaderless().isEmpty() ? null : "a group has no leader");
        commitEverywhere();
        speedUp.run();
    }

    @ParameterizedTest
    @CsvSource({"280,0", "2000,0", "0,1000"})
    void noLeaderIsLostAndNoLockExpires(int syncMillis, int roundTripMillis) {
        found(new Slowness(syncMillis, roundTripMillis, NODES));
        commitEverywhere();
        long unplanned = counter("elections_won") - counter("leader_transfers");
        for (int round = 0; round < 3; round++) {
            commitEverywhere();
        }
        assertThat(counter("elections_won") - counter("leader_transfers")).isLessThanOrEqualTo(unplanned);
        assertThat(counter("locks_expired")).isZero();
        speedUp.run();
    }

    @ParameterizedTest
    @CsvSource({"1000,0,5", "2000,0,3", "0,1000,5"})
    void aNodeIsDrained(int syncMillis, int roundTripMillis, int nodes) {
        startSlow(new Slowness(syncMillis, roundTripMillis, nodes));
        int leaving = id(cluster.hosts().getFirst());
        Request drain = Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder().setDrain(leaving))
                .build();
        assertThat(await(on(someone, () -> someone.engine.call(null, drain, 60_000)))
                        .getCode())
                .isEqualTo(Response.Code.OK);
        patiently(() -> IntStream.range(Groups.ORACLE, BUCKETS)
                        .anyMatch(group -> cluster.layout.replicas(group).contains(leaving))
                ? "it is draining"
                : null);
        speedUp.run();
    }

    /** After a power loss every vote is needed, and this voter does not know that it shares a group with the candidates. */
    @Test
    void aSlowVoterThatHasMissedMovesIsWaitedFor() {
        controlNodes = 3;
        settings = settings.with(Setting.REPAIR_MILLIS, 3_600_000);
        start(4, 1);
        Host slow = followers(0).getLast();
        Host leaving = followers(0).getFirst();
        Host old = leader(0);
        Hold<RaftMessage> entries = hold(RaftMessage.class, message -> message.getEntriesCount() > 0)
                .to(slow.port());
        drain(leaving);
        eventually("the bucket has moved", () -> !cluster.layout.replicas(0).contains(id(leaving)));
        List<Host> voters =
                cluster.layout.replicas(0).stream().map(cluster::host).toList();
        voters.forEach(Host::crash);
        entries.stopCatching();
        Hold<RaftMessage> rival = hold(RaftMessage.class, message -> message.getKind() == RaftMessage.Kind.PRE_VOTE)
                .from(old.port());
        speedUp = slow.slowLog(SECOND);
        voters.forEach(Host::start);

        eventually("the new voter is elected", () -> cluster.leader(0).isPresent());
        rival.stopCatching();
        speedUp.run();
    }

    @Test
    void initEndsWithinTheDefaultTimeout() {
        AdminRequest.Init.Builder init =
                AdminRequest.Init.newBuilder().setParameters(startNodes().setCluster(1));
        cluster.hosts().forEach(host -> init.addMembers(host.self().toBuilder().setId(init.getMembersCount() + 1)));
        Request.Builder request =
                Request.newBuilder().setAdmin(AdminRequest.newBuilder().setInit(init));
        slowDown(new Slowness(2000, 300, NODES));
        Host founder = cluster.hosts().getFirst();
        while (await(ask(founder, request)).getCode() != Response.Code.OK) {
            assertThat(world.now()).isLessThan(30 * SECOND);
        }
        speedUp.run();
        seconds(30);
        Request.Builder fetch = Request.newBuilder().setFetchTable(Request.FetchTable.getDefaultInstance());
        cluster.layout.apply(await(ask(founder, fetch)).getTable());
    }

    @Test
    void theFileGrows() {
        startSlow(new Slowness(500, 300, NODES));
        growTo(BUCKETS + 1);
        awaitGroups();
        speedUp.run();
    }

    /** Until then the balancers leave it alone, so that a new node would get none of it. */
    @Test
    void aBucketReturnsToItsPreferredLeader() {
        settings = settings.with(Setting.REPAIR_MILLIS, 3_600_000);
        startSlow(new Slowness(500, 0, NODES));
        Host preferred = leader(0);
        preferred.crash();
        patiently(() -> cluster.leader(0).isPresent() ? null : "it has no leader");
        preferred.start();

        patiently(() -> cluster.leader(0).filter(preferred::equals).isPresent() ? null : "it is not handed back");
        speedUp.run();
    }

    @Test
    void aSweepEnds() {
        found(new Slowness(700, 0, NODES));
        List<String> keys = keys("site", 10);
        store("old", keys);
        end(submit(task(SweepTask.Action.DELETE)));
        assertThat(values(keys)).containsOnly(ABSENT);
        assertThat(counter("leader_transfers"))
                .as("hand-overs to the leaders that the table names")
                .isZero();
        speedUp.run();
    }

    @KnownIssue("the commit's timeout")
    void aNewClustersFirstCommitEndsWithinTheDefaultTimeout() {
        found(new Slowness(3000, 0, NODES));
        Throwable timeout = catchThrowableOfType(StoreException.class, () -> store("old", keys("site", 10)));
        speedUp.run();

        assertThat(timeout).as("the commit's timeout").isNull();
    }

    /** The slowness begins before the first election. */
    private void found(Slowness kind) {
        Parameters.Builder parameters = startNodes();
        cluster.init(parameters);
        slowDown(kind);
        awaitGroups();
        someone = client();
    }

    private Parameters.Builder startNodes() {
        cluster = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, NODES).forEach(_ -> cluster.add(Member.Role.ANY));
        return Parameters.newBuilder()
                .setReplicas(replicas)
                .setInitialBuckets(BUCKETS)
                .setBucketBytes(100_000)
                .setRetentionMillis(retentionMillis);
    }

    private void startSlow(Slowness kind) {
        start(NODES, BUCKETS);
        slowDown(kind);
        seconds(20);
        awaitGroups();
    }

    private void slowDown(Slowness kind) {
        slowness = kind;
        speedUp = kind.afflict(cluster);
    }

    private void awaitGroups() {
        patiently(() -> new Health(cluster).groups());
    }

    private void patiently(Supplier<String> complaint) {
        world.await(600 * SECOND, complaint);
    }

    /** A new client, which is as far away as the nodes are, writes each bucket with its neighbour and reads that back. */
    private void commitEverywhere() {
        Client client = client(impatient(200_000));
        if (slowness.nodes() == NODES) {
            cluster.wires.delay(client.port, slowness.roundTripMillis() * MILLI / 2, 1);
        }
        String value = "round " + rounds++;
        List<CompletableFuture<String>> reads = IntStream.range(0, BUCKETS)
                .mapToObj(bucket -> {
                    String secondary = keyIn((bucket + 1) % BUCKETS, BUCKETS, "second");
                    return write(client, value, keyIn(bucket, BUCKETS, "a"), secondary)
                            .thenCompose(_ -> read(client, secondary));
                })
                .toList();
        world.runUntil(() -> reads.stream().allMatch(CompletableFuture::isDone), 300 * SECOND);
        reads.forEach(read -> assertThat(await(read)).isEqualTo(value));
    }
}
