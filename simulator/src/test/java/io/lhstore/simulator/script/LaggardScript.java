package io.lhstore.simulator.script;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.world.Host;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Steps for scripts in which a node answers, but falls behind. Sizes are a tenth of the real ones. */
public abstract class LaggardScript extends BenchScript {
    public static final int BUCKETS = 8;
    public static final long SLOW_BYTES_PER_SECOND = 100_000;
    public static final long FAST_BYTES_PER_SECOND = 1L << 30;

    public final String[] everyBucket = IntStream.range(0, BUCKETS)
            .mapToObj(bucket -> keyIn(bucket, BUCKETS, "k"))
            .toArray(String[]::new);

    private int pages;

    public void start(int nodes) {
        settings = settings.with(Setting.BATCH_BYTES, 100_000);
        start(nodes, BUCKETS);
        cluster.wires.keepOrder();
        await(write(someone, "kept", everyBucket));
    }

    /** About 400 kB a second, to all buckets in turn. */
    public void writeFor(int seconds) {
        for (long end = world.now() + seconds * SECOND; world.now() < end; world.run(50 * MILLI)) {
            put(keyIn(pages % BUCKETS, BUCKETS, "page"), pages++ + ".".repeat(20_000));
        }
    }

    public void limitLinksTo(Host far, long bytesPerSecond) {
        cluster.hosts().forEach(host -> cluster.wires.throttle(host.port(), far.port(), bytesPerSecond));
    }

    public void assertEveryBucketServesWithin(int seconds) {
        CompletableFuture<Long> write = write(client(), "later", everyBucket);
        assertThat(world.runUntil(write::isDone, seconds * SECOND))
                .as(() -> "every bucket serves: " + status().problems())
                .isTrue();
        await(write);
    }
}
