package io.lhstore.simulator.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.script.Script;
import java.util.stream.IntStream;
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

    /** Old versions make the copy take several times the patience that the bucket's size earns. */
    @Test
    void aMoveThatIsGettingOnIsNotStartedAgainElsewhere() {
        settings = settings.with(Setting.SNAPSHOT_BYTES_PER_SECOND, 30_000)
                .with(Setting.BATCH_BYTES, 3000)
                .with(Setting.MOVE_PATIENCE_MILLIS, 3000);
        controlNodes = 3;
        start(5, 1);
        IntStream.range(0, 600).forEach(i -> put("k/", i + "v".repeat(1000)));
        drain(followers(0).getFirst());
        eventually("it is ordered", () -> cluster.layout.placement(0).getTargetCount() > 0);
        eventually(
                "it has moved",
                () -> cluster.layout.placement(0).getTargetCount() == 0 && counter("snapshots_installed") > 0);

        assertThat(counter("snapshot_bytes")).isBetween(600_000L, 700_000L);
    }
}
