package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One row, and so one bucket, that is larger than the smallest node's heap. */
@Timeout(300)
class LargeRowTest {
    private static final int MORE_MEBIBYTES_THAN_THE_HEAP = 220;

    private final byte[] value = new byte[1 << 20];
    private int columns;

    @Test
    void writesGoOnWhileItIsCopiedAndNeedNoSecondCopy(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        new Random(1).nextBytes(value);
        var options = LocalCluster.Options.forTests()
                .nodes(3)
                .buckets(1)
                .bucketBytes(1L << 30)
                .set(Map.of("leaders-per-node", "0", "snapshot-bytes-per-second", "24MiB"));
        try (LocalCluster cluster = LocalCluster.at(folder).up(options);
                Store store = cluster.builder().timeout(Duration.ofMinutes(1)).connect()) {
            grow(store);
            int follower = store.admin().status().nodes().stream()
                    .filter(node -> node.leaders() == 0)
                    .findFirst()
                    .orElseThrow()
                    .id();
            cluster.kill(follower);
            Files.move(cluster.data(follower), folder.resolve("lost"));
            cluster.start(follower);
            grow(store);

            assertThat(IntStream.rangeClosed(1, 3))
                    .allMatch(node -> cluster.running(node).isPresent());
            store.admin().awaitHealthy();
            assertThat(store.admin().status().counters().get("snapshot_bytes")).isLessThan((long) columns << 20);
            assertThat(store.admin().verify().problems()).isEmpty();
        }
    }

    private void grow(Store store) {
        for (int i = 0; i < MORE_MEBIBYTES_THAN_THE_HEAP; i++) {
            Key key = Key.of("row", "column" + columns++);
            store.transact(tx -> {
                tx.put(key, value);
                return null;
            });
        }
    }
}
