package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.observe.Feed;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Wires.Tap;
import io.lhstore.simulator.world.Wires.Weather;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A store holds work back for a node that is overloaded, and for nothing else. */
class HoldingBackTest extends Script {
    private static final int BUCKETS = 5;

    private int columns;

    /** Transactions on one bucket, so many at a time. */
    private final class Loop {
        private final Worker worker;
        private final String row;
        private boolean stopped;
        private int commits;
        private long time;

        Loop(Client client, int bucket, int atOnce) {
            worker = new Worker(client, true);
            row = keyIn(bucket, BUCKETS, "row");
            IntStream.range(0, atOnce).forEach(i -> next(row + ++columns));
        }

        private void next(String key) {
            long began = world.now();
            worker.launch(
                    () -> worker.transact(
                            (client, txn) -> txn.get(List.of(key)).thenRun(() -> txn.write(key, "v" + ++columns)),
                            true),
                    committed -> {
                        commits += committed ? 1 : 0;
                        time += world.now() - began;
                        if (!stopped) {
                            next(key);
                        }
                    });
        }

        int commitsIn(long duration) {
            commits = 0;
            world.run(duration);
            return commits;
        }

        void stop() {
            stopped = true;
            until("its transactions end", () -> !worker.isBusy());
        }
    }

    private void start() {
        start(5, BUCKETS);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(5 * MILLI)));
        // Otherwise a second's rate varies by a tenth, whichever store is being timed.
        cluster.wires.keepOrder();
    }

    private int rate(Client client, int bucket) {
        Loop loop = new Loop(client, bucket, 40);
        world.run(SECOND / 2);
        int rate = loop.commitsIn(SECOND);
        loop.stop();
        return rate;
    }

    private void assertAsFastAsANewOne(Client client, int bucket) {
        assertThat(rate(client, bucket)).isGreaterThan(Math.max(400, rate(client(), bucket) * 9 / 10));
    }

    @Test
    void aStoreThatWasPausedAmidRetriesIsAsFastAsANewOne() {
        start();
        Loop loop = new Loop(someone, 0, 40);
        for (int i = 0; i < 5; i++) {
            world.run(200 * MILLI);
            cluster.addresses().forEach(someone::reset);
            world.run(100);
            someone.loop.pause();
            seconds(1);
            someone.loop.resume();
        }
        loop.stop();
        assertAsFastAsANewOne(someone, 0);
    }

    @Test
    void callsThatWaitForABucketWithoutAQuorumHoldNoOthersBack() {
        start();
        int healthy = 1;
        Tap tap = (from, to, frame) -> frame.toBuilder()
                .clearRaft()
                .addAllRaft(frame.getRaftList().stream()
                        .filter(message -> message.getGroup() != 0)
                        .toList())
                .build();
        cluster.wires.tap(tap);
        Loop stuck = new Loop(someone, 0, 100);
        Runnable slow = cluster.wires.delay(someone.port, 150 * MILLI, 1);
        Loop others = new Loop(someone, healthy, 40);
        seconds(4);
        slow.run();
        others.stop();
        assertAsFastAsANewOne(someone, healthy);
        assertThat(stuck.commits).isZero();
        cluster.wires.untap(tap);
        stuck.stop();
    }

    @Test
    void idleObserverWorkersHoldNothingBack() {
        start();
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName("idle"))));
        for (int worker = 1; worker <= 8; worker++) {
            long id = worker;
            someone.submit(() -> new Feed(someone.engine, "idle", id, 16, notice -> new CompletableFuture<>()).start());
        }
        seconds(10);
        assertAsFastAsANewOne(someone, 0);
    }

    @Test
    void distanceCostsOnlyItsRoundTrips() {
        start();
        rate(someone, 0);
        Runnable near = cluster.wires.delay(someone.port, 120 * MILLI, 1);
        Loop loop = new Loop(someone, 0, 100);
        seconds(3);
        assertThat(loop.commitsIn(3 * SECOND) / 3)
                .as("five round trips each, at most")
                .isGreaterThan(100 * 1000 / (5 * 130));
        loop.stop();
        near.run();
    }

    @Test
    void aFloodedNodeKeepsItsRateAndHoldsBackOnlyItsOwnWork() {
        controlNodes = 3;
        replicas = 1;
        settings = settings.with(Setting.SLOW_MILLIS, 0);
        start();
        Host flooded = leader(0);
        int calm = IntStream.range(0, BUCKETS)
                .filter(bucket -> !leader(bucket).equals(flooded))
                .findFirst()
                .orElseThrow();
        flooded.runOn(new Processor(world.newDice(), 0.1, 0));
        List<Client> clients = IntStream.range(0, 100).mapToObj(i -> client()).toList();
        int peak = commitsOf(clients.subList(0, 40), 1, () -> {});

        int[] beside = {0};
        int flood = commitsOf(clients, 8, () -> {
            int samples = 30;
            long delays = 0;
            for (int i = 0; i < samples; i++) {
                delays += flooded.inspect().getPermitWaitMillis();
                assertThat(flooded.inspect().getQueueMillis()).isLessThan(100);
                world.run(100 * MILLI);
            }
            assertThat(delays / samples).isGreaterThan(500);
            beside[0] = rate(clients.getFirst(), calm);
        });
        assertThat(flood).isGreaterThan(peak * 9 / 10);
        assertThat(beside[0]).isGreaterThan(rate(client(), calm) * 9 / 10);

        seconds(5);
        assertThat(flooded.inspect().getPermitWaitMillis()).isZero();
        assertThat(meanTime(clients.getFirst()) * 9 / 10).isLessThan(meanTime(client()));
    }

    /** Over the same second as {@link #rate}, which moves in steps of a twentieth since all forty commit together. */
    private long meanTime(Client client) {
        Loop loop = new Loop(client, 0, 40);
        world.run(SECOND / 2);
        loop.time = 0;
        int commits = loop.commitsIn(SECOND);
        long mean = loop.time / commits;
        loop.stop();
        return mean;
    }

    private int commitsOf(List<Client> clients, int atOnce, Runnable meanwhile) {
        List<Loop> loops =
                clients.stream().map(client -> new Loop(client, 0, atOnce)).toList();
        seconds(3);
        loops.forEach(loop -> loop.commits = 0);
        seconds(3);
        int commits = loops.stream().mapToInt(loop -> loop.commits).sum();
        meanwhile.run();
        loops.forEach(loop -> loop.stopped = true);
        loops.forEach(Loop::stop);
        return commits;
    }
}
