package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What is deleted comes back as free space, on a disk that says how much is free. */
@Timeout(60)
class ShortOfRoomTest {
    private static final long MIB = 1 << 20;
    private static final long RESERVE = 256 * MIB;

    @TempDir
    Path path;

    private volatile long free = 100 * RESERVE;
    private Disk disk;
    private RocksRows rows;
    private long time = 10;
    private int keyBytes = 16;

    @BeforeEach
    void create() throws IOException {
        disk = new Disk(path, RESERVE) {
            @Override
            public long freeBytes() {
                return free;
            }

            // PunchingTest has the other kind.
            @Override
            public boolean freesPunchedPages() {
                return false;
            }
        };
        Disk.createFolder(path.resolve("rows"));
        RocksRows.create(path, TestFolder.MEMORY_BYTES, disk);
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
    }

    @AfterEach
    void close() {
        rows.close();
    }

    private static ByteString noise(long seed, int bytes) {
        byte[] noise = new byte[bytes];
        new SplittableRandom(seed).nextBytes(noise);
        return ByteString.copyFrom(noise);
    }

    private ByteString keyOf(int row) {
        return key("row" + row, "").concat(noise(~row, keyBytes));
    }

    /** Values of no bytes stand for deletions. */
    private void write(int from, int to, int bytes) {
        for (int row = from; row < to; row++) {
            time += 10;
            rows.write(0, List.of(new Version(keyOf(row), time - 1, time, bytes == 0 ? null : noise(row, bytes))));
        }
        rows.write(0, List.of(new RowChange.SaveCheckpoint(Encoding.of(new byte[1]))));
        rows.flush();
    }

    private void check(int from, int to, int bytes) {
        for (int row = from; row < to; row++) {
            assertThat(rows.read(keyOf(row), Long.MAX_VALUE).value()).isEqualTo(noise(row, bytes));
        }
    }

    private void collect() {
        time += 1L << 40;
        rows.collect(time);
    }

    private void collectUntil(BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            collect();
            Thread.sleep(5);
        }
    }

    private long metric(String name) {
        return rows.metrics().get(name);
    }

    @Test
    void aTwentiethOfTheLargeValuesComesBackOnAFullDisk() throws Exception {
        write(0, 3000, 20_000);
        long before = metric("rows_value_file_bytes");
        free = RESERVE - MIB;
        write(0, 150, 0);

        collectUntil(() -> metric("rows_value_file_bytes") < before - 75 * 20_000);
        collectUntil(() -> !rows.isFreeingSpace());
        assertThat(metric("rows_value_moved_bytes_total")).isLessThan(before);
        check(150, 3000, 20_000);
    }

    @Test
    void noValuesAreMovedIntoRoomThatIsKeptForAJob() throws Exception {
        write(0, 3000, 20_000);
        write(0, 1500, 0);
        free = RESERVE + 100 * MIB;
        rows.leaveRoom(100 * MIB);
        for (int round = 0; round < 50; round++) {
            collect();
        }
        assertThat(metric("rows_value_moved_bytes_total")).isZero();

        rows.leaveRoom(0);
        collectUntil(() -> metric("rows_value_moved_bytes_total") > 0);
    }

    @Test
    void aTenthOfTheSmallValuesComesBackOnAFullDisk() throws Exception {
        write(0, 60_000, 500);
        collectUntil(() -> metric("rows_compaction_pending_bytes") + metric("rows_compactions_running") == 0);
        long before = metric("rows_table_file_bytes");
        write(0, 6000, 0);
        collectUntil(() -> !rows.isFreeingSpace());
        free = RESERVE - MIB;

        collectUntil(() -> metric("rows_table_file_bytes") < before - 5000 * 500);
        check(6000, 60_000, 500);
    }

    @Test
    void aRestartDoesNotForgetThatMuchWasDeleted() throws Exception {
        write(0, 60_000, 500);
        collectUntil(() -> metric("rows_compaction_pending_bytes") + metric("rows_compactions_running") == 0);
        write(0, 20_000, 0);
        rows.close();
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);

        collectUntil(() -> metric("rows_table_file_bytes") < 50_000 * 550);
        check(20_000, 60_000, 500);
    }

    @Test
    void flushesGoOnWhileNoCompactionFits() {
        free = 0;
        for (int table = 0; table < 70; table++) {
            write(0, 2, 10 + table);
        }
        check(0, 2, 79);
    }

    @Test
    void theTombstonesOfLongKeysAreWrittenOnlyAsFastAsTheyAreCompacted() throws Exception {
        keyBytes = 4000;
        write(0, 4000, 10);
        write(0, 4000, 0);
        free = 40 * MIB;
        long before = metric("rows_flush_written_bytes_total");
        collect();
        rows.flush();

        assertThat(metric("rows_flush_written_bytes_total") - before).isLessThan(free / 3);
        assertThat(rows.isFreeingSpace()).isTrue();
        collectUntil(() -> metric("rows_table_file_bytes") < MIB);
        collectUntil(() -> !rows.isFreeingSpace());
    }
}
