package io.lhstore.cli;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.client.Key;
import io.lhstore.client.Observers.Notification;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/**
 * Writes a continuous backup whose newest point has {@link SavedChain}'s keys. It borrows some notifications of one
 * earlier point and all of another, and spells out a few.
 */
@NullMarked
final class SavedLoans {
    private static final int BACKLOG = 3810;

    private SavedLoans() {}

    /** Takes the archive to write. Run it in an empty folder. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path place = Path.of("backup").toAbsolutePath();
        PointArchive points = new PointArchive(Archive.at("file://" + place));
        try (LocalCluster cluster = LocalCluster.at(Path.of("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(2));
                Store store = cluster.builder().connect()) {
            for (int link = 0; link < SavedChain.LINKS.size(); link++) {
                SavedChain.write(store, link);
            }
            store.observers().define("dropped");
            BacklogInPointsTest.trigger(store, "dropped", 0, 300);
            BacklogInPointsTest.trigger(store, "links", 0, 3000);
            store.admin().continuousBackup().start("file://" + place, Duration.ofSeconds(1), null);
            SavedPoints.await(points, catalog -> catalog.points().size() >= 2);
            BacklogInPointsTest.trigger(store, "links", 3000, 3800);
            awaitPoint(store, points);
            store.observers().drop("dropped");
            BacklogInPointsTest.trigger(store, "links", 3800, BACKLOG);
            awaitPoint(store, points);
            store.admin().continuousBackup().stop();
        }
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", true))) {
            SavedStore.copyTree(place, zip.getPath("backup"));
        }
    }

    /** Of the newest point. */
    static Set<Notification> pending() {
        return Stream.concat(
                        Stream.of(new Notification("score", Key.of("a"))),
                        IntStream.range(0, BACKLOG)
                                .mapToObj(row -> new Notification("links", Key.of("https://example.org/" + row))))
                .collect(Collectors.toSet());
    }

    private static void awaitPoint(Store store, PointArchive points) throws IOException, InterruptedException {
        long now = store.timestamp();
        SavedPoints.await(points, catalog -> catalog.newest().orElseThrow().timestamp() > now);
    }
}
