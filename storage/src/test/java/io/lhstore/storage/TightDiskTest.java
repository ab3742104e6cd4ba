package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.rocks.Database;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.AbstractEventListener;

/** Small rows, which only compactions can remove, on a disk that says that it is small. */
@Timeout(90)
class TightDiskTest {
    private static final int VALUE_BYTES = 500;
    private static final int BATCH = 1000;
    private static final long MIB = 1 << 20;

    @TempDir
    Path path;

    private RocksRows rows;
    private Database database;
    private AbstractEventListener listener;
    private volatile Runnable beforeACompactionWrites = () -> {};
    private Disk disk;
    private volatile long capacity;
    private volatile long mostFree = Long.MAX_VALUE;
    private long time = 10;
    private long leastFree = Long.MAX_VALUE;

    private void open(long memoryBytes, long diskBytes) throws IOException {
        capacity = diskBytes;
        disk = new Disk(path) {
            @Override
            public long totalBytes() {
                return diskBytes;
            }

            @Override
            public long freeBytes() {
                return Math.clamp(capacity - used(), 0, mostFree);
            }
        };
        Disk.createFolder(path.resolve("rows"));
        RocksRows.create(path, memoryBytes, disk);
        listener = new BeforeACompactionWrites(() -> beforeACompactionWrites.run());
        database = new Database(path.resolve("rows"), memoryBytes, disk, false, listener);
        rows = RocksRows.open(database, path, disk);
    }

    @AfterEach
    void close() {
        beforeACompactionWrites = () -> {};
        rows.close();
        listener.close();
    }

