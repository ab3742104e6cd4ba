package io.lhstore.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.storage.TestFolder;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.record.Stored;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

class TableAgesTest {
    private static final int ZEROS = 100_000;

    private Database database;
    private long stamp;

    @BeforeEach
    void create(@TempDir Path path) throws Exception {
        Disk roomy = new Disk(path) {
            @Override
            public long freeBytes() {
                return 1L << 40;
            }
        };
        database = new Database(path.resolve("rows"), TestFolder.MEMORY_BYTES, roomy, true);
    }

    @AfterEach
    void close() {
        database.close(() -> {});
    }

    private void writeTables(int count, int bytes) throws RocksDBException {
        byte[] value = new byte[bytes];
        new SplittableRandom(1).nextBytes(value);
        for (int table = 0; table < count; table++) {
            stamp++;
            try (WriteBatch batch = new WriteBatch()) {
                batch.put(Stored.stamped(new byte[10], stamp), value);
                database.write(batch, 0);
            }
            database.ages.drained(stamp);
            database.flush();
        }
    }

    private boolean isMergeDue() throws RocksDBException {
        try (WriteBatch nothing = new WriteBatch()) {
            // Each write first reviews the options.
            database.write(nothing, 0);
        }
        return database.rocks.getLongProperty("rocksdb.compaction-pending") > 0
                || database.rocks.getLongProperty("rocksdb.num-running-compactions") > 0
                || !database.rocks.getProperty("rocksdb.num-files-at-level0").equals("12");
    }

    @Test
    void aMergeWaitsUntilMostOfLevel0IsBelowTheFloor() throws RocksDBException {
        writeTables(12, database.tuning.stageBytes / 5 * 3);
        assertThat(isMergeDue()).isFalse();
        database.ages.observeFloor(9);
        assertThat(isMergeDue()).isFalse();
        database.ages.observeFloor(11);
        assertThat(isMergeDue()).isTrue();
    }

    @Test
    void tablesGoUnpackedOnlyUnderHeavyWritesAndNotBeyondLevel0() throws RocksDBException {
        int bytes = database.tuning.stageBytes / 5 * 3;
        assertThat(tableBytesOfZeros()).isLessThan(ZEROS / 10);
        writeTables(4, bytes);
        assertThat(tableBytesOfZeros()).isGreaterThan(ZEROS);

        database.rocks.compactRange();
        assertThat(database.rocks.getLongProperty("rocksdb.live-sst-files-size"))
                .isLessThan(4L * bytes + ZEROS / 5);
        assertThat(tableBytesOfZeros()).isLessThan(ZEROS / 10);
    }

    private long tableBytesOfZeros() throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            batch.put(Stored.stamped(new byte[11], ++stamp), new byte[ZEROS]);
            database.write(batch, 0);
        }
        database.flush();
        return database.rocks
                .getColumnFamilyMetaData()
                .levels()
                .getFirst()
                .files()
                .getFirst()
                .size();
    }

    @Test
    void smallTablesAreMergedHoweverYoung() throws RocksDBException {
        writeTables(12, 100);
        assertThat(isMergeDue()).isTrue();
    }
}
