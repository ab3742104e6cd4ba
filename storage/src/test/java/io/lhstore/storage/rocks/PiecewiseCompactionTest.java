package io.lhstore.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.storage.TestFolder;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.record.Stored;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactionOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.WriteBatch;

/** RocksDB takes along each table that shares a key with a step's, and refuses the step if they don't fit. */
class PiecewiseCompactionTest {
    private static final int LAST_LEVEL = Tuning.LEVELS - 1;
    private static final long ROOM = 500_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private Database database;

    @BeforeEach
    void create(@TempDir Path path) throws Exception {
        database = new Database(path.resolve("rows"), 16 * TestFolder.MEMORY_BYTES, new Disk(path), true);
        database.rocks.setOptions(
                database.versions,
                MutableColumnFamilyOptions.builder()
                        .setDisableAutoCompactions(true)
                        .build());
    }

    @AfterEach
    void close() {
        database.close(() -> {});
    }

    private void write(int fromRow, int toRow, long stamp) throws RocksDBException {
        byte[] value = new byte[1000];
        try (WriteBatch batch = new WriteBatch()) {
            for (int row = fromRow; row < toRow; row++) {
                random.nextBytes(value);
                batch.put(Stored.stamped("%06d".formatted(row).getBytes(US_ASCII), stamp), value);
            }
            database.write(batch, 0);
        }
    }

    private void flushTo(int level, long tableBytes) throws RocksDBException {
        database.flush();
        try (CompactionOptions options = new CompactionOptions().setOutputFileSizeLimit(tableBytes)) {
            List<String> names =
                    tables(0).stream().map(SstFileMetaData::fileName).toList();
            database.rocks.compactFiles(options, database.versions, names, level, 0, null);
        }
    }

    private void writeTable(int level, int fromRow, int toRow, long stamp) throws RocksDBException {
        write(fromRow, toRow, stamp);
        flushTo(level, Integer.MAX_VALUE);
    }

    private List<SstFileMetaData> tables(int level) {
        return database.rocks
                .getColumnFamilyMetaData(database.versions)
                .levels()
                .get(level)
                .files();
    }

    @Test
    void onlyTheSmallTablesAboveALargeOneAreMergedWithinLevel0() throws RocksDBException {
        Level0Merges merges = new Level0Merges(database.rocks, database.manifestCopy);
        for (int stamp = 1; stamp <= 14; stamp++) {
            merges.review(ROOM);
            write(0, stamp == 2 ? 100 : 10, stamp);
            database.flush();
        }
        List<String> before = tables(0).stream().map(SstFileMetaData::fileName).toList();
        try (View view = new View(View.NEWEST, null)) {
            byte[] newest = database.rocks.get(view.options, "000001".getBytes(US_ASCII));

            merges.review(ROOM);

            assertThat(tables(0)).map(SstFileMetaData::fileName).hasSize(3).endsWith(before.get(12), before.get(13));
            assertThat(database.rocks.get(view.options, "000001".getBytes(US_ASCII)))
                    .isNotNull()
                    .isEqualTo(newest);
        }
    }

    private void assertThatAStepKeepsToItsRoom() throws RocksDBException {
        var before = database.rocks.getLiveFilesMetaData();

        assertThat(new PiecewiseCompaction(database.rocks, database.manifestCopy, database.versions, ROOM).step())
                .isTrue();

        List<String> left = database.rocks.getLiveFilesMetaData().stream()
                .map(SstFileMetaData::fileName)
                .toList();
        assertThat(before.stream()
                        .filter(table -> !left.contains(table.fileName()))
                        .mapToLong(SstFileMetaData::size)
                        .sum())
                .as("the bytes that the step read")
                .isBetween(1L, ROOM);
    }

    private void writeAMergeThatFits() throws RocksDBException {
        writeTable(LAST_LEVEL, 5000, 5400, 1);
        writeTable(LAST_LEVEL - 1, 5100, 5110, 2);
    }

    @Test
    void aTableMayBeginWithANewerVersionOfTheLastKeyOfOneBelow() throws Exception {
        writeTable(LAST_LEVEL, 0, 1000, 1);
        writeTable(LAST_LEVEL - 1, 999, 1010, 2);
        writeAMergeThatFits();

        assertThatAStepKeepsToItsRoom();
    }

    @Test
    void theVersionsOfAKeyMaySpanTablesOfOneLevel() throws Exception {
        writeAMergeThatFits();
        for (int stamp = 1; stamp <= 1000; stamp++) {
            write(0, 1, stamp);
        }
        flushTo(LAST_LEVEL - 1, 100_000);
        assertThat(tables(LAST_LEVEL - 1)).hasSizeGreaterThan(5);

        assertThatAStepKeepsToItsRoom();
    }

    @KnownIssue("whether a step frees them")
    void deadVersionsOfOneKeyGoThoughTheyExceedTheRoom() throws Exception {
        for (int stamp = 1; stamp <= 1000; stamp++) {
            write(0, 1, stamp);
        }
        flushTo(LAST_LEVEL, 100_000);
        writeTable(LAST_LEVEL - 1, 0, 1, 1001);
        assertThat(NativeLibrary.raiseHistoryFloor(database.rocks, database.versions, Stored.stampBytes(2000)))
                .isNull();

        assertThat(new PiecewiseCompaction(database.rocks, database.manifestCopy, database.versions, ROOM).step())
                .as("whether a step frees them")
                .isTrue();
    }
}
