package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Agent;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.simulator.world.Wires.Weather;
import io.lhstore.transport.link.Switchboard;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Workers behind a link agent. Times are simulated. */
class AgentFaultsTest extends Script {
    private final List<CompletableFuture<?>> workers = new ArrayList<>();
    private Agent agent;
    private boolean ending;
    private int rows;

    private void startLinked(int nodes, int buckets) {
        start(nodes, buckets);
        agent = new Agent(world, cluster.wires, "agent", 1 << 27);
        cluster.agents = () -> Optional.of(agent);
    }

    @Test
    void workersGoRoundADeadOrHungAgentAndComeBack() {
        // A node that a worker has not used lately would be another way round.
        replicas = 1;
        startLinked(1, 4);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(MILLI)));
        LongSummaryStatistics times = work(3, i -> "own" + i + "/");
        assertAllUseTheAgent(3);
        agent.kill();
        seconds(2);
        assertThat(times.getMax()).isLessThan(50 * MILLI);
        agent.start();
        assertAllUseTheAgent(3);

        agent.loop().pause();
        seconds(1);
        long before = times.getCount();
        seconds(3);
        assertThat(times.getCount() - before)
                .as("commits while it is tried again")
                .isGreaterThan(300);
        agent.loop().resume();
        assertAllUseTheAgent(3);
        finish();
        assertThat(times.getMax()).isLessThan(SECOND);
    }

    /** The machine of the 50 workers has time for a TLS handshake every 3 ms. */
    @Test
    void aHungAgentsWorkersDoNotQueueForHandshakes() {
        assertThat(longestAcrossAHang(3 * MILLI)).isLessThan(SECOND);
    }

    /** Each worker stands for two, and cold code takes 8 ms. */
    @KnownIssue("the longest transaction")
    void norDoAHundredWithColdCode() {
        assertThat(longestAcrossAHang(2 * 8 * MILLI))
                .as("the longest transaction")
                .isLessThan(SECOND);
    }

    private long longestAcrossAHang(long handshake) {
        startLinked(12, 48);
        cluster.wires.keepOrder();
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(5 * MILLI)));
        LongSummaryStatistics times = new LongSummaryStatistics();
        for (int i = 0; i < 50; i++) {
            Worker worker = new Worker(client(), false);
            workers.add(on(worker.client, () -> keepAdding(worker, this::newRows, times)));
        }
        world.run(500 * MILLI);
        Set<List<Port>> connected = new HashSet<>();
        long[] freeAt = {0};
        cluster.wires.tap((from, to, frame) -> {
            if (from.endpoint() instanceof Client && connected.add(List.of(from, to))) {
                freeAt[0] = Math.max(freeAt[0], world.now()) + handshake;
                cluster.wires.connect(from, to, freeAt[0] - world.now());
            }
            return frame;
        });

        agent.loop().pause();
        seconds(1);

        finish();
        agent.loop().resume();
        return times.getMax();
    }

    private List<String> newRows() {
        return Stream.generate(() -> "row" + ++rows + "/").limit(5).toList();
    }

    private void assertAllUseTheAgent(int count) {
        seconds(2);
        long frames = agent.figure("frames_total");
        world.run(100 * MILLI);
        assertThat(agent.figure("workers")).isEqualTo(count);
        assertThat(agent.figure("frames_total")).isGreaterThan(frames);
    }

    @Test
    void combinedTimestampsAreDistinctAndFresh() {
        startLinked(3, 1);
        Client first = client();
        Client second = client();
        await(write(first, "", "a/"));
        await(write(second, "", "a/"));
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(5 * MILLI)));
        long batches = agent.figure("timestamp_batches_total");
        CompletableFuture<Long> one = on(first, first.engine::timestamp);
        CompletableFuture<Long> two = on(second, second.engine::timestamp);
        world.run(2 * MILLI);
        assertThat(agent.figure("timestamp_batches_total")).isEqualTo(batches + 1);
        assertThat(await(one)).isNotEqualTo(await(two));

        long direct = timestamp();
        assertThat(await(on(second, second.engine::timestamp))).isGreaterThan(direct);
    }

    @Test
    void anOpenSnapshotLastsAmongOthersRequests() {
        retentionMillis = 2000;
        startLinked(3, 1);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(10 * MILLI)));
        put("a/", "0");
        Client reader = client();
        Recorded snapshot = begin(reader);
        work(2, i -> "a/");
        seconds(30);
        finish();
        assertThat(await(on(reader, () -> snapshot.get(List.of("a/"))))).containsEntry("a/", "0");
        reader.submit(snapshot::close);
    }

    @Test
    void aDeadOrSilentLeaderCostsNoMoreThanWithoutAnAgent() {
        startLinked(3, 1);
        Client linked = client();
        for (boolean silent : List.of(false, true)) {
            await(write(linked, "", "a/"));
            put("b/", "");
            Host leader = leader(0);
            (silent ? (Runnable) leader::crash : (Runnable) leader::kill).run();
            CompletableFuture<Long> through = write(linked, "1", "a/").thenApply(_ -> world.now());
            long direct = await(write(someone, "1", "b/").thenApply(_ -> world.now()));
            assertThat(await(through)).isLessThan(direct + 100 * MILLI);
            leader.start();
            awaitRest();
        }
    }

    @Test
    void underLoadPacketsAreSharedAndAHotRowWaitsForNone() {
        startLinked(10, 32);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(MILLI)));
        cluster.wires.keepOrder();
        cluster.hosts().forEach(Host::kill);
        cluster.hosts().forEach(Host::start);
        awaitRest();
        cluster.hosts().forEach(host -> host.runOn(new Processor(world.newDice(), 1, 0)));
        agent.loop().runOn(new Processor(world.newDice(), 1, 0));
        LongSummaryStatistics hot = work(4, i -> "hot/");
        seconds(1);
        long alone = hot.getCount();

        LongSummaryStatistics crowd = work(600, i -> "own" + i + "/");
        seconds(1);
        long packets = -packets();
        long commits = -crowd.getCount();
        long beside = -hot.getCount();
        seconds(1);
        packets += packets();
        commits += crowd.getCount();
        beside += hot.getCount();
        finish();
        System.out.printf("%d commits in %d packets; the hot row %d, and %d alone%n", commits, packets, beside, alone);
        assertThat(packets).isLessThan(commits / 2);
        assertThat(beside).isGreaterThan(alone * 9 / 10);
    }

    /** A commit has four rounds: its start, its reads, its prewrites and its decision. */
    @Test
    void aWorkerIsWokenOnceForEachRoundAndNoLater() {
        startLinked(10, 32);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(MILLI)));
        Worker worker = new Worker(client(), false);
        LongSummaryStatistics times = new LongSummaryStatistics();
        workers.add(on(worker.client, () -> keepAdding(worker, this::newRows, times)));
        seconds(2);
        long writes = -localWrites();
        long commits = -times.getCount();
        seconds(2);
        writes += localWrites();
        commits += times.getCount();
        finish();
        System.out.printf("%d commits in %d writes%n", commits, writes);
        assertThat(writes).isLessThan(9 * commits);
        assertThat(2000 / commits).as("milliseconds for a commit").isLessThan(2 * Switchboard.HOLD_MILLIS);
    }

    @Test
    void combinedRequestsGetPreviewsThatSoManyLoneOnesWouldNot() {
        start(3, 1);
        assertThat(previewsOfAHundredRequests(10)).isEqualTo(100);
        assertThat(previewsOfAHundredRequests(1)).isLessThan(50);
    }

    private long previewsOfAHundredRequests(int count) {
        long[] previews = {0};
        cluster.wires.tap((_, to, frame) -> {
            for (Response answer : frame.getResponsesList()) {
                previews[0] += to.equals(someone.port) && answer.getCode() == Response.Code.PREVIEW ? 1 : 0;
            }
            return frame;
        });
        Request.Builder request = Request.newBuilder();
        request.getTimestampsBuilder().setCount(count).setPreview(true);
        someone.submit(() -> {
            for (int i = 0; i < 100; i++) {
                var _ = someone.engine.call(null, request.build(), 1000);
            }
        });
        world.run(100 * MILLI);
        return previews[0];
    }

    private long localWrites() {
        return world.counts().getOrDefault("writes between workers and link agents", 0L);
    }

    private long packets() {
        return world.counts().getOrDefault("packets of link agents", 0L);
    }

    private LongSummaryStatistics work(int count, IntFunction<String> keys) {
        LongSummaryStatistics times = new LongSummaryStatistics();
        for (int i = 0; i < count; i++) {
            Worker worker = new Worker(client(), false);
            String key = keys.apply(i);
            workers.add(on(worker.client, () -> keepAdding(worker, () -> List.of(key), times)));
        }
        return times;
    }

    private CompletableFuture<Void> keepAdding(
            Worker worker, Supplier<List<String>> next, LongSummaryStatistics times) {
        List<String> keys = next.get();
        long began = world.now();
        return worker.transact(
                        (_, txn) -> txn.get(keys)
                                .thenAccept(old -> keys.forEach(key -> txn.write(
                                        key, String.valueOf(Long.parseLong(old.getOrDefault(key, "0")) + 1)))),
                        true)
                .thenCompose(_ -> {
                    times.accept(world.now() - began);
                    return ending ? CompletableFuture.completedFuture(null) : keepAdding(worker, next, times);
                });
    }

    private void finish() {
        ending = true;
        workers.forEach(this::await);
    }
}
