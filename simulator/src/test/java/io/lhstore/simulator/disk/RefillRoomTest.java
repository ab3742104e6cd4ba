package io.lhstore.simulator.disk;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A refill that runs out of room wastes little of it, and leaves the node what it needs to free more. */
class RefillRoomTest extends Script {
    private static final int RESERVE = 100_000;
    private static final int ROWS_PER_BUCKET = 60;
    private static final int ROW_BYTES = 1000;

    RefillRoomTest() {
        controlNodes = 3;
        settings = settings.with(Setting.DISK_RESERVE_BYTES, RESERVE)
                .with(Setting.BATCH_BYTES, 2048)
                .with(Setting.SNAPSHOT_BYTES_PER_SECOND, 100_000);
    }

    /** Returns a node that has just started on an empty disk with that much room. */
    private Host emptied(int buckets, long room) {
        start(3, buckets);
        Random random = new Random(1);
        for (int row = 0; row < buckets * ROWS_PER_BUCKET; row++) {
            StringBuilder value = new StringBuilder();
            random.ints(ROW_BYTES, '!', '~').forEach(value::appendCodePoint);
            put("row" + row + "/", value.toString());
        }
        seconds(2);
        Host host = followers(0).getFirst();
        host.crash();
        host.replaceDisk(Disk.empty());
        host.disk().log().setFreeBytes(room);
        host.start();
        return host;
    }

    private static long count(Host host, String counter) {
        return host.inspect().getCountersOrThrow(counter);
    }

    /** All that is logged takes room again as rows, and none comes back. Returns what is left after 10 s. */
    private long refillInto(Host host, long room) {
        long free = room;
        for (int step = 0; step < 10_000; step++) {
            world.run(MILLI);
            free = room - 2 * count(host, "log_bytes");
            host.disk().log().setFreeBytes(Math.max(0, free));
        }
        host.disk().log().setFull(false);
        return free;
    }

    @Test
    void onlyAsManySnapshotsBeginAsCanEnd() {
        Host host = emptied(8, 600_000);
        refillInto(host, 600_000);

        assertThat(count(host, "snapshots_installed")).isGreaterThanOrEqualTo(3);
    }

    @Test
    void aSnapshotDoesNotOutrunTheMeasurementOfFreeSpace() {
        settings = settings.with(Setting.SNAPSHOT_BYTES_PER_SECOND, 64 << 20).with(Setting.DISK_RESERVE_BYTES, 60_000);
        Host host = emptied(1, 100_000);

        assertThat(refillInto(host, 100_000)).isPositive();
    }

    @Test
    void aSnapshotOutlastsAShortLackOfRoom() {
        settings = settings.with(Setting.SNAPSHOT_BYTES_PER_SECOND, 20_000);
        Host host = emptied(1, Long.MAX_VALUE);
        eventually("half has arrived", () -> count(host, "log_bytes") > ROWS_PER_BUCKET * ROW_BYTES / 2);
        host.disk().log().setFreeBytes(1000);
        seconds(1);
        long atFloor = count(host, "log_bytes");
        seconds(1);
        long takenAtFloor = count(host, "log_bytes") - atFloor;
        host.disk().log().setFull(false);
        eventually("it is installed", () -> count(host, "snapshots_installed") > 0);

        assertThat(takenAtFloor).isLessThan(ROW_BYTES);
        assertThat(count(host, "log_bytes")).isLessThan(ROWS_PER_BUCKET * ROW_BYTES * 5 / 4);
    }
}
