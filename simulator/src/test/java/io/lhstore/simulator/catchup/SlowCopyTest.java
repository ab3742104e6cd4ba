package io.lhstore.simulator.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An open export stops the clean-up of its whole node. Each test ends with a comparison of the replicas, row for row. */
class SlowCopyTest extends Script {
    private static final int RESERVE_BYTES = 1_000_000;

    private Host sender;
    private Host receiver;

    /** The copy takes about 40 s. */
    @BeforeEach
    void beginASlowCopy() {
        controlNodes = 3;
        settings = settings.with(Setting.SNAPSHOT_BYTES_PER_SECOND, 1024)
                .with(Setting.BATCH_BYTES, 1024)
                .with(Setting.DISK_RESERVE_BYTES, RESERVE_BYTES)
                .with(Setting.ERASE_MILLIS, 25_000);
        start(3, 1);
        Random random = new Random(1);
        for (int row = 0; row < 40; row++) {
            StringBuilder value = new StringBuilder();
            random.ints(1000, 'A', 'z').forEach(value::appendCodePoint);
            put(row + "/", value.toString());
        }
        sender = leader(0);
        receiver = followers(0).getFirst();
        restartEmpty(receiver);
        eventually("the copy begins", () -> exports() > 0);
    }

    @Test
    void itLetsGoOfTheRowsLongBeforeItEnds() {
        seconds(15);
        assertThat(isCopying()).isTrue();
        assertThat(exports()).isZero();

        put("0/", "newer");
        awaitRest();
        assertThat(sender.inspect().getCountersOrThrow("snapshots_sent")).isOne();
    }

    @Test
    void itGoesOnWithoutRoomAndLetsGoOnceThereIsSome() {
        sender.disk().log().setFreeBytes(2 * RESERVE_BYTES + 5000);
        seconds(20);
        assertThat(exports()).isOne();

        sender.disk().log().setFull(false);
        seconds(3);
        assertThat(isCopying()).isTrue();
        assertThat(exports()).isZero();
        awaitRest();
        assertThat(sender.inspect().getCountersOrThrow("snapshots_sent")).isOne();
    }

    @KnownIssue("the exports that stop clean-up")
    void itLetsGoOnANearlyFullDiskToo() {
        sender.disk().log().setFreeBytes(2 * RESERVE_BYTES);
        seconds(20);
        int open = exports();
        sender.disk().log().setFull(false);

        assertThat(open).as("the exports that stop clean-up").isZero();
    }

    @Test
    void erasureIsLateWhileItKeepsValuesPastTheDeadline() {
        seconds(20);
        assertThat(isErasureLate()).isFalse();
        seconds(8);
        assertThat(isErasureLate()).isTrue();
        awaitRest();
        assertThat(isErasureLate()).isFalse();
    }

    private int exports() {
        return sender.disk().rows().openExports();
    }

    private boolean isCopying() {
        return replica(receiver, 0).isEmpty();
    }

    private boolean isErasureLate() {
        return sender.inspect().getCondition().getErasureLate();
    }
}
