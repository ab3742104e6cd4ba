package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.admin.survey.NodeTrouble;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Wires.Weather;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients flood a few nodes. */
class PermitsTest extends Script {
    private static final int BUCKETS = 6;

    private int columns;

    /** Of the next crowd, whose transactions have so many keys. */
    private Options options = Options.DEFAULT;

    private int keysEach = 1;

    /** Clients that each keep so many transactions going. */
    private final class Crowd {
        final List<Worker> workers;
        private final List<String> rows;
        private final long thinking;
        private boolean stopped;
        private int commits;
        private int failures;
        private final int size = keysEach;
        private final List<Long> times = new ArrayList<>();

        Crowd(int clients, int atOnce, long thinking, IntStream buckets) {
            this.thinking = thinking;
            rows = buckets.mapToObj(bucket -> keyIn(bucket, BUCKETS, "row")).toList();
            workers = IntStream.range(0, clients)
                    .mapToObj(i -> new Worker(client(options), true))
                    .toList();
            // One by one, as a backlog builds up. A store that starts hundreds at once commits them itself.
            for (int i = 0; i < atOnce; i++) {
                world.after(i * 80L * MILLI, () -> workers.forEach(this::next));
            }
        }

        Crowd(int clients, int atOnce) {
            this(clients, atOnce, 0, IntStream.range(1, BUCKETS));
        }

        private void next(Worker worker) {
            if (stopped || over) {
                return;
            }
            List<String> keys = Stream.generate(() -> rows.get(++columns % rows.size()) + columns)
                    .limit(size)
                    .toList();
            long began = world.now();
            worker.launch(
                    () -> worker.transact(
                            (client, txn) -> txn.get(keys)
                                    .thenCompose(_ -> client.sleep(thinking))
                                    .thenRun(() -> keys.forEach(key -> txn.write(key, "v" + ++columns))),
                            true),
                    committed -> {
                        commits += committed ? 1 : 0;
                        failures += committed ? 0 : 1;
                        times.add(world.now() - began);
                        next(worker);
                    });
        }

        int rate() {
            commits = 0;
            world.run(SECOND);
            return commits;
        }

        long p99() {
            times.clear();
            seconds(2);
            return times.stream().sorted().toList().get(times.size() * 99 / 100);
        }

        void stop() {
            stopped = true;
            until("its transactions end", () -> workers.stream().noneMatch(Worker::isBusy));
            assertThat(failures).isZero();
        }
    }

    private boolean over;

    @AfterEach
    void endLoad() {
        over = true;
    }

    private void start(double speed, long oneWay) {
        settings = settings.with(Setting.SLOW_MILLIS, 0);
        start(3, speed, oneWay);
    }

