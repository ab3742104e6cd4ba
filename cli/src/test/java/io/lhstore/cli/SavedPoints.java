package io.lhstore.cli;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.points.Catalog;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;

/** Writes a continuous backup whose newest point has {@link SavedChain}'s keys, and needs a merged link. */
final class SavedPoints {
    private SavedPoints() {}

    /** Takes the archive to write. Run it in an empty folder. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path place = Path.of("backup").toAbsolutePath();
        PointArchive points = new PointArchive(Archive.at("file://" + place));
        try (LocalCluster cluster = LocalCluster.at(Path.of("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(2));
                Store store = cluster.builder().connect()) {
            SavedChain.write(store, 0);
            store.admin().continuousBackup().start("file://" + place, Duration.ofSeconds(1), Duration.ofSeconds(1));
            await(points, catalog -> catalog.newest().isPresent());
            SavedChain.write(store, 1);
            await(points, catalog -> catalog.links().stream().anyMatch(link -> link.level() > 0));
            SavedChain.write(store, 2);
            long written = store.timestamp();
            await(points, catalog -> catalog.newest().orElseThrow().timestamp() > written);
            store.admin().continuousBackup().stop();
        }
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", true))) {
            SavedStore.copyTree(place, zip.getPath("backup"));
        }
    }

    static void await(PointArchive points, Predicate<Catalog> reached) throws IOException, InterruptedException {
        while (!reached.test(points.read())) {
            Thread.sleep(100);
        }
    }
}
