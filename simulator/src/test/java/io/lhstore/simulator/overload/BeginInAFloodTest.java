package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Wires.Weather;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Callers of {@code begin()}, which gives a snapshot before any key is known, flood three nodes. */
class BeginInAFloodTest extends Script {
    private static final int ROWS = 6000;

    private final Random random = new Random(1);
    private boolean stopped;
    private int commits;
    private int failures;
    private int written;

    @Test
    void theirSnapshotsDoNotAgeWhileTheyWaitForPermits() {
        settings = settings.with(Setting.SLOW_MILLIS, 0).with(Setting.LEAST_SHARE, 32);
        start(3, 6);
        cluster.crowd = 1000;
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(MILLI)));
        cluster.wires.keepOrder();
        cluster.hosts().forEach(host -> host.runOn(new Processor(world.newDice(), 0.15, 0)));
        List<Worker> workers =
                Stream.generate(() -> new Worker(client(), true)).limit(60).toList();
        workers.forEach(this::next);
        seconds(1);
        int peak = rate(1);

        for (int i = 1; i < 20; i++) {
            world.after(i * 80L * MILLI, () -> workers.forEach(this::next));
        }
        seconds(4);
        int flooded = rate(2);
        System.out.printf(
                "%d commits a second, and %d in the flood, beside %d conflicts%n", peak, flooded, failures / 2);
        int conflicts = failures / 2;
        stopped = true;
        until("the transactions end", () -> workers.stream().noneMatch(Worker::isBusy));

        assertThat(flooded).isGreaterThan(peak * 9 / 10);
        assertThat(conflicts).isLessThan(flooded / 3);
    }

    private int rate(int seconds) {
        commits = 0;
        failures = 0;
        seconds(seconds);
        return commits / seconds;
    }

    private void next(Worker worker) {
        if (stopped) {
            return;
        }
        List<String> keys = random.ints(0, ROWS)
                .distinct()
                .limit(3)
                .mapToObj(row -> "row" + row + "/")
                .toList();
        worker.launch(
                () -> worker.transact(
                        (_, txn) -> txn.start()
                                .thenCompose(_ -> txn.get(keys))
                                .thenRun(() -> keys.forEach(key -> txn.write(key, "v" + ++written))),
                        false),
                committed -> {
                    commits += committed ? 1 : 0;
                    failures += committed ? 0 : 1;
                    next(worker);
                });
    }
}
