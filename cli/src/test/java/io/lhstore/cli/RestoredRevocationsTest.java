package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RestoredRevocationsTest {
    @TempDir
    Path folder;

    @Test
    void aRestoredClusterRefusesWhatItsSourceRefusedAlsoAfterTheRestoredPoint() {
        String points = "file://" + folder.resolve("points");
        String backup = "file://" + folder.resolve("backup");
        long beforeHarm;
        try (LocalCluster cluster = cluster("source");
                Store store = cluster.builder().connect()) {
            store.admin().continuousBackup().start(points, Duration.ofSeconds(1), null);
            beforeHarm = awaitNextPoint(store);
            store.transact(tx -> {
                tx.put(Key.of("harm", ""), new byte[1]);
                return true;
            });
            store.admin().revoke(BigInteger.valueOf(0xa1));
            awaitNextPoint(store);
            store.admin().continuousBackup().stop();
            store.admin().backups().save(backup);
        }
        try (LocalCluster cluster = cluster("from-point");
                Store store = cluster.builder().connect()) {
            assertThat(store.admin().backups().restore(points, beforeHarm).keys())
                    .isZero();
            assertThat(store.admin().configuration().revoked()).containsExactly("a1");
        }
        try (LocalCluster cluster = cluster("from-backup");
                Store store = cluster.builder().connect()) {
            store.admin().backups().restore(backup);
            assertThat(store.admin().configuration().revoked()).containsExactly("a1");
        }
    }

    private static long awaitNextPoint(Store store) {
        long now;
        try (Snapshot snapshot = store.snapshot()) {
            now = snapshot.timestamp();
        }
        return await().atMost(Duration.ofMinutes(2))
                .until(
                        () -> store.admin().table().getJobsList().stream()
                                .mapToLong(job -> job.getProgress().getPoints().getNewest())
                                .max()
                                .orElse(0),
                        newest -> newest > now);
    }

    private LocalCluster cluster(String name) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(1));
    }
}