    /** A table that is renamed for deletion during the count still takes its room. */
    private long used() {
        try {
            long bytes = spareBytes();
            for (Path file : Disk.list(path.resolve("rows"))) {
                bytes += Files.size(file);
            }
            return bytes;
        } catch (NoSuchFileException e) {
            return used();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long spareBytes() {
        return path.resolve("spare").toFile().length();
    }

    /** Waits until the node has taken its spare room, and returns the bytes in use without that. */
    private long usedOnceSettled() throws InterruptedException {
        settle();
        while (spareBytes() < tables().max().orElseThrow() / 3 * 4 + database.tuning.stageBytes) {
            Thread.sleep(1);
        }
        return used() - spareBytes();
    }

    private long metric(String name) {
        return rows.metrics().get(name);
    }

    /** Waits until no compaction is due or running, and their old tables are deleted. */
    private void settle() throws InterruptedException {
        rows.flush();
        while (metric("rows_compaction_pending_bytes") > 0
                || metric("rows_compactions_running") > 0
                || tableBytes() > metric("rows_table_file_bytes")) {
            leastFree = Math.min(leastFree, disk.freeBytes());
            Thread.sleep(1);
        }
    }

    private long tableBytes() {
        return tables().sum();
    }

    private LongStream tables() {
        File[] tables = path.resolve("rows").toFile().listFiles((_, name) -> name.contains(".sst"));
        return Arrays.stream(tables).mapToLong(File::length);
    }

    private static ByteString value(int row, int round) {
        byte[] noise = new byte[VALUE_BYTES];
        new SplittableRandom((long) round << 32 | row).nextBytes(noise);
        return ByteString.copyFrom(noise);
    }

    /** Writes the rows, or with a negative round deletes them. */
    private void write(int from, int to, int round) {
        for (int first = from; first < to; first += BATCH) {
            time += 10 * BATCH;
            rows.write(
                    0,
                    IntStream.range(first, Math.min(to, first + BATCH))
                            .<RowChange>mapToObj(row -> new Version(
                                    key("row" + row, ""), time - 1, time, round < 0 ? null : value(row, round)))
                            .toList());
            rows.collect(time - 100 * BATCH);
            leastFree = Math.min(leastFree, disk.freeBytes());
        }
    }

    private void check(int from, int to, int round) {
        for (int row = from; row < to; row++) {
            Version found = rows.read(key("row" + row, ""), Long.MAX_VALUE);
            assertThat(found == null ? null : found.value()).isEqualTo(round < 0 ? null : value(row, round));
        }
    }

    private void collectUntil(BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            time += 1L << 40;
            write(0, 1, 0);
            Thread.sleep(100);
        }
    }

    @Test
    void overwritesLeaveTheReserveAlone() throws Exception {
        overwriteAhead(BATCH);
        assertThat(leastFree).isGreaterThan(capacity / 16);
    }

    /** A compaction that is behind may borrow from the reserve, since it frees space. */
    @Test
    void burstsOfOverwritesDoNotFillTheDisk() throws Exception {
        overwriteAhead(10 * BATCH);
        assertThat(leastFree).isPositive();
    }

    /** As 2 GB on 5,300 MiB, with much memory, at an eightieth of the size. Writes get so many rows ahead of compactions. */
    private void overwriteAhead(int rowsAhead) throws Exception {
        open(130 * MIB, 63 * MIB);
        int count = 50_000;
        for (int round = 0; round < 2; round++) {
            for (int from = 0; from < count; from += rowsAhead) {
                write(from, from + rowsAhead, round);
                settle();
            }
        }
        check(0, count, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionsMakeRoomAfterAnotherProgramHasTakenIt(boolean duringACompaction) throws Exception {
        int count = 110_000;
        long before = fillAndTakeTheRoom(count, duringACompaction);
        // What an abandoned compaction wrote must go.
        while (disk.freeBytes() < 8 * MIB) {
            Thread.sleep(1);
        }
        leastFree = Long.MAX_VALUE;

        for (int from = count / 8; from < count; from += count / 8) {
            write(from, from + count / 8, -1);
            collectUntil(() -> metric("rows_compaction_pending_bytes") == 0);
        }
        long third = before / 3;
        collectUntil(() -> used() < third);

        assertThat(leastFree).isPositive();
        assertThat(metric("rows_compaction_pieces_total")).isPositive();
        check(1, count / 8, 1);
        check(count / 8, count, -1);
    }

    @Test
    void deletionsMakeRoomWhereTheLargestTableDoesNotFit() throws Exception {
        int count = 110_000;
        open(48 * MIB, 100_000 * MIB);
        write(0, count, 0);
        long before = usedOnceSettled();
        capacity = used() + tables().max().orElseThrow() * 3 / 4;

        write(1, count, -1);
        collectUntil(() -> used() < before / 3);

        assertThat(leastFree).isPositive();
        check(1, count, -1);
    }

    /** As when the deletions have taken much of the spare room. */
    @Test
    void andWhereOnlyATableAndAQuarterAreEverFreeBeyondAFlush() throws Exception {
        int count = 110_000;
        open(48 * MIB, 100_000 * MIB);
        write(0, count, 0);
        long before = usedOnceSettled();
        mostFree = tables().max().orElseThrow() / 4 * 5 + database.tuning.stageBytes;

        write(1, count, -1);
        collectUntil(() -> used() - spareBytes() < before / 3);

        check(1, count, -1);
    }

    @Test
    @Timeout(30)
    void theSpareRoomGoesBeforeTheNodesOwnFlushesFillTheDisk() throws Exception {
        open(48 * MIB, 100_000 * MIB);
        write(0, 110_000, 0);
        usedOnceSettled();
        for (; metric("rows_level0_tables") > 1; settle()) {
            write(0, 1, 0);
        }
        capacity = used() + database.tuning.stageBytes / 2;

        write(1, 2, -1);
        rows.flush();

        while (spareBytes() > 0) {
            Thread.sleep(1);
        }
        assertThat(metric("rows_compaction_pieces_total")).isZero();
    }

    /** Returns the bytes in use. */
    private long fillAndTakeTheRoom(int count, boolean duringACompaction) throws Exception {
        open(48 * MIB, 100_000 * MIB);
        write(0, count, 0);
        for (settle(); metric("rows_level0_tables") > 1; settle()) {
            write(0, 1, 0);
        }
        overwriteInSixTables();
        long before = usedOnceSettled();
        capacity = used() + 22 * MIB;
        if (duringACompaction) {
            takeTheRoomDuringACompaction();
        }
        return before;
    }

    /** Too few to be merged, and more bytes than there will be room to merge. */
    private void overwriteInSixTables() throws InterruptedException {
        for (int table = 0; table < 6; table++) {
            write(1 + table * 6 * BATCH, 1 + (table + 1) * 6 * BATCH, 1);
            settle();
        }
    }

    /** The compaction is held at its first table until the node abandons it, so it can't end before the node has looked. */
    private void takeTheRoomDuringACompaction() throws InterruptedException {
        long tight = capacity;
        capacity = 100_000 * MIB;
        beforeACompactionWrites = new Runnable() {
            @Override
            public void run() {
                capacity = tight;
                while (beforeACompactionWrites == this && !isAbandoning()) {
                    LockSupport.parkNanos(1_000_000);
                }
                beforeACompactionWrites = () -> {};
            }
        };
        while (metric("rows_level0_tables") < 8 && capacity != tight) {
            write(0, 1, 0);
            rows.flush();
        }
        while (metric("rows_compactions_abandoned_total") == 0) {
            Thread.sleep(1);
        }
    }

    private boolean isAbandoning() {
        return database.call(() -> database.rocks.getLongProperty("rocksdb.compaction-abort-count")) > 0;
    }

    @Test
    void theBytesThatCompactionsWroteNeverFall() throws Exception {
        open(48 * MIB, 100_000 * MIB);
        long last = 0;
        for (int flush = 0; flush < 40; flush++) {
            write(0, 1 + flush % 7, flush);
            rows.flush();
            long written = metric("rows_compaction_written_bytes_total");
            assertThat(written).isGreaterThanOrEqualTo(last);
            last = written;
        }
        settle();
        assertThat(metric("rows_compaction_written_bytes_total")).isPositive();
    }
}
