package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Small rows, which only compactions can remove, on a disk that says that it is small. */
@Timeout(90)
class TightDiskTest {
    private static final int VALUE_BYTES = 500;
    private static final int BATCH = 1000;
    private static final long MIB = 1 << 20;

    @TempDir
    Path path;

    private RocksRows rows;
    private Disk disk;
    private volatile long capacity;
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
                return Math.max(0, capacity - used());
            }
        };
        Disk.createFolder(path.resolve("rows"));
        RocksRows.create(path, memoryBytes, disk);
        rows = RocksRows.open(path, memoryBytes, disk);
    }

    @AfterEach
    void close() {
        rows.close();
    }

    /** A table that is renamed for deletion during the count still takes its room. */
    private long used() {
        try {
            long bytes = 0;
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

    /** Nothing can hold back a compaction that began while there was room. */
    private long usedOnceQuiet() throws InterruptedException {
        for (long last = -1; ; Thread.sleep(1000)) {
            long now = used();
            if (now == last) {
                return now;
            }
            last = now;
        }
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

    /** As 2 GB on 5,300 MiB, with much memory, at an eightieth of the size and at a pace that compactions can follow. */
    @Test
    void overwritesLeaveTheReserveAlone() throws Exception {
        open(130 * MIB, 63 * MIB);
        int count = 50_000;
        for (int round = 0; round < 2; round++) {
            for (int from = 0; from < count; from += 10 * BATCH) {
                write(from, from + 10 * BATCH, round);
                while (rows.metrics().get("rows_compaction_pending_bytes") > 0) {
                    leastFree = Math.min(leastFree, disk.freeBytes());
                    Thread.sleep(10);
                }
            }
        }
        check(0, count, 1);
        assertThat(leastFree).isGreaterThan(capacity / 16);
    }

    @Test
    void deletionsMakeRoomAfterAnotherProgramHasTakenIt() throws Exception {
        open(48 * MIB, 100_000 * MIB);
        int count = 110_000;
        write(0, count, 0);
        rows.flush();
        while (rows.metrics().get("rows_level0_tables") > 1) {
            if (rows.metrics().get("rows_compaction_pending_bytes") == 0) {
                write(0, 1, 0);
                rows.flush();
            }
            Thread.sleep(20);
        }
        // Too few tables to be merged, and more bytes than there will be room to merge.
        for (int table = 0; table < 6; table++) {
            write(1 + table * 6 * BATCH, 1 + (table + 1) * 6 * BATCH, 1);
            rows.flush();
        }
        long before = usedOnceQuiet();
        capacity = before + 22 * MIB;

        for (int from = count / 8; from < count; from += count / 8) {
            write(from, from + count / 8, -1);
            collectUntil(() -> rows.metrics().get("rows_compaction_pending_bytes") == 0);
        }
        collectUntil(() -> used() < before / 3);

        assertThat(leastFree).isPositive();
        assertThat(rows.metrics().get("rows_compaction_pieces_total")).isPositive();
        check(1, count / 8, 1);
        check(count / 8, count, -1);
    }

    @Test
    void theBytesThatCompactionsWroteNeverFall() throws Exception {
        open(48 * MIB, 100_000 * MIB);
        long last = 0;
        for (int flush = 0; flush < 40; flush++) {
            write(0, 1 + flush % 7, flush);
            rows.flush();
            long written = rows.metrics().get("rows_compaction_written_bytes_total");
            assertThat(written).isGreaterThanOrEqualTo(last);
            last = written;
        }
        assertThat(last).isPositive();
    }
}
