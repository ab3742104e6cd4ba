package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.points.Catalog;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Compression;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A continuous backup of a cluster whose observers are behind. */
@NullMarked
@Timeout(300)
class BacklogInPointsTest {
    @Test
    void aPointStoresOnlyHowTheBacklogHasChangedAndRestoresAllOfIt(@TempDir Path folder) throws IOException {
        String url = "file://" + folder.resolve("live");
        PointArchive points = new PointArchive(Archive.at(url));
        Set<Observers.Notification> pending;
        Catalog.Link lender;
        Catalog.Link last;
        try (LocalCluster cluster = start(folder.resolve("first"));
                Store store = cluster.builder().connect()) {
            store.observers().define("kept");
            store.observers().define("dropped");
            trigger(store, "kept", 0, 3000);
            trigger(store, "dropped", 0, 500);
            store.admin().continuousBackup().start(url, Duration.ofSeconds(1), null);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> points.read().points().size() >= 2);
            lender = points.read().points().get(1);

            store.observers().drop("dropped");
            trigger(store, "kept", 3000, 3010);
            pending = pending(store);
            long changed = store.timestamp();
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> points.read().newest().orElseThrow().since() > changed);
            store.admin().continuousBackup().stop();
            last = points.read().newest().orElseThrow();
        }
        assertThat(bytes(keyFiles(points, last))).isLessThan(bytes(keyFiles(points, lender)) / 10);

        try (LocalCluster cluster = start(folder.resolve("second"));
                Store store = cluster.builder().connect()) {
            store.admin().backups().restore(url, last.timestamp());
            assertThat(pending(store)).hasSize(3010).isEqualTo(pending);

            Files.write(keyFiles(points, lender).getFirst(), new byte[1]);
            assertThatThrownBy(() -> store.admin().backups().check(url)).hasMessageContaining("does not match");
        }
    }

    /** Its programs refuse a whole catalog in which one point borrows. */
    @Test
    void noPointBorrowsWhileTheClusterStaysReadableForTheLastRelease(@TempDir Path folder) throws IOException {
        String url = "file://" + folder.resolve("live");
        PointArchive points = new PointArchive(Archive.at(url));
        try (LocalCluster cluster = start(folder.resolve("cluster"));
                Store store = cluster.builder().connect()) {
            store.admin().configure(Compression.LZ4);
            store.observers().define("kept");
            trigger(store, "kept", 0, 1000);
            store.admin().continuousBackup().start(url, Duration.ofSeconds(1), null);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> points.read().points().size() >= 3);
            assertThat(points.read().links()).map(Catalog.Link::noticesFrom).containsOnly(0L);

            store.admin().configure(Compression.ZSTD);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> points.read().newest().orElseThrow().noticesFrom() != 0);
        }
    }

    private static LocalCluster start(Path folder) {
        return LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(3));
    }

    static void trigger(Store store, String observer, int from, int to) {
        store.transact(tx -> {
            IntStream.range(from, to).forEach(row -> tx.trigger(observer, Key.of("https://example.org/" + row)));
            return true;
        });
    }

    static Set<Observers.Notification> pending(Store store) {
        try (Snapshot now = store.snapshot()) {
            return store.observers().pending(now).collect(Collectors.toSet());
        }
    }

    private static List<Path> keyFiles(PointArchive points, Catalog.Link link) throws IOException {
        try (Stream<Path> files =
                Files.list(Path.of(points.folder(link.id()).url().substring("file://".length())))) {
            return files.filter(file -> file.toString().endsWith(".keys")).toList();
        }
    }

    private static long bytes(List<Path> files) {
        return files.stream().mapToLong(file -> file.toFile().length()).sum();
    }
}
