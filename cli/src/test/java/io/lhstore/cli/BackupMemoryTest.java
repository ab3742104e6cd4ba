package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.protocol.Limits;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BackupMemoryTest {
    @TempDir
    Path folder;

    @Test
    void theSmallestNodeSavesTheLargestValuesWhileItMaySkipBuckets() {
        byte[] value = new byte[Limits.VALUE_BYTES];
        new Random(1).nextBytes(value);
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests()
                                .nodes(1)
                                .replicas(1)
                                .buckets(4)
                                .bucketBytes(1L << 40));
                Store store = cluster.builder().connect()) {
            // One in each of the first pages of each bucket.
            for (int page = 0; page < 40; page++) {
                Key key = keyUnder(page % 4 * 64 + page / 4);
                store.transact(tx -> {
                    tx.put(key, value);
                    return null;
                });
            }

            new Cli(folder, cluster.addresses())
                    .run("backup", "file://" + folder.resolve("backup"), "--skip-unavailable")
                    .ok();

            assertThat(cluster.running(1)).isPresent();
        }
    }

    private static Key keyUnder(int firstByte) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> Key.of("page" + i, "content"))
                .filter(key -> (key.encoded().byteAt(0) & 0xff) == firstByte)
                .findFirst()
                .orElseThrow();
    }
}
