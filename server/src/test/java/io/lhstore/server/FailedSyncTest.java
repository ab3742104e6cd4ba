package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedSyncTest {
    private static final String ENOSPC = "28";

    @TempDir
    Path folder;

    /** As on btrfs, NFS or a thin volume. */
    @Test
    void aSyncThatFailsForLackOfRoomEndsTheNodeWithThatReason() throws Exception {
        Path library = folder.resolve("failed-sync.so");
        Process gcc = new ProcessBuilder(
                        "gcc", "-shared", "-fPIC", "-o", library.toString(), "src/test/resources/failed-sync.c")
                .inheritIO()
                .start();
        assertThat(gcc.waitFor()).isZero();
        Path fail = folder.resolve("fail");
        Map<String, String> preload =
                Map.of("LD_PRELOAD", library.toString(), "FAIL_SYNC", fail.toString(), "SYNC_ERRNO", ENOSPC);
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
}
