package io.lhstore.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.ConflictException;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.storage.DataFolder;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Searches every file of real nodes for secrets, which are noise and so stay as they are under compression. The time that
 * erasure takes is checked in storage's {@code ErasureTest}, with a clock of its own.
 */
@Timeout(300)
class DeletedMeansGoneTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> secrets = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private Store store;

    @AfterEach
    void down() {
        LocalCluster.at(folder).close();
        if (store != null) {
            store.close();
        }
    }

    @Test
    void deletedOverwrittenAndRolledBackValuesLeaveEveryFile() throws IOException {
        LocalCluster cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests()
                        .nodes(3)
                        .buckets(4)
                        .retention(Duration.ofMillis(500))
                        .set(Map.of("erase-millis", "2000", "fence-millis", "100", "tail-bytes", "1")));
        store = cluster.builder().connect();

        // On idle nodes, of which one is away, so that the others keep its entries on their disks.
        writeSecrets();
        cluster.kill(3);
        writeSecrets();
        Path damaged = Files.createDirectory(cluster.data(1).resolve("damaged"));
        Files.writeString(damaged.resolve("1.segment"), secrets.getLast(), ISO_8859_1);
        removeSecrets();
        awaitGone(cluster.data(1));
        awaitGone(cluster.data(2));

        // On busy ones, after a crash of each.
        cluster.start(3);
        store.admin().awaitHealthy();
        writeSecrets();
        removeSecrets();
        List.of(1, 2, 3).forEach(cluster::kill);
        List.of(1, 2, 3).forEach(cluster::start);
        store.admin().awaitHealthy();
        Writers writers = new Writers(store);
        writers.awaitCommits(100);
        awaitGone(folder);
        writers.stopAndCheck(store);
    }

    @Test
    void damagedDataStaysWhileItMayBeTheLastCopyAndHealthSaysSo() throws Exception {
        LocalCluster cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(3).set(Map.of("erase-millis", "2000")));
        store = cluster.builder().connect();
        List.of(1, 2, 3).forEach(cluster::kill);
        Path damaged = DataFolder.setAside(cluster.data(1));
        cluster.start(1);

        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> Probe.page(cluster.address(1), "/health").body().contains("erasure has missed"));
        assertThat(damaged).isNotEmptyDirectory();

        List.of(2, 3).forEach(cluster::start);
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> String.join("\n", store.admin().status().problems())
                        .contains("`lhstore node trust 2` and `lhstore node trust 3`"));
        assertThat(damaged).isNotEmptyDirectory();
        List.of(2, 3).forEach(store.admin()::trust);
        await().atMost(PATIENCE).until(() -> Files.notExists(damaged));
        store.admin().awaitHealthy();
    }

    private byte[] secret(int bytes) {
        byte[] noise = new byte[bytes];
        random.nextBytes(noise);
        secrets.add(new String(noise, 8, 24, ISO_8859_1));
        return noise;
    }

    /** Returns once they have reached the tables and the value files. */
    private void writeSecrets() {
        store.transact(tx -> {
            for (int row = 0; row < 4; row++) {
                tx.put(Key.of("row" + row), secret(row % 2 == 0 ? 40 : 3000));
            }
            return null;
        });
        for (String secret : secrets.subList(secrets.size() - 4, secrets.size())) {
            await().atMost(PATIENCE)
                    .until(() -> filesWith(folder, List.of(secret)).stream()
                            .anyMatch(file -> file.toString().matches(".*[.](sst|values)")));
        }
    }

    private void removeSecrets() {
        try (Transaction loser = store.begin()) {
            loser.get(Key.of("row0"));
            store.transact(tx -> {
                tx.delete(Key.of("row0"));
                tx.delete(Key.of("row1"));
                tx.put(Key.of("row2"), new byte[1]);
                tx.put(Key.of("row3"), new byte[1]);
                return null;
            });
            for (int row = 0; row < 20; row++) {
                loser.put(Key.of(row == 10 ? "row0" : "never" + row), secret(40));
            }
            assertThatThrownBy(loser::commit).isInstanceOf(ConflictException.class);
        }
    }

    /** One search could miss a secret that a compaction is moving. */
    private void awaitGone(Path root) {
        await().atMost(PATIENCE).during(Duration.ofMillis(500)).until(() -> filesWith(root, secrets), List::isEmpty);
    }

    private static List<Path> filesWith(Path path, List<String> secrets) throws IOException {
        List<Path> found = new ArrayList<>();
        try {
            if (Files.isDirectory(path)) {
                for (Path entry : Disk.list(path)) {
                    found.addAll(filesWith(entry, secrets));
                }
            } else if (secrets.stream().anyMatch(Files.readString(path, ISO_8859_1)::contains)) {
                found.add(path);
            }
        } catch (NoSuchFileException removedMeanwhile) {
            return List.of();
        }
        return found;
    }
}
