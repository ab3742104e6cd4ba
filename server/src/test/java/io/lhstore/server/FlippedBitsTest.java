package io.lhstore.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Bits flip in the files of real nodes, in different keys on each. */
@Timeout(300)
class FlippedBitsTest {
    private static final int KEYS = 40;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private LocalCluster cluster;

    @AfterEach
    void down() {
        LocalCluster.at(folder).close();
    }

    private static byte[] valueOf(int number) {
        byte[] value = new byte[2000];
        new Random(number).nextBytes(value);
        return value;
    }

    private static Key keyOf(int number) {
        return Key.of("page" + number, "");
    }

    @Test
    void theNodesMendEachOtherAndKeepTheirFolders() throws IOException {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(3).buckets(4).set(Map.of("checkpoint-bytes", "64KiB")));
        try (Store store = cluster.builder().connect()) {
            for (int number = 0; number < KEYS; number++) {
                put(store, number);
            }
            // Each node loses a third of the values, so that every leader meets some.
            for (int number = 0; number < KEYS; number++) {
                int flipped = number;
                await().pollInSameThread()
                        .pollDelay(Duration.ZERO)
                        .atMost(Duration.ofMinutes(2))
                        .until(() -> flipBit(1 + flipped % 3, valueOf(flipped)) || !put(store, KEYS));
            }
            assertAllAreServed(store);
            store.admin().awaitHealthy();
            cluster.kill(3);
            assertAllAreServed(store);
        }
        for (int node = 1; node <= 3; node++) {
            assertThat(cluster.data(node).resolve("damaged")).doesNotExist();
        }
        assertThat(Files.readString(cluster.log(1), UTF_8) + Files.readString(cluster.log(2), UTF_8))
                .contains("mending them from the other replicas");
    }

    @Test
    void aNodeGoesOnPastATableThatIsCutShort() throws IOException {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests()
                        .nodes(1)
                        .replicas(1)
                        .buckets(1)
                        .set(Map.of("checkpoint-bytes", "1MiB")));
        try (Store store = cluster.builder().timeout(Duration.ofMinutes(2)).connect()) {
            store.transact(txn -> {
                IntStream.range(0, 3000).forEach(number -> txn.put(keyOf(number), Arrays.copyOf(valueOf(number), 500)));
                return true;
            });
            // Large values bring on checkpoints, and add next to nothing to the tables.
            byte[] filler = new byte[1 << 20];
            new Random(1).nextBytes(filler);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> store.transact(txn -> {
                        txn.put(keyOf(-1), filler);
                        return !tablesWithParities().isEmpty();
                    }));
            // No cache may have them.
            cluster.kill(1);
            cluster.start(1);

            Random keys = new Random(1);
            await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
                for (File table : tablesWithParities()) {
                    try (RandomAccessFile open = new RandomAccessFile(table, "rw")) {
                        open.setLength(1000);
                    }
                }
                assertThatThrownBy(() -> store.transact(txn -> txn.get(keyOf(keys.nextInt(3000)))))
                        .hasMessageContaining("sound copy");
            });
            put(store, 0);
        }
        assertThat(cluster.data(1).resolve("damaged")).doesNotExist();
    }

    /** The first node's large tables of versions. Only one that RocksDB has finished gets a parity. */
    private List<File> tablesWithParities() {
        Path contents = cluster.data(1).resolve("current");
        return Stream.of(contents.resolve("parities").toFile().list())
                .map(name ->
                        contents.resolve("rows", name.replace(".parity", "")).toFile())
                .filter(table -> table.length() > 400_000)
                .toList();
    }

    private static boolean put(Store store, int number) {
        store.transact(txn -> {
            txn.put(keyOf(number), valueOf(number));
            return true;
        });
        return true;
    }

    private static void assertAllAreServed(Store store) {
        try (Snapshot snapshot = store.snapshot()) {
            for (int number = 0; number < KEYS; number++) {
                assertThat(snapshot.get(keyOf(number))).hasValue(valueOf(number));
            }
        }
    }

    /** Returns false if the value has not reached a file yet. */
    private boolean flipBit(int node, byte[] value) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.list(cluster.data(node).resolve("current/values"))) {
            files = all.filter(file -> file.toString().endsWith(".values")).toList();
        }
        for (Path file : files) {
            int at = Files.readString(file, ISO_8859_1).indexOf(new String(value, ISO_8859_1));
            if (at >= 0) {
                try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
                    open.seek(at);
                    open.write(value[0] ^ 1);
                }
                return true;
            }
        }
        return false;
    }
}
