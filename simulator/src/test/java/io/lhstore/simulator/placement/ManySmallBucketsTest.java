package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that takes a fixed time for each bucket, however little it holds. */
class ManySmallBucketsTest extends Script {
    private static final int BUCKETS = 256;

    /** A leader begins snapshots only as its heartbeats are answered. Each of these takes a few milliseconds. */
    @KnownIssue("the seconds of the refill")
    void anEmptiedNodeGetsOneSnapshotAfterAnother() {
        settings = settings.with(Setting.SNAPSHOTS_AT_ONCE, 1);
        start(3, BUCKETS);
        Host emptied = cluster.host(3);
        long began = world.now();
        restartEmpty(emptied);
        eventually("it has all", () -> emptied.inspect().getCountersOrThrow("snapshots_installed") >= BUCKETS);

        assertThat((world.now() - began) / SECOND)
                .as("the seconds of the refill")
                .isLessThan(5);
    }

    /** While pages take longer than a move may, moves are given up before their nodes have heard of them. */
    @Test
    void aNodeAsksForOnePageOfTheTableAfterAnother() {
        settings = settings.with(Setting.BATCH_BYTES, 100).with(Setting.REPAIR_MILLIS, 1000);
        start(4, BUCKETS);
        Host away = cluster.host(4);
        away.kill();
        eventually(
                "its buckets have left it",
                () -> IntStream.range(0, BUCKETS)
                        .noneMatch(bucket -> cluster.layout.replicas(bucket).contains(4)));
        long version = cluster.layout.version();
        long began = world.now();
        away.start();
        eventually("it has the table", () -> away.inspect().getTableVersion() >= version);

        assertThat((world.now() - began) / MILLI)
                .as("the milliseconds that the table takes")
                .isLessThan(1500);
    }

    @Test
    void theSimulatorScansALargeFileInStretchesSideBySide() {
        int buckets = 1024;
        start(3, buckets);
        String[] keys = IntStream.range(0, 500).mapToObj(i -> "k" + i + "/").toArray(String[]::new);
        await(write(someone, "value", keys));
        Recorded snapshot = begin(someone);
        long roundTrip = 20 * MILLI;
        Runnable repair = cluster.wires.delay(someone.port, roundTrip, 1);
        long began = world.now();

        assertThat(await(on(someone, () -> snapshot.scan(1000))))
                .extracting(Map.Entry::getKey)
                .containsExactlyInAnyOrder(keys);
        assertThat((world.now() - began) / roundTrip).isLessThan(buckets / 2);
        repair.run();
    }
}
