package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.scale.Generator;
import io.lhstore.simulator.script.Script;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A process whose own network is nearly full must not fill it with pings, renewals and second copies. */
class FallingBehindTest extends Script {
    private static final int NODES = 24;
    private static final int STORES = 10;
    private static final int RATE = 50;

    private int rows;

    @Test
    void storesThatFellBehindCatchUp() {
        start(NODES, 2 * NODES);
        cluster.wires.keepOrder();
        List<Worker> workers = IntStream.range(0, STORES)
                .mapToObj(i -> new Worker(client(), true))
                .toList();
        Generator generator = new Generator(world, workers, () -> (client, txn) -> {
            List<String> keys = List.of(row(), row(), row());
            return txn.get(keys).thenRun(() -> keys.forEach(key -> txn.write(key, "v" + ++rows)));
        });
        // A transaction takes about 20 frames.
        cluster.wires.narrow(workers.stream().map(worker -> worker.client.port).toList(), SECOND / (26 * RATE));
        generator.offer((double) RATE / STORES, 20 * SECOND);
        seconds(2);
        generator.stopFor(2 * SECOND);
        seconds(15);

        generator.takeEnded();
        seconds(3);
        Generator.Ended last = generator.takeEnded();
        assertThat(last.failed + last.dropped).isZero();
        assertThat(last.latencies.getValueAtPercentile(50)).isBetween(1L, 300 * MILLI);
    }

    private String row() {
        return "row" + ++rows + "/";
    }
}
