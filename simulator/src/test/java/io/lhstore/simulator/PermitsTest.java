package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.survey.NodeTrouble;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Wires.Weather;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A crowd floods a few nodes, which coordinate for it. */
class PermitsTest extends Script {
    private static final int BUCKETS = 6;

    private int columns;

    /** Clients that each keep so many transactions going. */
    private final class Crowd {
        final List<Worker> workers;
        private final List<String> rows;
        private final long thinking;
        private boolean stopped;
        private int commits;
        private int failures;

        Crowd(int clients, int atOnce, long thinking, IntStream buckets) {
            this.thinking = thinking;
            rows = buckets.mapToObj(bucket -> keyIn(bucket, BUCKETS, "row")).toList();
            workers = IntStream.range(0, clients)
                    .mapToObj(i -> new Worker(client(), true))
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
            if (stopped) {
                return;
            }
            String key = rows.get(++columns % rows.size()) + columns;
            worker.launch(
                    () -> worker.transact(
                            (client, txn) -> txn.get(List.of(key))
                                    .thenCompose(_ -> client.sleep(thinking))
                                    .thenRun(() -> txn.write(key, "v" + ++columns)),
                            true),
                    committed -> {
                        commits += committed ? 1 : 0;
                        failures += committed ? 0 : 1;
                        next(worker);
                    });
        }

        int rate() {
            commits = 0;
            world.run(SECOND);
            return commits;
        }

        void stop() {
            stopped = true;
            until("its transactions end", () -> workers.stream().noneMatch(Worker::isBusy));
            assertThat(failures).isZero();
        }
    }

    private void start(double speed, long oneWay) {
        settings = settings.with(Setting.SLOW_MILLIS, 0).with(Setting.LEAST_PERMITS, 64);
        start(3, BUCKETS);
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

    @Test
    void aFloodKeepsThePeakOnTheCoordinatedPathWithNoStartDelay() {
        start(0.15, MILLI);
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
            assertThat(cluster.hosts()).allMatch(host -> host.inspect().getStartDelayMillis() == 0);
        }
        assertThat(counted("coordinated_commits") - before).isGreaterThan(commits * 9L / 10);
        assertThat(statusWarns()).isTrue();

        flood.stop();
        seconds(2);
        assertThat(cluster.hosts())
                .as("forgets")
                .allMatch(host -> host.inspect().getPermits() == 1024);
        assertThat(statusWarns()).isFalse();
    }

    @Test
    void aStoreWithManyInProgressInAFloodStaysOnTheCoordinatedPath() {
        start(0.15, MILLI);
        Crowd flood = new Crowd(100, 8);
        seconds(2);
        Crowd thinkers = new Crowd(1, 40, 3 * SECOND, IntStream.range(1, BUCKETS));
        Client crowded = thinkers.workers.getFirst().client;
        cluster.wires.tap((from, to, frame) -> {
            if (from.equals(crowded.port)) {
                assertThat(frame.getRequestsList()).noneMatch(Request::hasPrewrite);
            }
            return frame;
        });
        seconds(4);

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

    @Test
    void longRoundTripsAreNotCapped() {
        start(2.0, 25 * MILLI);
        Crowd crowd = new Crowd(70, 5);
        world.run(SECOND / 2);

        assertThat(crowd.rate())
                .as("of 350 at once, with under nine round trips each")
                .isGreaterThan(350 * 1000 / (9 * 50));
        assertThat(counted("permit_waits")).isZero();
        crowd.stop();
    }
}
