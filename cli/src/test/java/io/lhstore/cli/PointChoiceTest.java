package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.backup.LocalBackups;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Contents;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Restores;
import io.lhstore.client.admin.Sweep;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Which point a restore or a refill takes when its command names none, and which backups a refill refuses. */
@NullMarked
@Timeout(300)
class PointChoiceTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void anEarlierRestoresPointIsOnlyJoined() throws IOException {
        try (LocalCluster cluster = cluster(1);
                Store store = cluster.builder().connect()) {
            long good = saveGoodAndBad(store);
            Restores restores = store.admin().restores();
            ClusterJob.Builder orphan = ClusterJob.newBuilder();
            orphan.getRestoreBuilder()
                    .setUrl(url("bad"))
                    .setBackup(Contents.read(Archive.at(url("good"))).identity())
                    .setZstd(true)
                    .setBackupTimestamp(good);
            restores.submit(orphan.setCommand(1).setAttended(true).build());

            assertThat(LocalBackups.of(store).restore(url("bad") + "/").timestamp())
                    .isEqualTo(good);
            assertAll(store, "good");

            empty(store);
            ClusterJob unseen = orphan.setCommand(2).setAttended(false).build();
            Restores.requireDone(restores.await(restores.submit(unseen), _ -> {}));
            empty(store);
            LocalBackups.of(store).restore(url("bad"));
            assertAll(store, "bad");
        }
    }

    @Test
    void aLaterBackupOfTheChainDoesNotJoinTheRestoreOfAnEarlierOne() throws IOException {
        try (LocalCluster cluster = cluster(1);
                Store store = cluster.builder().connect()) {
            long good = saveGoodAndBad(store);
            ClusterJob.Builder orphan = ClusterJob.newBuilder().setCommand(1).setAttended(true);
            orphan.getRestoreBuilder()
                    .setUrl(url("good"))
                    .setBackup(Contents.read(Archive.at(url("good"))).identity())
                    .setBackupTimestamp(good);
            store.admin().restores().submit(orphan.build());

            assertThatThrownBy(() -> LocalBackups.of(store).restore(url("bad"))).hasMessageContaining("--abandon");
            store.admin().restores().abandon();
            LocalBackups.of(store).restore(url("bad"));
            assertAll(store, "bad");
        }
    }

    @Test
    void aRefillTakesTheRestoredPointAndNoneThatTheRestoreUndid() throws IOException {
        try (LocalCluster cluster = cluster(3);
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            LocalBackups.of(store).save(url("early"));
            LocalBackups.of(store).restore(url("bad"), saveGoodAndBad(store));
            cluster.kill(3);
            Files.move(cluster.data(3), folder.resolve("lost"));
            cluster.start(3);

            cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "early")
                    .fails(2, "older than the cluster's last restore");
            cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "bad")
                    .ok();
            assertAll(store, "good");
        }
    }

    /** Leaves a chain of those two and an empty cluster, and gives the first link's timestamp. */
    private long saveGoodAndBad(Store store) {
        write(store, "good");
        long good = LocalBackups.of(store).save(url("good")).timestamp();
        write(store, "bad");
        LocalBackups.of(store).since(url("good")).save(url("bad"));
        empty(store);
        return good;
    }

    private static void write(Store store, String value) {
        store.transact(tx -> {
            IntStream.range(0, 100).forEach(row -> tx.put(Key.of("site" + row), value.getBytes(UTF_8)));
            return null;
        });
    }

    private static void empty(Store store) {
        store.admin().sweeps().run(Sweep.Task.delete().rowPrefix("site"));
    }

    private static void assertAll(Store store, String value) {
        assertThat(BackupTest.everything(store))
                .hasSize(100)
                .extracting(entry -> new String(entry.value(), UTF_8))
                .containsOnly(value);
    }

    private String url(String name) {
        return "file://" + folder.resolve(name);
    }

    private LocalCluster cluster(int nodes) {
        return LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(nodes).replicas(1).buckets(3));
    }
}
