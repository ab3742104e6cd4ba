package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.node.Refill;
import io.lhstore.storage.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedDataWatchTest {
    private static final long GENERATION = 7;

    @TempDir
    Path path;

    private DataFolder folder;
    private DamagedDataWatch watch;
    private Path damaged;

    @BeforeEach
    void serveAndBeDamaged() throws IOException {
        open();
        watch.reviewNow(new Refill(GENERATION, true, false));
        close();
        damaged = DataFolder.setAside(path);
        open();
    }

    private void open() throws IOException {
        folder = DataFolder.open(path, DataFolder.MIN_MEMORY_BYTES, 0);
        watch = new DamagedDataWatch(folder, Duration.ofDays(1).toMillis());
    }

    @AfterEach
    void close() {
        watch.close();
        folder.close();
    }

    private void age() throws IOException {
        Files.setLastModifiedTime(damaged, FileTime.from(Instant.now().minus(Duration.ofHours(19))));
    }

    @Test
    void itGoesInTimeButOnlyWhileTheClusterIsSafeWithoutIt() throws IOException {
        watch.reviewNow(new Refill(GENERATION, true, false));
        age();
        watch.reviewNow(new Refill(GENERATION, false, true));
        assertThat(watch.warnings()).singleElement().asString().contains(damaged + " takes room");
        watch.reviewNow(new Refill(0, false, true));
        assertThat(damaged).isNotEmptyDirectory();
        assertThat(watch.warnings()).isEmpty();

        watch.reviewNow(new Refill(GENERATION, true, false));
        assertThat(damaged).doesNotExist();
    }

    @Test
    void itGoesAtOnceIfItsRoomIsNeeded() throws IOException {
        watch.reviewNow(new Refill(GENERATION, true, true));
        assertThat(damaged).doesNotExist();
    }

    @Test
    void aRecoveryOrANewClusterDoesNotReplaceIt() throws IOException {
        age();
        watch.reviewNow(new Refill(GENERATION + 1, true, true));
        assertThat(damaged).isNotEmptyDirectory();
        assertThat(watch.warnings()).singleElement().asString().contains(damaged + " is from before a recovery");
    }

    @Test
    void withoutALabelItBelongsToTheFirstGenerationThatItMeets() throws IOException {
        Files.delete(damaged.resolve("GENERATION"));
        age();
        watch.reviewNow(new Refill(GENERATION, false, false));
        watch.reviewNow(new Refill(GENERATION + 1, true, true));
        assertThat(damaged).isNotEmptyDirectory();

        watch.reviewNow(new Refill(GENERATION, true, false));
        assertThat(damaged).doesNotExist();
    }
}
