package io.lhstore.simulator.catchup;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** An emptied node gets 20 MB back. */
@NullMarked
class CopyPaceFaultsTest extends Script {
    private boolean stopped;

    private void fill(int buckets) {
        settings = settings.with(Setting.SPLITS_AT_ONCE, 0);
        controlNodes = 3;
        start(3, buckets);
        IntStream.range(0, 400).forEach(i -> put(keyIn(0, buckets, "k"), i + "v".repeat(50_000)));
    }

    private long megabytesPerSecondOfRefill() {
        Host sender = leader(0);
        restartEmpty(followers(0).getFirst());
        eventually("it begins", () -> counter("snapshot_bytes") > 0);
        long began = world.now();
        eventually("it ends", () -> sender.inspect().getCountersOrThrow("snapshot_bytes") > 20_000_000);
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
        fill(1);
        seconds(1);
        assertThat(megabytesPerSecondOfRefill()).isGreaterThan(300);
    }

    @Test
    void oneWithWritersBeginsSlowly() {
        fill(1);
        keepWriting(client(), "w/");
        seconds(1);
        long rate = megabytesPerSecondOfRefill();
        stopped = true;
        assertThat(rate).isBetween(5L, 10L);
    }

    @Test
    void soDoesOneWhoseWritersAreOnAnotherLoop() {
        loopsEach = 2;
        int buckets = 12;
        fill(buckets);
        int beside = IntStream.range(1, buckets)
                .filter(bucket ->
                        !leader(bucket).equals(leader(0)) && leader(0).loops().contains(leader(bucket)))
                .findFirst()
                .orElseThrow();
        keepWriting(client(), keyIn(beside, buckets, "w"));
        seconds(1);
        long rate = megabytesPerSecondOfRefill();
        stopped = true;
        assertThat(rate).isBetween(4L, 12L);
    }
}
