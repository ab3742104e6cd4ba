package io.lhstore.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
