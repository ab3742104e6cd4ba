package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many round trips deep a transaction is, over links with a fixed delay that dwarfs everything else. */
class RoundTripsTest extends Script {
    private static final long ROUND_TRIP = 10 * MILLI;
    private static final List<String> KEYS =
            IntStream.range(0, 3).mapToObj(bucket -> keyIn(bucket, 3, "k")).toList();

    @ParameterizedTest
    @CsvSource({"false, 6, 2, 3", "true, 8, 3, 4"})
    void anUpdateAndAReadTake(boolean relay, int update, int read, int snapshotThenRead) {

        controlNodes = 5;
        start(3, 3);
        if (relay) {
            cluster.add(Role.RELAY);
            seconds(2);
        }
        cluster.wires.setWeather(new Wires.Weather(0, 0, new Latency(ROUND_TRIP / 2, 1, ROUND_TRIP / 2)));
        for (int i = 0; i < 10; i++) {
            depth(this::update);
        }

        for (int i = 0; i < 10; i++) {
            assertThat(depth(this::update)).isEqualTo(update);
            assertThat(depth(() -> read(someone, KEYS.getFirst()))).isEqualTo(read);
            assertThat(depth(this::snapshotThenRead)).isEqualTo(snapshotThenRead);
        }
    }

    private long depth(Supplier<CompletableFuture<?>> work) {
        world.run(3 * ROUND_TRIP);
        long began = world.now();
        await(work.get());
        return Math.round((world.now() - began) / (double) ROUND_TRIP);
    }

    private CompletableFuture<?> update() {
        Recorded txn = Recorded.begin(someone, true);
        return on(
                someone,
                () -> txn.get(KEYS).thenCompose(values -> {
                    KEYS.forEach(key -> txn.write(key, "at " + world.now()));
                    return txn.commit();
                }));
    }

    private CompletableFuture<?> snapshotThenRead() {
        Recorded snapshot = begin(someone);
        return on(someone, () -> snapshot.get(KEYS).thenRun(snapshot::close));
    }
}
