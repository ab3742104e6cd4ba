package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One call of a node to its disk goes wrong, by a library that is preloaded. */
class PassingDiskFaultsTest {
    private static final String ENOSPC = "28";

    @TempDir
    Path folder;

    /** As on btrfs, NFS or a thin volume. */
    @Test
    void aSyncThatFailsForLackOfRoomEndsTheNodeWithThatReason() throws Exception {
        Path fail = folder.resolve("fail");
        Map<String, String> preload =
                Map.of("LD_PRELOAD", library("failed-sync"), "FAIL_SYNC", fail.toString(), "SYNC_ERRNO", ENOSPC);
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests()
                                .nodes(1)
                                .replicas(1)
                                .retention(Duration.ofSeconds(2))
                                .environment(preload));
                Store store = cluster.builder().connect()) {
            byte[] large = new byte[6000];
            new Random(1).nextBytes(large);
            Files.createFile(fail);
            // The node may end before it answers.
            var _ = store.transactAsync(tx -> {
                tx.put(Key.of("page"), large);
                return null;
            });
            await().atMost(Duration.ofMinutes(2)).until(() -> cluster.running(1).isEmpty());
            assertThat(cluster.log(1)).content().contains("No space left").doesNotContain("in use by another");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"parities", "state_parities"})
    void oneMisreadOfATableAtAStartCostsNothing(String parities) throws Exception {
        Path misread = folder.resolve("misread");
        Path table = folder.resolve("table");
        Map<String, String> preload =
                Map.of("LD_PRELOAD", library("misread"), "MISREAD", misread.toString(), "MISREAD_OF", table.toString());
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests()
                                .nodes(1)
                                .replicas(1)
                                .retention(Duration.ofSeconds(2))
                                .environment(preload));
                Store store = cluster.builder().timeout(Duration.ofMinutes(1)).connect()) {
            store.transact(tx -> {
                IntStream.range(0, 2000).forEach(i -> tx.put(Key.of("row" + i), new byte[100]));
                return null;
            });
            Path current = cluster.data(1).resolve("current");
            // A compaction may take the table before the node is dead.
            await().atMost(Duration.ofMinutes(2)).until(() -> {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> guarded(current, parities).isPresent());
                cluster.kill(1);
                Optional<Path> aim = guarded(current, parities);
                if (aim.isPresent()) {
                    Files.createSymbolicLink(table, aim.get());
                    Files.createFile(misread);
                }
                cluster.start(1);
                return aim.isPresent();
            });
            try (Snapshot now = store.snapshot()) {
                assertThat(now.scan()).hasSize(2000);
            }
            assertThat(misread).doesNotExist();
            assertThat(cluster.log(1)).content().doesNotContain("given up", "moved it to");
        }
    }

    /** The largest table that has a parity in that folder. */
    private static Optional<Path> guarded(Path current, String parities) throws IOException {
        try (Stream<Path> files = Files.list(current.resolve("rows"))) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .filter(file -> Files.exists(current.resolve(parities).resolve(file.getFileName() + ".parity")))
                    .max(Comparator.comparingLong(file -> file.toFile().length()));
        }
    }

    private String library(String name) throws IOException, InterruptedException {
        String library = folder.resolve(name + ".so").toString();
        Process gcc = new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library, "src/test/resources/" + name + ".c")
                .inheritIO()
                .start();
        assertThat(gcc.waitFor()).isZero();
        return library;
    }
}
