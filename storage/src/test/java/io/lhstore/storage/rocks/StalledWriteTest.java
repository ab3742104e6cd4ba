package io.lhstore.storage.rocks;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.storage.TestFolder;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.WriteBatch;

@NullMarked
@Timeout(90)
class StalledWriteTest {
    @TempDir
    Path path;

    private Disk disk;
    private Database database;

    @BeforeEach
    void create() throws IOException {
        disk = new Disk(path);
        database = new Database(path.resolve("rows"), TestFolder.MEMORY_BYTES, disk, true);
    }

    @AfterEach
    void close() {
        disk.stopWaiting();
        database.rocks.cancelAllBackgroundWork(false);
        database.close(() -> {});
    }

    private void fillAMemtable(int key) {
        try (WriteBatch batch = new WriteBatch()) {
            database.run(() -> {
                batch.put(database.notes, new byte[] {(byte) key}, new byte[database.tuning.stageBytes / 2]);
                database.write(batch, 1);
            });
        }
    }

    private void awaitPositive(String property) throws Exception {
        while (database.rocks.getAggregatedLongProperty(property) == 0) {
            Thread.sleep(1);
        }
    }

    /** Writes to the next tables fail as on a full disk. */
    private List<Path> leaveNoRoomForTables() throws IOException {
        List<Path> links = new ArrayList<>();
        for (int number = 1; number < 200; number++) {
            links.add(Files.createSymbolicLink(path.resolve("rows/%06d.sst".formatted(number)), Path.of("/dev/full")));
        }
        return links;
    }

    @Test
    void aWriteThatWaitsForAFlushGoesOnOnceThatHasRoom() throws Exception {
        database.rocks.pauseBackgroundWork();
        fillAMemtable(1);
        fillAMemtable(2);
        CompletableFuture<?> write = CompletableFuture.runAsync(() -> fillAMemtable(3), Thread.ofPlatform()::start);
        awaitPositive("rocksdb.is-write-stopped");
        List<Path> links = leaveNoRoomForTables();
        database.rocks.continueBackgroundWork();
        awaitPositive("rocksdb.background-errors");
        for (Path link : links) {
            Files.deleteIfExists(link);
        }

        write.get(40, SECONDS);

        database.run(database::flush);
        assertAllAreThere(3);
    }

    @Test
    void writesGoOnWhileTheyAreSlowed() throws Exception {
        database.rocks.setOptions(
                database.notes,
                MutableColumnFamilyOptions.builder()
                        .setLevel0FileNumCompactionTrigger(1)
                        .setLevel0SlowdownWritesTrigger(1)
                        .build());
        database.rocks.abortAllCompactions();
        for (int key = 1; key <= 3; key++) {
            fillAMemtable(key);
            database.run(database::flush);
            awaitPositive("rocksdb.actual-delayed-write-rate");
        }
        database.rocks.resumeAllCompactions();
        assertAllAreThere(3);
    }

    private void assertAllAreThere(int keys) throws Exception {
        for (int key = 1; key <= keys; key++) {
            assertThat(database.rocks.keyExists(database.notes, new byte[] {(byte) key}))
                    .isTrue();
        }
    }
}
