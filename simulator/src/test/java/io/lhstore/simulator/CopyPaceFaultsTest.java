package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.world.Host;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An emptied node gets 20 MB back. */
@NullMarked
class CopyPaceFaultsTest extends Script {
    private boolean stopped;

    @BeforeEach
    void fill() {
        settings = settings.with(Setting.SPLITS_AT_ONCE, 0);
        controlNodes = 3;
        start(3, 1);
        IntStream.range(0, 400).forEach(i -> put("k/", i + "v".repeat(50_000)));
    }

    private long megabytesPerSecondOfRefill() {
        Host sender = leader(0);
        restartEmpty(followers(0).getFirst());
        eventually("it begins", () -> counter("snapshot_bytes") > 0);
        long began = world.now();
        eventually("it ends", () -> sender.inspect().getCountersOrThrow("snapshots_sent") > 0);
        return counter("snapshot_bytes") / Math.max(MILLI, world.now() - began);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Each starts the next, however it ends.
    private void keepWriting(Client client, String key) {
        if (!stopped) {
            write(client, "v" + world.now(), key).whenComplete((_, _) -> keepWriting(client, key));
        }
    }

    @Test
    void aCalmNodeIsNotHeldBack() {
        seconds(1);
        assertThat(megabytesPerSecondOfRefill()).isGreaterThan(300);
    }

    @Test
    void oneWithWritersBeginsSlowly() {
        keepWriting(client(), "w/");
        seconds(1);
        long rate = megabytesPerSecondOfRefill();
        stopped = true;
        assertThat(rate).isBetween(5L, 10L);
    }
}
