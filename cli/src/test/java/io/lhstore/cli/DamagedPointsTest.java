package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.points.Catalog;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.client.Store;
import io.lhstore.client.backup.ContinuousBackup;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What can cost a continuous backup its points. */
class DamagedPointsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static ContinuousBackup job;

    private Path place;
    private String url;
    private PointArchive points;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(1));
        store = cluster.builder().connect();
        job = store.admin().continuousBackup();
        BackupTest.fill(store, 1);
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @BeforeEach
    void takePoints() throws IOException {
        place = Files.createTempDirectory(folder, "live");
        url = "file://" + place;
        points = new PointArchive(Archive.at(url));
        job.start(url, Duration.ofSeconds(1), null);
        await().atMost(PATIENCE).until(() -> points.read().points().size() > 2);
    }

    @AfterEach
    void stopPoints() {
        job.stop();
    }

    @Test
    void aDamagedFullCopyIsReplacedUnasked() throws IOException {
        damageFirstCopy();

        await().atMost(PATIENCE).until(() -> fullCopies().size() > 1);

        assertThat(new Cli(folder, "").run("export", "-", "--from-backup", url).ok())
                .isNotEmpty();
    }

    @Test
    void soIsOneThatHasLostItsChecksums() throws IOException {
        Files.delete(folderOf(fullCopies().getFirst()).resolve("SHA256SUMS"));

        await().atMost(PATIENCE).until(() -> fullCopies().size() > 1);
    }

    @Test
    void soIsOneThatHasLostAnotherFile() throws IOException {
        Files.delete(folderOf(fullCopies().getFirst()).resolve("manifest.json"));

        await().atMost(PATIENCE).until(() -> fullCopies().size() > 1);
    }

    @Test
    void soIsANewestPointThatCannotBeOpened() throws IOException {
        job.start(url, Duration.ofHours(1), null);
        awaitPointAfter(Duration.ofHours(2));
        damage(folderOf(points.read().newest().orElseThrow()), "manifest.json");

        job.start(url, Duration.ofSeconds(1), null);

        await().atMost(PATIENCE).until(() -> fullCopies().size() > 1);
    }

    @Test
    void aPointThatAnEarlierTryHasBegunIsFinished() throws IOException {
        job.start(url, Duration.ofHours(1), null);
        awaitPointAfter(Duration.ofHours(2));
        Catalog.Link before = points.read().newest().orElseThrow();
        points.change(catalog -> catalog.begin(new Catalog.Draft(42, true)));

        job.start(url, Duration.ofHours(3), null);

        await().atMost(PATIENCE)
                .until(() -> points.read().points().stream().anyMatch(point -> point.since() > before.timestamp()));
        assertThat(points.read().points()).anyMatch(point -> point.id() == 42 && point.since() != 0);
    }

    private void awaitPointAfter(Duration every) {
        long now = store.timestamp();
        job.start(url, every, null);
        await().atMost(PATIENCE)
                .until(() -> points.read().newest().orElseThrow().timestamp() > now);
    }

    @Test
    void anOrderThatFailsAtItsPlaceHasNoEffect() throws IOException {
        job.stop();
        Files.createDirectories(place.resolve("points/probe/in the way"));

        assertThatThrownBy(() -> job.start(url, Duration.ofSeconds(1), Duration.ofSeconds(5)))
                .hasMessageContaining("probe");

        assertThat(job.status()).isEmpty();
    }

    @Test
    void aCheckReadsWhatOnlyOlderPointsNeed() throws IOException {
        store.admin().feeds().drop(store.admin().feeds().list().getFirst().name());
        await().atMost(PATIENCE).until(() -> fullCopies().size() > 1);
        job.stop();
        store.admin().backups().check(url);

        damageFirstCopy();

        assertThatThrownBy(() -> store.admin().backups().check(url)).hasMessageContaining("damaged");
    }

    @Test
    void anEarlierCatalogStandsInForADamagedOne() throws IOException {
        job.stop();
        int before = points.read().points().size();
        damage(place.resolve("points"), ".json.gz");

        Cli.Result export = new Cli(folder, "").run("export", "-", "--from-backup", url);
        assertThat(export.ok()).isNotEmpty();
        assertThat(export.err()).contains("is garbled");

        job.start(url, Duration.ofSeconds(1), null);
        await().atMost(PATIENCE).until(() -> points.read().points().size() > before);
        store.admin().backups().check(url);
    }

    @Test
    void aLateOrderUndoesNoLaterOne() throws IOException {
        Errand late = job.order(url, null, Duration.ofSeconds(3));
        job.start(url, null, Duration.ofDays(3));

        assertThat(catchThrowable(() -> store.admin().copying().run(cluster.address(1), late, _ -> {})))
                .hasMessageContaining("later order");

        assertThat(job.status().orElseThrow().keepMillis())
                .isEqualTo(Duration.ofDays(3).toMillis())
                .isEqualTo(points.read().keepMillis());
    }

    private List<Catalog.Link> fullCopies() throws IOException {
        return points.read().points().stream().filter(link -> link.since() == 0).toList();
    }

    private void damageFirstCopy() throws IOException {
        damage(folderOf(fullCopies().getFirst()), ".keys");
    }

    private Path folderOf(Catalog.Link link) {
        return place.resolve("links", HexFormat.of().toHexDigits(link.id()));
    }

    private static void damage(Path in, String ending) throws IOException {
        try (Stream<Path> files = Files.list(in)) {
            Path last = files.filter(file -> file.toString().endsWith(ending))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(last);
            bytes[bytes.length / 2] ^= 4;
            Files.write(last, bytes);
        }
    }
}
