package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.drain;
import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.os.SparseFile;
import io.lhstore.storage.values.ValueFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dead values are freed where they lie, on a disk that says that it has little room. */
@NullMarked
@Timeout(value = 120, threadMode = SEPARATE_THREAD)
class PunchingTest {
    private static final long MIB = 1 << 20;
    private static final long RESERVE = 256 * MIB;
    private static final int ROWS = 1000;
    private static final int PAGE_BYTES = 33_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Version> newest = new HashMap<>();
    private volatile long free = RESERVE + MIB;
    private volatile boolean failsToSyncNames;
    private long time = 1 << 20;
    private Path path;
    private Disk disk;
    private RocksRows rows;

    @BeforeEach
    void create(@TempDir Path folder) throws IOException {
        path = folder;
        disk = new Disk(path, RESERVE) {
            @Override
            public long freeBytes() {
                return free;
            }

            @Override
            public boolean freesPunchedPages() {
                return true;
            }

            @Override
            public void syncNames(Path names) throws IOException {
                if (failsToSyncNames && Disk.exists(names.resolve("blanks"))) {
                    throw new IOException("Input/output error");
                }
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

    @Test
    void steadyOverwritesTakeLittleSpaceAndKeepWhatSnapshotsRead() throws IOException {
        IntUnaryOperator sizes = _ -> 5000 + random.nextInt(2 * PAGE_BYTES - 10_000);
        write(IntStream.range(0, ROWS), sizes);
        double ratios = 0;
        int rounds = 60;
        for (int round = 0; round < rounds; round++) {
            long snapshot = time + 1;
            Map<Integer, Version> before = Map.copyOf(newest);
            int[] written = random.ints(ROWS / 50, 0, ROWS).toArray();
            write(IntStream.of(written), sizes);
            rows.collect(snapshot);
            rows.collect(snapshot);
            // Its steps rest in files that are being punched.
            rows.erase(1_000_000_000L + 1000L * round, 60_000);
            for (int row : written) {
                assertThat(rows.read(keyOf(row), snapshot)).isEqualTo(before.get(row));
            }
            ratios += (double) takenBytes() / metric("rows_live_bytes");
        }
        long moved = metric("rows_value_moved_bytes_total");
        assertThat(ratios / rounds).isBetween(1.0, 1.2);
        assertThat(moved).isLessThan((metric("rows_value_written_bytes_total") - moved) / 3);
        checkAfterRestart();
    }

    @Test
    void aFullDiskGetsItsSpaceBackOnceTheFloorPassesWithNoWriteAndNoMove() throws IOException {
        write(IntStream.range(0, ROWS), _ -> PAGE_BYTES);
        long held = time + 1;
        write(IntStream.range(0, ROWS).filter(row -> row % 2 == 0), _ -> PAGE_BYTES);
        free = 4 * MIB;
        for (int call = 0; call < 10; call++) {
            rows.collect(held);
        }
        assertThat(takenBytes()).isGreaterThan(3L * ROWS * PAGE_BYTES / 2);
        assertThat(rows.isFreeingSpace()).isTrue();

        collectUntil(() -> !rows.isFreeingSpace());
        assertThat(takenBytes()).isLessThan(11L * ROWS * PAGE_BYTES / 10);
        assertThat(metric("rows_value_moved_bytes_total")).isZero();
        checkAfterRestart();
    }

    @Test
    void aTwentiethOfTheLongValuesComesBackWithNoMove() throws IOException {
        deleteATwentieth(PAGE_BYTES, ROWS);
        assertThat(metric("rows_value_moved_bytes_total")).isZero();
    }

    @Test
    void aTwentiethOfTheShortValuesComesBackThoughPunchingFreesNone() throws IOException {
        deleteATwentieth(2000, 15 * ROWS);
    }

    private void deleteATwentieth(int bytes, int count) throws IOException {
        write(IntStream.range(0, count), _ -> bytes);
        // It now knows nothing of the values' sizes.
        checkAfterRestart();
        long before = takenBytes();
        free = RESERVE - MIB;
        write(IntStream.range(0, count).filter(row -> row % 20 == 0), _ -> 0);
        collectUntil(() -> !rows.isFreeingSpace());
        assertThat(takenBytes()).isLessThan(before - (long) count * bytes / 40);
        checkAfterRestart();
    }

    /** While writes are refused, nothing else would ever make room. */
    @ParameterizedTest
    @ValueSource(ints = {2000, 5000})
    void aFullDiskGetsBackWhatPunchingCannotFree(int bytes) throws IOException {
        int count = 40_000_000 / bytes;
        write(IntStream.range(0, count), _ -> bytes);
        long live = takenBytes();
        write(IntStream.range(0, count).filter(row -> row % 11 == 0 || row % 11 == 4), _ -> bytes);
        checkAfterRestart();
        free = RESERVE - MIB;
        collectUntil(() -> !rows.isFreeingSpace());
        assertThat(takenBytes()).isLessThan(live * 9 / 8 + MIB);
        checkAfterRestart();
    }

    @Test
    void passesEndWhileThereIsNoRoomToMoveAndTheMovesComeWithIt() throws IOException {
        int count = 10 * ROWS;
        write(IntStream.range(0, count), _ -> 2000);
        checkAfterRestart();
        long before = takenBytes();
        free = 3 * MIB;
        write(IntStream.range(0, count).filter(row -> row % 4 == 0), _ -> 0);
        collect(30);
        long read = bytesReadByThisThread();
        collect(30);
        assertThat(bytesReadByThisThread() - read).isLessThan(MIB);

        free = RESERVE - MIB;
        collectUntil(() -> !rows.isFreeingSpace());
        assertThat(takenBytes()).isLessThan(before * 4 / 5);
        checkAfterRestart();
    }

    @Test
    void anExportKeepsTheValuesOfARangeThatWasCleared() throws IOException {
        write(IntStream.range(0, ROWS), _ -> PAGE_BYTES);
        Range cleared = Range.of(0, 2);
        List<Version> sent = newest.values().stream()
                .filter(version -> cleared.contains(Keys.position(version.key())))
                .toList();
        rows.collect(time + 1);
        try (Rows.Export export = rows.export(cleared)) {
            rows.write(0, List.of(new RowChange.Clear(cleared)));
            newest.values().removeIf(version -> cleared.contains(Keys.position(version.key())));
            for (int call = 0; call < 10; call++) {
                rows.collect(time + 1);
            }
            assertThat(drain(export)).containsExactlyInAnyOrderElementsOf(sent);
        }
        collectUntil(() -> !rows.isFreeingSpace());
        assertThat(takenBytes()).isLessThan(23L * newest.size() * PAGE_BYTES / 20);
        checkAfterRestart();
    }

    @Test
    void aStartFinishesAPunchThatWasHalfDone() throws IOException {
        write(IntStream.range(0, ROWS), _ -> PAGE_BYTES);
        write(IntStream.range(0, ROWS / 3), _ -> PAGE_BYTES);
        failsToSyncNames = true;
        assertThatThrownBy(() -> collectUntil(() -> false)).hasMessageContaining("Input/output error");
        failsToSyncNames = false;
        Path first = path.resolve("values/1.values");
        FaultyDisk.overwrite(first, 0, new byte[100]);

        rows.close();
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
        assertThat(SparseFile.punchedBytes(first)).isGreaterThan(PAGE_BYTES);
        checkAfterRestart();
    }

    private static ByteString keyOf(int row) {
        return key("row" + row, "");
    }

    /** Values of no bytes stand for deletions. */
    private void write(IntStream someRows, IntUnaryOperator sizes) {
        someRows.forEach(row -> {
            byte[] noise = new byte[sizes.applyAsInt(row)];
            random.nextBytes(noise);
            time += 100;
            Version version =
                    new Version(keyOf(row), time - 1, time, noise.length == 0 ? null : ByteString.copyFrom(noise));
            rows.write(0, List.of(version));
            newest.compute(row, (_, _) -> noise.length == 0 ? null : version);
        });
    }

    private static long bytesReadByThisThread() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
        return Long.parseLong(line.replace("rchar: ", ""));
    }

    private void collect(int calls) {
        for (int call = 0; call < calls; call++) {
            time += 1L << 40;
            rows.collect(time);
        }
    }

    private void collectUntil(BooleanSupplier done) {
        for (int calls = 0; calls < 3 || !done.getAsBoolean(); calls++) {
            collect(1);
            LockSupport.parkNanos(1_000_000);
        }
    }

    /** Every record of every file must be sound too. */
    private void checkAfterRestart() throws IOException {
        rows.write(0, List.of(new RowChange.SaveCheckpoint(Encoding.of(new byte[1]))));
        rows.flush();
        rows.close();
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
        newest.forEach((row, version) ->
                assertThat(rows.read(keyOf(row), Long.MAX_VALUE)).isEqualTo(version));
        for (Path file : Disk.list(path.resolve("values"))) {
            ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
            long id = Long.parseLong(file.getFileName().toString().replace(".values", ""));
            for (int at = 0, length; at < bytes.limit(); at += length) {
                length = (int) ValueFile.lengthAt(bytes, at);
                assertThat(ValueFile.decode((id << 32) | at, bytes.slice(at, length)))
                        .isNotNull();
            }
        }
    }

    /** As the file system counts. */
    private long takenBytes() throws IOException {
        List<Path> files = Disk.list(path.resolve("values"));
        return Disk.bytesIn(path.resolve("values"))
                - files.stream().mapToLong(SparseFile::punchedBytes).sum();
    }

    private long metric(String name) {
        return rows.metrics().get(name);
    }
}
