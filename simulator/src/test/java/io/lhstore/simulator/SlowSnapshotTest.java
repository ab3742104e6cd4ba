package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import org.junit.jupiter.api.Test;

class SlowSnapshotTest extends Script {
    /** The one large part uses up 20 s of the allowance, which is longer than a receiver waits for a silent sender. */
    @Test
    void aTransferThatWaitsForTheRateLimitIsNotGivenUp() {
        settings = settings.with(Setting.SNAPSHOT_BYTES_PER_SECOND, 20_000).with(Setting.BATCH_BYTES, 1000);
        controlNodes = 3;
        start(3, 1);
        put("k/", "v".repeat(400_000));
        seconds(2);
        restartEmpty(followers(0).getFirst());
        seconds(30);

        awaitRest();
        assertThat(counter("snapshots_installed")).isPositive();
    }
}
