package io.lhstore.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The rows of a slow copy and the log that must follow them share the sender's disk. */
class ReadAheadRoomTest extends Script {
    private static final int RESERVE_BYTES = 1_000_000;

    /** For the rows or for the log, but not for both. */
    private static final int ROOM_BYTES = 80_000;

    private final Random random = new Random(1);

    @Test
    void theLogComesFirstSoOneCopyIsEnough() {
        controlNodes = 3;
        settings = settings.with(Setting.SNAPSHOT_BYTES_PER_SECOND, 1024)
                .with(Setting.BATCH_BYTES, 1024)
                .with(Setting.DISK_RESERVE_BYTES, RESERVE_BYTES)
                .with(Setting.TAIL_BYTES, 1);
        start(3, 1);
        for (int row = 0; row < 50; row++) {
            put(row + "/", noise());
        }
        Host sender = leader(0);
        sender.disk().log().setFreeBytes(2 * RESERVE_BYTES + ROOM_BYTES);
        restartEmpty(followers(0).getFirst());
        eventually("the copy begins", () -> sender.disk().rows().openExports() > 0);
        seconds(12);

        long spilled = counter("tail_bytes_spilled");
        for (int write = 0; write < 65; write++) {
            put("0/", noise());
        }
        seconds(1);
        assertThat(counter("tail_bytes_spilled") - spilled)
                .as("the log that is kept for the copy")
                .isGreaterThan(50_000);
        awaitRest();
        assertThat(sender.inspect().getCountersOrThrow("snapshots_sent")).isOne();
    }

    private String noise() {
        StringBuilder value = new StringBuilder();
        random.ints(1000, 'A', 'z').forEach(value::appendCodePoint);
        return value.toString();
    }
}
