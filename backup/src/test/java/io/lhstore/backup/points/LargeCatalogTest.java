package io.lhstore.backup.points;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.backup.archive.FolderArchive;
import io.lhstore.protocol.Timestamps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sixth of the most points, with a tenth of the smallest node's heap above the 8 MiB that the libraries take. */
class LargeCatalogTest {
    private static final int POINTS = 100_000;
    private static final long BEGAN = 1_800_000_000_000L;

    @Test
    void aDirectorAndItsChoresShareOneCatalog(@TempDir Path place) throws IOException {
        Process director = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx28m",
                        "-XX:+UseSerialGC",
                        "-XX:+UseCompactObjectHeaders",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LargeCatalogTest.class.getName(),
                        place.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(director.getInputStream().readAllBytes(), UTF_8))
                .endsWith("[100000, 100000, 100000, 99991]\n");
    }

    /** The taker of points and both merges each hold a catalog while the pruner makes another. */
    public static void main(String[] arguments) throws IOException {
        FolderArchive place = new FolderArchive(Path.of(arguments[0]));
        fill(new PointArchive(place));
        PointArchive points = new PointArchive(place);
        List<Catalog> held = List.of(
                points.read(),
                points.change(catalog -> catalog.begin(new Catalog.Draft(1, false))),
                points.read(),
                new Pruner(points, () -> 0, new HashMap<>()).prune((POINTS - 10) * 1000L, Long.MAX_VALUE / 2));
        System.out.println(held.stream().map(catalog -> catalog.points().size()).toList());
    }

    private static void fill(PointArchive points) throws IOException {
        Random random = new Random(0);
        List<Catalog.Link> links = new ArrayList<>(List.of(new Catalog.Link(0, 0, timestamp(0), 0, 0, 1, 1)));
        for (int point = 1; point < POINTS; point++) {
            for (int level = 0, span = 1; point % span == 0; level++, span *= MergePolicy.FAN_IN) {
                links.add(new Catalog.Link(
                        random.nextLong(),
                        timestamp(point - span),
                        timestamp(point),
                        Timestamps.millis(timestamp(point)),
                        level,
                        random.nextInt(100_000),
                        random.nextInt(100_000_000)));
            }
        }
        points.claim(7, 1000);
        points.change(empty -> new Catalog(Catalog.FORMAT, empty.version(), 7, 1000, 0, links, List.of(), List.of()));
    }

    private static long timestamp(int point) {
        return Timestamps.ofMillis(BEGAN + 1000L * point);
    }
}
