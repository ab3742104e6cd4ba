package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.backup.points.Reading;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Copying;
import io.lhstore.client.admin.UnfitNodeException;
import io.lhstore.client.backup.ContinuousBackup;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ContinuousBackupTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void itOutlastsItsNodeAndItsPlaceAndUndoesAMistake() throws IOException {
        String url = "file://" + folder.resolve("live");
        List<Entry> saved;
        long before;
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("first"))
                        .up(LocalCluster.Options.forTests().nodes(3).buckets(5));
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            Cli alone = new Cli(folder, "");
            ContinuousBackup job = store.admin().continuousBackup();
            BackupTest.fill(store, 1);
            assertThatThrownBy(() -> job.start(url + "?secret=1", null, null))
                    .hasMessageContaining("every client can see");
            assertThatThrownBy(() -> job.start("file://" + folder, null, null)).hasMessageContaining("not empty");
            cli.run("backup", url, "--continuous", "--every", "1s", "--keep", "1h")
                    .ok();
            awaitPoint(store);

            assertANodeWithoutTheFolderOnlyStepsBack(store);
            BackupTest.fill(store, 2);
            store.observers().define("index");
            store.transact(tx -> {
                tx.delete(Key.of("row0/0", "column0"));
                tx.trigger("index", Key.of("pending"));
                return null;
            });
            saved = BackupTest.everything(store);
            cluster.kill(Objects.requireNonNull(
                            ContinuousPlans.running(store.admin().table().getJobsList()))
                    .getCarrier());
            before = awaitPoint(store);
            String site = cli.run("export", "-", "--row-prefix", "row1/", "--part", "2/3")
                    .ok();
            store.transact(tx -> {
                saved.forEach(entry -> tx.delete(entry.key()));
                return null;
            });

            Files.move(folder.resolve("live/points"), folder.resolve("away"));
            await().atMost(PATIENCE)
                    .until(() -> job.status().orElseThrow().error().contains("points"));
            assertThat(cli.run("status").out()).contains("backup    to " + url, "the continuous backup has failed");
            Files.move(folder.resolve("away"), folder.resolve("live/points"));
            awaitPoint(store);
            assertThat(alone.run("export", "-", "--from-backup", url).ok()).isEmpty();
            assertThat(alone.run(
                                    "export",
                                    "-",
                                    "--from-backup",
                                    "live",
                                    "--at",
                                    timeOf(before, url),
                                    "--row-prefix",
                                    "row1/",
                                    "--part",
                                    "2/3")
                            .ok())
                    .isNotEmpty()
                    .isEqualTo(site);

            assertThat(job.stop()).isTrue();
            job.start(url, Duration.ofSeconds(1), null);
            awaitPoint(store);
            assertThat(job.status().orElseThrow().keepMillis())
                    .isEqualTo(Duration.ofHours(1).toMillis());
            assertThat(alone.run("backup", url, "--list").ok())
                    .containsOnlyOnce("full")
                    .contains(timeOf(before, url));
            PointArchive points = new PointArchive(Archive.at(url));
            await().atMost(PATIENCE).until(() -> points.read().links().stream().anyMatch(link -> link.level() > 0));
            awaitPoint(store);
            assertThat(store.admin().backups().check(url).links())
                    .isLessThan(points.read().points().size() - 10);

            store.admin().feeds().drop(store.admin().feeds().list().getFirst().name());
            await().atMost(PATIENCE)
                    .until(() -> Reading.list(Archive.at(url)).stream()
                                    .filter(Reading.Point::full)
                                    .count()
                            == 2);
            cli.run("backup", "--stop").ok();
            assertThat(store.admin().feeds().list()).isEmpty();
            assertThat(store.admin().holds().list()).isEmpty();
        }

        try (LocalCluster cluster = LocalCluster.at(folder.resolve("second"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            assertThatThrownBy(() -> store.admin().backups().restore(url, 1))
                    .hasMessageContaining("no restore point that early");
            new Cli(folder, cluster.addresses())
                    .run("restore", url, "--to", timeOf(before, url))
                    .ok();
            assertThat(BackupTest.everything(store)).isEqualTo(saved);
            try (Snapshot now = store.snapshot()) {
                assertThat(store.observers().pending(now))
                        .containsExactly(new Observers.Notification("index", Key.of("pending")));
            }
        }
    }

    private void assertANodeWithoutTheFolderOnlyStepsBack(Store store) {
        Copying copying = store.admin().copying();
        String node = Copying.workers(copying.layout()).getFirst();
        PartLabel label = PartFile.label(1, 1, 0, store.timestamp(), Range.ALL);
        Errand.Builder part = Errand.newBuilder().setUrl("file://" + folder.resolve("unmounted"));
        part.getSaveBuilder().setFile(PartFile.name(label, 1)).setLabel(label).setTimestamp(label.getTimestamp());

        assertThatThrownBy(() -> copying.run(node, part.setId(1).build(), _ -> {}))
                .isInstanceOf(RefusedException.class);
        assertThatThrownBy(() ->
                        copying.run(node, part.setId(2).setOthersMayTake(true).build(), _ -> {}))
                .isInstanceOf(UnfitNodeException.class);
    }

    private static long awaitPoint(Store store) {
        long now = store.timestamp();
        return await().atMost(PATIENCE)
                .until(
                        () -> store.admin().continuousBackup().status().orElseThrow(),
                        status -> status.newest() > now && status.error().isEmpty())
                .newest();
    }

    /** Timestamps are ahead of the time of day for some seconds after the oracle's failover. */
    private static String timeOf(long point, String url) throws IOException {
        Instant time = new PointArchive(Archive.at(url))
                .read().points().stream()
                        .filter(link -> link.timestamp() == point)
                        .findFirst()
                        .orElseThrow()
                        .time();
        assertThat(time).isBefore(Instant.ofEpochMilli(Timestamps.millis(point) + 250));
        return time.toString();
    }
}
