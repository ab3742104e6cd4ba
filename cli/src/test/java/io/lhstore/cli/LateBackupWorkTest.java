package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.backup.LocalBackups;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.client.admin.Copying;
import io.lhstore.client.admin.Holds;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What one run of a backup has left is safe from the other runs, and from other backups. */
@Timeout(120)
class LateBackupWorkTest {
    private static final String FOREIGN = "0000000000000000-ffffffffffffffff.1.000000000000000100000000.keys";

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Backups backups;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(4));
        store = cluster.builder().connect();
        BackupTest.fill(store, 1);
        backups = LocalBackups.of(store);
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @AfterEach
    void releaseHolds() {
        Holds holds = store.admin().holds();
        holds.list().forEach(hold -> holds.release(hold.name()));
    }

    @Test
    void anOrderThatIsCarriedOutAgainReplacesNoFile() throws Exception {
        long timestamp = backups.save(url("woken")).timestamp();
        String listed = firstPart("woken").getFileName().toString();
        Errand late = Errand.newBuilder()
                .setId(1)
                .setUrl(url("woken"))
                .setSave(Errand.Save.newBuilder()
                        .setFile(listed)
                        .setTimestamp(timestamp)
                        .setLast(-1)
                        .setLabel(PartLabel.newBuilder().setTimestamp(timestamp).setLast(-1)))
                .build();
        Copying copying = store.admin().copying();

        String written = copying.run(Copying.workers(copying.layout()).getFirst(), late, _ -> {})
                .getFile();

        assertThat(backups.check(url("woken")).keys()).isEqualTo(500);
        assertThat(folder.resolve("woken", written)).exists();
    }

    @Test
    void aFileThatWasDamagedAfterTheManifestIsWrittenAgain() throws IOException {
        backups.save(url("resumed"));
        for (int interruption = 0; interruption < 2; interruption++) {
            Path sums = folder.resolve("resumed/SHA256SUMS");
            Files.write(
                    folder.resolve(
                            "resumed", Files.readAllLines(sums).getFirst().split(" +", 2)[1]),
                    new byte[1]);
            Files.delete(sums);

            backups.resuming(true).save(url("resumed"));

            assertThat(backups.check(url("resumed")).keys()).isEqualTo(500);
        }
    }

    @Test
    void aBackupOfTheSameSnapshotLeavesTheHoldOfAnInterruptedOne() throws IOException {
        long timestamp = interrupted(backups, "far");

        backups.save(url("near"), timestamp);

        assertThat(store.admin().holds().list())
                .anyMatch(hold -> hold.timestamp() == timestamp && !hold.deletionsOnly());
    }

    @Test
    void aBackupOfTheSameParentLeavesTheDeletionsOfAnInterruptedOne() throws IOException {
        long parent = backups.save(url("parent")).timestamp();
        Backups incremental = backups.since(url("parent"));
        Holds holds = store.admin().holds();
        holds.keepDeletions("setup", parent, Duration.ofHours(1));
        interrupted(incremental, "first");

        incremental.save(url("second"));
        holds.release("setup");

        assertThat(store.admin().holds().list()).anyMatch(hold -> hold.timestamp() == parent);
        incremental.resuming(true).save(url("first"));
        assertThat(store.admin().holds().list()).noneMatch(hold -> hold.timestamp() == parent);
    }

    /** Leaves a backup that has its holds and no manifest, and gives its timestamp. */
    private static long interrupted(Backups kind, String place) throws IOException {
        long timestamp = kind.save(url(place)).timestamp();
        Files.delete(folder.resolve(place, "SHA256SUMS"));
        Files.delete(folder.resolve(place, "manifest.json"));
        Path foreign = Files.createFile(folder.resolve(place, FOREIGN));
        assertThatThrownBy(() -> kind.resuming(true).save(url(place))).hasMessageContaining("another backup");
        Files.delete(foreign);
        return timestamp;
    }

    private static Path firstPart(String place) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(place))) {
            return files.filter(file -> file.toString().endsWith(".keys"))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static String url(String place) {
        return "file://" + folder.resolve(place);
    }
}
