package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.protocol.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A transaction of 4 MB whose notifications are larger than the node's heap. */
class ObserverFanOutTest {
    private static final int KEYS = 500;

    @Test
    void aNodeOutlivesItAndItsReplay(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests()
                                .nodes(1)
                                .replicas(1)
                                .buckets(1)
                                .memory(512 << 20));
                Store store = cluster.builder().timeout(Duration.ofMinutes(2)).connect()) {
            IntStream.range(0, Limits.OBSERVERS)
                    .parallel()
                    .forEach(i -> store.observers().define("observer" + i, ""));
            store.transact(tx -> {
                IntStream.range(0, KEYS).forEach(i -> tx.put(Key.of("row" + i, "c".repeat(8000)), new byte[1]));
                return null;
            });
            assertAllPending(store);
            cluster.kill(1);
            cluster.start(1);
            assertAllPending(store);
        }
    }

    private static void assertAllPending(Store store) {
        // The scan waits for the last of the locks.
        assertThat(store.<Long>transact(tx -> tx.scan().count())).isEqualTo(KEYS);
        assertThat(store.observers().status())
                .hasSize(Limits.OBSERVERS)
                .allMatch(observer -> observer.backlog() == KEYS);
    }
}
