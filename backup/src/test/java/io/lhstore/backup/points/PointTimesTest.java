package io.lhstore.backup.points;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.backup.archive.FolderArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PointTimesTest {
    @Test
    void aTimeThatCameTwiceIsRefused(@TempDir Path folder) throws IOException {
        long[] seconds = {10, 20, 30, 40, 25, 50};
        List<Catalog.Link> links = IntStream.range(0, seconds.length)
                .mapToObj(i -> new Catalog.Link(i, i, i + 1, 1000 * seconds[i], 0, 1, 1))
                .toList();
        FolderArchive place = new FolderArchive(folder);
        PointArchive points = new PointArchive(place);
        points.claim(7, 1000);
        points.change(empty -> new Catalog(Catalog.FORMAT, empty.version(), 7, 1000, 0, links, List.of(), List.of()));

        assertThat(Reading.timestampAt(place, Instant.ofEpochSecond(22))).isEqualTo(2);
        assertThat(Reading.timestampAt(place, Instant.ofEpochSecond(55))).isEqualTo(6);
        assertThatThrownBy(() -> Reading.timestampAt(place, Instant.ofEpochSecond(35)))
                .hasMessageContaining("clock was wrong");
        assertThatThrownBy(() -> Reading.timestampAt(place, Instant.ofEpochSecond(45)))
                .hasMessageContaining("clock was wrong");
    }
}
