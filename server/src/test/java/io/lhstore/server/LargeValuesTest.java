package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.protocol.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The smallest nodes under the largest values and transactions. */
@Timeout(300)
class LargeValuesTest {
    private final byte[] largest = new byte[Limits.VALUE_BYTES];

    @Test
    void writersMayOfferMoreThanTheNodesHeaps(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        new Random(1).nextBytes(largest);
        try (LocalCluster cluster = LocalCluster.at(folder).up(LocalCluster.Options.forTests())) {
            writeAtOnce(cluster, 36, 1);
            // No two of these fit in a node's memory for locks, so they must make way for each other.
            writeAtOnce(cluster, 5, 7);
            assertThat(IntStream.rangeClosed(1, cluster.size()))
                    .allMatch(node -> cluster.running(node).isPresent());
        }
    }

    @Test
    void readersMayAskForMoreThanTheNodesHeaps(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        byte[] value = new byte[500_000];
        new Random(1).nextBytes(value);
        List<Key> keys =
                IntStream.range(0, 600).mapToObj(row -> Key.of("row" + row)).toList();
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests().nodes(3));
                Store store = cluster.builder().connect()) {
            for (int first = 0; first < keys.size(); first += 20) {
                List<Key> some = keys.subList(first, first + 20);
                store.transact(tx -> {
                    some.forEach(key -> tx.put(key, value));
                    return null;
                });
            }
            try (Store fresh = cluster.builder().connect()) {
                Map<Key, byte[]> all = fresh.transact(tx -> tx.getAll(keys));
                assertThat(keys).allMatch(key -> Arrays.equals(all.get(key), value));
            }
            assertThat(keys.stream()
                            .map(key -> store.transactAsync(
                                    tx -> Arrays.equals(tx.get(key).orElseThrow(), value)))
                            .toList())
                    .allMatch(CompletableFuture::join);
        }
    }

    @ParameterizedTest(name = "{0} rows of {1} bytes, with values of {2}")
    @CsvSource({"100000, 70, 600", "8000, 8192, 16"})
    void theLargestTransactionsOfSmallValuesFitBesideACheckpoint(
            int rows, int rowBytes, int valueBytes, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        var random = new Random(1);
        List<Key> keys = IntStream.range(0, rows)
                .mapToObj(row -> Key.of(("%0" + rowBytes + "d").formatted(row)))
                .toList();
        var options = LocalCluster.Options.forTests().nodes(3).buckets(16).set(Map.of("checkpoint-bytes", "8MiB"));
        try (LocalCluster cluster = LocalCluster.at(folder).up(options);
                Store store = cluster.builder().timeout(Duration.ofMinutes(1)).connect()) {
            for (int round = 0; round < 4; round++) {
                byte[] value = new byte[valueBytes];
                random.nextBytes(value);
                store.transact(tx -> {
                    keys.forEach(key -> tx.put(key, value));
                    return null;
                });
                assertThat(store.<byte[]>transact(tx -> tx.get(keys.getLast()).orElseThrow()))
                        .isEqualTo(value);
            }
            assertThat(IntStream.rangeClosed(1, cluster.size()))
                    .allMatch(node -> cluster.running(node).isPresent());
        }
    }

    private void writeAtOnce(LocalCluster cluster, int writers, int valuesEach) {
        List<CompletableFuture<Key>> commits = IntStream.range(0, writers)
                .mapToObj(writer -> IntStream.range(0, valuesEach)
                        .mapToObj(value -> Key.of(writer + " of " + writers + ", " + value))
                        .toList())
                .map(keys -> CompletableFuture.supplyAsync(() -> write(cluster, keys), Thread::startVirtualThread))
                .toList();
        try (Store store = cluster.builder().connect()) {
            for (Key last : commits.stream().map(CompletableFuture::join).toList()) {
                assertThat(store.<Boolean>transact(
                                tx -> Arrays.equals(tx.get(last).orElseThrow(), largest)))
                        .isTrue();
            }
        }
    }

    private Key write(LocalCluster cluster, List<Key> keys) {
        try (Store store = cluster.builder().timeout(Duration.ofMinutes(2)).connect()) {
            return store.transact(tx -> {
                keys.forEach(key -> tx.put(key, largest));
                return keys.getLast();
            });
        }
    }
}