    private void start(int nodes, double speed, long oneWay) {
        settings = settings.with(Setting.LEAST_SHARE, 32);
        start(nodes, BUCKETS);
        cluster.crowd = 1000;
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(oneWay)));
        cluster.wires.keepOrder();
        cluster.hosts().forEach(host -> host.runOn(new Processor(world.newDice(), speed, 0)));
    }

    private long counted(String counter) {
        return cluster.hosts().stream()
                .mapToLong(host -> host.inspect().getCountersOrThrow(counter))
                .sum();
    }

    private boolean statusWarns() {
        return NodeTrouble.overload(cluster.hosts().stream().map(Host::inspect).toList())
                .isPresent();
    }

    @ParameterizedTest
    @EnumSource(names = {"CHOSEN", "DIRECT"})
    void aFloodKeepsThePeak(Options.Path path) {
        start(0.15, MILLI);
        options = options.with(path);
        Crowd calm = new Crowd(60, 2);
        seconds(1);
        int peak = calm.rate();
        calm.stop();

        Crowd flood = new Crowd(100, 30);
        seconds(4);
        long before = counted("coordinated_commits");
        int commits = 0;
        for (int second = 0; second < 3; second++) {
            int rate = flood.rate();
            commits += rate;
            assertThat(rate).isGreaterThan(peak * 95 / 100);
            assertThat(cluster.hosts()).allMatch(host -> host.inspect().getLockCount() < 200);
        }
        assertThat(counted("coordinated_commits") - before > commits * 9L / 10).isEqualTo(path == Options.Path.CHOSEN);
        assertThat(statusWarns()).isTrue();

        flood.stop();
        seconds(2);
        long given = counted("permits");
        Crowd later = new Crowd(4, 1);
        assertThat(later.rate()).isPositive();
        later.stop();
        assertThat(counted("permits")).as("forgets").isEqualTo(given);
        assertThat(statusWarns()).isFalse();
    }

    @Test
    void aStoreWithManyInProgressInAFloodStaysOnTheCoordinatedPath() {
        start(0.15, MILLI);
        Crowd flood = new Crowd(100, 8);
        seconds(2);
        Crowd thinkers = new Crowd(1, 40, 6 * SECOND, IntStream.range(1, BUCKETS));
        Client crowded = thinkers.workers.getFirst().client;
        cluster.wires.tap((from, to, frame) -> {
            if (from.equals(crowded.port)) {
                assertThat(frame.getRequestsList()).noneMatch(Request::hasPrewrite);
            }
            return frame;
        });
        seconds(7);

        assertThat(thinkers.commits).isPositive();
        List.of(thinkers, flood).forEach(Crowd::stop);
    }

    @Test
    void clientsThatStopOrThinkKeepNoPermits() {
        start(0.15, MILLI);
        Crowd flood = new Crowd(100, 6);
        seconds(2);
        int alone = flood.rate();
        Crowd thinkers = new Crowd(25, 12, 5 * SECOND, IntStream.range(1, BUCKETS));
        Crowd paused = new Crowd(25, 12);
        seconds(1);
        assertThat(statusWarns()).isTrue();
        paused.workers.forEach(worker -> worker.client.loop.pause());
        seconds(2);

        // A second varies by a quarter even without them. They have taken all permits twice over.
        assertThat(flood.rate()).isGreaterThan(alone * 2 / 3);
        paused.workers.forEach(worker -> worker.client.loop.resume());
        List.of(paused, flood, thinkers).forEach(Crowd::stop);
    }

    private Crowd job(boolean batch) {
        options = Options.DEFAULT.with(new ClientTag("job", "", batch));
        keysEach = 100;
        return new Crowd(2, 12);
    }

    @Test
    void aBatchJobHardlyDelaysOthersAndGoesOn() {
        start(1, MILLI);
        Crowd crawl = new Crowd(4, 1);
        long usual = crawl.p99();

        Crowd job = job(true);
        seconds(1);
        assertThat(crawl.p99()).isLessThan(2 * usual);
        assertThat(job.rate()).isGreaterThan(10);
        assertThat(statusWarns()).isFalse();
        List.of(job, crawl).forEach(Crowd::stop);
    }

    @Test
    void aRunawayProgramHurtsItselfFirst() {
        start(0.1, MILLI);
        Crowd crawl = new Crowd(2, 1);
        Crowd job = job(false);
        seconds(5);
        assertThat(job.workers)
                .allMatch(worker -> worker.client.engine.statistics().delayedMillis() > 5000);
        assertThat(crawl.workers)
                .allMatch(worker -> worker.client.engine.statistics().delayedMillis() == 0);
        assertThat(crawl.p99()).isLessThan(job.p99() / 2);
        List.of(job, crawl).forEach(Crowd::stop);
    }

    @Test
    void aThinClientWaitsAtItsCoordinatorAndKeepsItsPlace() {
        start(0.15, MILLI);
        cluster.socketQueueMillis = 100;
        Crowd flood = new Crowd(200, 2);
        seconds(2);
        Request.Builder read = Request.newBuilder().setClient(options.client().pack());
        read.getCoordinateBuilder().setTimeoutMillis(40).getReadBuilder();
        String busiest = cluster.hosts().stream()
                .map(Host::inspect)
                .max(Comparator.comparingInt(NodeInfo::getPermitWaitMillis))
                .orElseThrow()
                .getMember()
                .getAddress();
        Client thin = client();
        assertThatThrownBy(() -> await(on(thin, () -> thin.engine.call(busiest, read.build(), 600))))
                .hasMessageContaining("no permits");
        read.getCoordinateBuilder().setWaitedMillis(10_000);
        assertThat(await(on(thin, () -> thin.engine.call(busiest, read.build(), 600)))
                        .getTimestamp())
                .isPositive();
        flood.stop();
    }

    @Test
    void busyLeadersHoldBackAThinClientOfAnIdleCoordinator() {
        relays = 1;
        start(0.15, MILLI);
        options = options.with(Options.Path.DIRECT);
        Crowd flood = new Crowd(100, 30);
        seconds(4);
        assertThat(statusWarns()).isTrue();

        Host idle = cluster.hosts().getLast();
        Request.Builder read = Request.newBuilder().setClient(options.client().pack());
        read.getCoordinateBuilder()
                .setTimeoutMillis(5000)
                .getReadBuilder()
                .addKeysBuilder()
                .setRow(ByteString.copyFromUtf8("row"));
        for (int i = 0; i < 5; i++) {
            assertThat(await(ask(idle, read)).getCode()).isEqualTo(Response.Code.OK);
        }
        long rationed = idle.inspect().getCountersOrThrow("permits");
        flood.stop();

        assertThat(rationed).as("a thin client waits for the leaders").isPositive();
    }

    /** Fewer permits don't shorten one node's queue. */
    @ParameterizedTest
    @ValueSource(ints = {8, 24}) // Below queue-millis, and above it.
    void aRationEndsWithTheOverloadThoughAShortQueueStays(int shortMillis) {
        start(1, MILLI);
        cluster.hasSocketQueue = cluster.host(1)::equals;
        cluster.socketQueueMillis = 8;
        Crowd crowd = new Crowd(10, 16);
        seconds(2);
        int usual = crowd.rate();
        cluster.socketQueueMillis = 50;
        seconds(2);
        cluster.socketQueueMillis = shortMillis;
        seconds(10);
        int later = crowd.rate();
        crowd.stop();

        assertThat(later).as("the rate after the overload").isGreaterThan(usual * 8 / 10);
    }

    /** Its usual queue is 0 to 6 ms, as on a virtual machine. Transactions come whether or not others have ended. */
    @Test
    void aBriefQueueAtOneOfManyNodesLeavesNoBacklog() {
        settings = settings.with(Setting.SLOW_MILLIS, 0).with(Setting.LEAST_SHARE, 2);
        start(10, 40);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(5 * MILLI)));
        cluster.wires.keepOrder();
        cluster.hasSocketQueue = cluster.host(1)::equals;
        options = options.with(Options.Path.DIRECT);
        List<Worker> workers = Stream.generate(() -> new Worker(client(options), true))
                .limit(10)
                .toList();
        var dice = world.newDice();
        List<Long> lastTimes = new ArrayList<>();
        for (int millis = 0; millis < 2800; millis++) {
            cluster.socketQueueMillis = millis >= 500 && millis < 1000 ? 40 : dice.nextInt(7);
            Worker worker = workers.get(dice.nextInt(workers.size()));
            List<String> keys =
                    Stream.generate(() -> "row" + ++columns + "/").limit(3).toList();
            long began = world.now();
            List<Long> times = millis >= 2600 ? lastTimes : new ArrayList<>();
            worker.launch(
                    () -> worker.transact(
                            (_, txn) ->
                                    txn.get(keys).thenRun(() -> keys.forEach(key -> txn.write(key, "v" + ++columns))),
                            true),
                    _ -> times.add((world.now() - began) / MILLI));
            world.run(MILLI);
        }
        until("its transactions end", () -> lastTimes.size() == 200);

        assertThat(counted("permits")).isPositive();
        assertThat(Collections.max(lastTimes)).as("ms, 1.6 s after the queue").isLessThan(150);
    }

    @Test
    void nodesThatArePausedButCatchUpHoldNobodyBack() {
        start(1, MILLI);
        options = options.with(Options.Path.DIRECT);
        keysEach = 5;
        Crowd crowd = new Crowd(20, 16, 100 * MILLI, IntStream.range(1, BUCKETS));
        for (int i = 0; i < 30; i++) {
            for (Host host : cluster.hosts()) {
                world.after(
                        (100L * i + 7L * cluster.hosts().indexOf(host)) * MILLI,
                        () -> world.after(40 * MILLI, host.pause()));
            }
        }
        seconds(2);
        assertThat(crowd.rate()).as("of 320 at once, each in under 0.2 s").isGreaterThan(1600);
        crowd.stop();

        assertThat(counted("permits")).isZero();
    }

    /** As Python's: a start that names its rows, and then a commit. */
    private void keepWritingThrough(Host coordinator, Client client, int[] commits) {
        ByteString row = ByteString.copyFromUtf8("row" + ++columns);
        Request.Builder start = Request.newBuilder().setClient(options.client().pack());
        Request.Builder commit = start.clone();
        start.getCoordinateBuilder().getReadBuilder().addWrittenRows(row);
        Coordinate.Commit.Builder writes = commit.getCoordinateBuilder().getCommitBuilder();
        for (int i = 0; i < 10; i++) {
            writes.addWritesBuilder()
                    .setValue(row)
                    .getKeyBuilder()
                    .setRow(row)
                    .setColumn(ByteString.copyFromUtf8("c" + i));
        }
        String address = coordinator.self().getAddress();
        client.submit(() -> {
            var _ = client.engine
                    .call(address, start.build(), 20_000)
                    .thenCompose(started -> client.engine.call(
                            address, commit.setTimestamp(started.getTimestamp()).build(), 20_000))
                    .whenComplete((answer, _) -> {
                        commits[0] += answer != null && answer.getCode() == Response.Code.OK ? 1 : 0;
                        if (!over) {
                            keepWritingThrough(coordinator, client, commits);
                        }
                    });
        });
    }

    @Test
    void aFloodOfThinClientsThroughAnIdleCoordinatorWaitsOutsideTheLeaders() {
        relays = 1;
        start(0.05, MILLI);
        Host idle = cluster.hosts().getLast();
        idle.runOn(new Processor(world.newDice(), 100, 0));
        Client client = client();
        int[] commits = {0};
        IntStream.range(0, 20).forEach(_ -> keepWritingThrough(idle, client, commits));
        seconds(1);
        int calm = commits[0];

        IntStream.range(0, 400)
                .forEach(i -> world.after(5L * i * MILLI, () -> keepWritingThrough(idle, client, commits)));
        seconds(3);
        commits[0] = 0;
        int samples = 20;
        long locks = 0;
        for (int i = 0; i < samples; i++) {
            world.run(3 * SECOND / samples);
            locks += cluster.hosts().stream()
                    .mapToLong(host -> host.inspect().getLockCount())
                    .sum();
        }
        assertThat(commits[0] / 3).isGreaterThan(calm);
        assertThat(locks / samples).as("of the 4,200 that they would take").isLessThan(1000);
    }

    /** The two lead nothing, but some buckets need one of them for a majority. */
    @KnownIssue("the flood waits for permits")
    void aFloodBesideStarvedFollowersWaitsOutsideTheSoundNodes() {
        settings = settings.with(Setting.REQUEST_LIMIT, 400);
        controlNodes = 3;
        start(5, 0.15, MILLI);
        seconds(10);
        List<Host> starved = followers(1);
        Limps limps = new Limps(cluster);
        starved.forEach(host -> limps.stutter(host, 188 * MILLI, 200 * MILLI));
        until(
                "they are set aside",
                () -> starved.stream()
                        .allMatch(host -> host.inspect().getLeadsList().isEmpty()));
        options = options.with(Options.Path.DIRECT);
        keysEach = 4;
        Crowd flood = new Crowd(50, 20);
        seconds(3);
        long before = refusals();
        int commits = flood.rate();

        assertThat(commits).isPositive();
        assertThat(refusals() - before).as("the flood waits for permits").isLessThan(commits / 10);
    }

    private long refusals() {
        return counted("refused_waiting") + counted("refused_requests");
    }

    @Test
    void longRoundTripsAreNotCapped() {
        start(2.0, 25 * MILLI);
        Crowd crowd = new Crowd(70, 5);
        world.run(SECOND / 2);

        assertThat(crowd.rate())
                .as("of 350 at once, with under nine round trips each")
                .isGreaterThan(350 * 1000 / (9 * 50));
        assertThat(counted("permits")).isZero();
        crowd.stop();
    }
}
