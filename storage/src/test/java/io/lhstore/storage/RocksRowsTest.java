package io.lhstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Clear;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.SaveCheckpoint;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.RowsContract;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.Stored;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class RocksRowsTest extends RowsContract {
    private final TestFolder folder = new TestFolder();

    @TempDir
    Path path;

    private DataFolder open;

    @Override
    protected Rows restart() {
        open = folder.reopen(path);
        return open.rows();
    }

    @AfterEach
    void close() {
        folder.close();
    }

    private void writeAll(int count, IntFunction<RowChange> change) {
        for (int from = 0; from < count; from += 1000) {
            write(IntStream.range(from, Math.min(count, from + 1000))
                    .mapToObj(change)
                    .toList());
        }
    }

    @Test
    void theIndexesOfLongKeysDoNotFillTheMemory() {
        int perRound = 1000;
        IntFunction<ByteString> longKey = i -> key(i + "~".repeat(8000), "");
        for (int round = 0; round < 30; round++) {
            int first = round * perRound;
            writeAll(perRound, i -> version(longKey.apply(first + i), 10, "v"));
            rows.flush();
            if (round == 15) {
                rows = restart();
            }
        }
        assertThat(scan(ByteString.EMPTY, Range.of(0, 0), 20, 1000)).hasSize(30 * perRound);
        assertThat(metric("rows_cache_bytes") + metric("rows_index_bytes")).isLessThan(30L * perRound * 8000 / 4);
    }

    /** The notifications are more than a page may pass. They lie before the longer rows, and after the shorter. */
    @Test
    void aScanPassesTheNotificationsOfARowInOneStep() {
        List<ByteString> users = Stream.of("a", "b", "the third row", "the fourth row")
                .map(row -> key(row, ""))
                .sorted(Keys.ORDER)
                .toList();
        write(users.stream().map(key -> version(key, 10, "v")).toList());
        writeAll(12_000, i -> version(Notices.notice("o" + i, users.get(i % 3)), 10, ""));
        writeAll(2, i -> version(Notices.notice("o" + i, users.get(3)), 10, ""));
        for (int flushes = 0; flushes < 2; flushes++, rows.flush()) {
            for (long since : new long[] {5, 0}) {
                Rows.Page page = rows.changes(new Rows.Query(
                        since,
                        0,
                        20,
                        Keys.startOf(0),
                        ByteString.EMPTY,
                        Range.ALL.last(),
                        100,
                        1 << 20,
                        false,
                        _ -> true,
                        ByteString.EMPTY,
                        false,
                        true));
                assertThat(page.versions()).map(Version::key).isEqualTo(users);
                assertThat(page.resume()).isNull();
            }
        }
    }

    /** Each table has a part of some rows, and a filter of several blocks. */
    @Test
    void theFiltersOfTablesHideNothingFromListingsChangesOrReads() {
        int count = 12_000;
        List<Version> all = new ArrayList<>();
        for (int step = 1; step <= 4; step++) {
            List<Version> some = new ArrayList<>();
            for (int row = 0; row < count; row += step) {
                some.add(version(key("row" + row, "c" + step), 10L * step, "v" + row));
            }
            write(some);
            rows.flush();
            all.addAll(some);
        }
        rows = restart();
        rows.flush();
        for (int row = 0; row < count; row++) {
            int number = row;
            assertThat(scan(key("row" + row, ""), Range.ALL, 50, 10)).hasSize((int) IntStream.rangeClosed(1, 4)
                    .filter(step -> number % step == 0)
                    .count());
        }
        assertThat(changes(rows, Range.ALL, 40, 50, 100)).hasSize(count / 4);
        all.forEach(version -> assertThat(rows.read(version.key(), 50)).isEqualTo(version));
        assertThat(metric("rows_indexed_lookups_total")).isEqualTo(all.size());
        assertThat(metric("rows_rocksdb_lookups_total")).isZero();
    }

    private long metric(String name) {
        return open.metrics().get(name);
    }

    private void collectUntil(long safePoint, BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            rows.collect(safePoint);
            Thread.sleep(10);
        }
    }

    @Test
    void findsEachOfAHundredThousandVersionsAndMarkers() {
        int count = 100_000;
        writeAll(2 * count, i -> i % 2 == 0 ? version(KEY, 10 + 5L * i, "v" + i) : new RollbackMarker(KEY, 5L * i));
        for (int i = 0; i < 2 * count; i += 194) {
            assertThat(rows.read(KEY, 11 + 5L * i)).isEqualTo(version(KEY, 10 + 5L * i, "v" + i));
            assertThat(rows.outcome(KEY, 9 + 5L * i)).isEqualTo(10 + 5L * i);
            assertThat(rows.outcome(KEY, 5L * (i + 1))).isEqualTo(Rows.ROLLED_BACK);
        }
        assertThat(drain(rows.export(Range.ALL))).hasSize(2 * count);
    }

    @Test
    void listsARowWithAMillionColumns() {
        int count = 1_000_000;
        writeAll(count, i -> version(key("row", Long.toString(count + i * 7919L % count)), 10, ""));
        List<Version> listed = scan(key("row", ""), Range.ALL, NOW, 5000);
        assertThat(listed).hasSize(count);
        for (int i = 0; i < count; i += 997) {
            assertThat(listed.get(i).key()).isEqualTo(key("row", Integer.toString(count + i)));
        }
        assertThat(rows.sizes(List.of(Range.ALL))[0]).isCloseTo(20L * count, withinPercentage(2));
    }

    @Test
    void holdsTheLargestKeysAndValues() {
        ByteString key = key("r".repeat(Limits.ROW_BYTES), "c".repeat(Limits.COLUMN_BYTES));
        List<RowChange> changes = List.of(
                version(key, 10, "a".repeat(Limits.VALUE_BYTES)),
                new RollbackMarker(key, 15),
                version(key, 20, null),
                version(key, 30, ""),
                version(key, 40, "b".repeat(Limits.VALUE_BYTES)));
        write(changes);
        assertThat(rows.read(key, 11)).isEqualTo(changes.getFirst());
        rows.flush();
        assertThat(drain(restart().export(Range.ALL))).containsExactlyInAnyOrderElementsOf(changes);
    }

    @Test
    void sizesOfAThousandSmallBucketsAreCloseAlsoAfterARestart() {
        List<Range> ranges =
                IntStream.range(0, 1024).mapToObj(i -> Range.of(i, 10)).toList();
        long[] exact = new long[ranges.size()];
        rows.sizes(ranges);
        Random random = new Random(1);
        writeAll(120_000, i -> {
            Version version = version(key("row" + i, ""), 10, "v".repeat(random.nextInt(i % 5 == 0 ? 5000 : 100)));
            exact[(int) (Keys.hash(version.key()) & 1023)] += Stored.bytesOf(version);
            return version;
        });
        long[] sizes = rows.sizes(ranges);
        for (int i = 0; i < exact.length; i++) {
            assertThat(sizes[i]).isCloseTo(exact[i], withinPercentage(3));
        }
        write(new SaveCheckpoint(Encoding.of(new byte[0])));
        rows.flush();
        assertThat(restart().sizes(ranges)).isEqualTo(sizes);
    }

    @Test
    void sizesAndFilesLevelOffUnderOverwrites() {
        long peak = 0;
        for (int round = 1; round <= 60; round++) {
            long commit = round * 100_000L;
            writeAll(4000, i -> version(key("row" + i, ""), commit, "v".repeat(i % 2 == 0 ? 2000 : 200)));
            rows.collect(commit - 100_000);
            peak = Math.max(peak, metric("rows_value_file_bytes") + metric("rows_table_file_bytes"));
            assertThat(rows.sizes(List.of(Range.ALL))[0]).isCloseTo(4000 * 1117L, withinPercentage(1));
        }
        assertThat(peak).isLessThan(12 * 4000 * 1117L);
    }

    /** The cleaner surveys a range and moves its values over several calls, with writes and clears in between. */
    @Test
    void noValueIsLostWhileTheCleanerWorks() {
        int keys = 30_000;
        long[] commits = new long[keys];
        IntFunction<Version> newest = i -> version(key("row" + i, ""), commits[i], (i + ":").repeat(i % 2 * 300));
        Arrays.fill(commits, 10);
        writeAll(keys, newest::apply);
        writeAll(60_000, i -> version(key("small" + i, ""), 10, ""));
        Random random = new Random(1);
        for (int round = 1; round <= 150; round++) {
            long commit = round * 100_000L;
            write(random.ints(0, keys)
                    .distinct()
                    .limit(2000)
                    .mapToObj(i -> {
                        commits[i] = commit;
                        return newest.apply(i);
                    })
                    .toList());
            Range cleared = Range.of(round % 128, 7);
            write(new Clear(cleared));
            rows.collect(commit);
            for (int i = 0; i < keys; i++) {
                if (cleared.contains(Keys.position(key("row" + i, "")))) {
                    commits[i] = 0;
                    assertThat(rows.read(key("row" + i, ""), NOW)).isNull();
                }
            }
        }
        assertThat(metric("rows_value_moved_bytes_total")).isGreaterThan(10 << 20);
        for (int i = 0; i < keys; i++) {
            assertThat(rows.read(key("row" + i, ""), NOW)).isEqualTo(commits[i] == 0 ? null : newest.apply(i));
        }
    }

    @Test
    void deletedAndClearedDataLeavesTheDiskWithoutFurtherWrites() throws InterruptedException {
        Range cleared = Range.of(0, 1);
        writeAll(40_000, i -> version(key("row" + i, ""), 10, "v".repeat(i % 2 == 0 ? 2000 : 500)));
        write(version(KEY, 10, "k".repeat(5000)));
        writeAll(40_000, i -> {
            ByteString key = key("row" + i, "");
            return cleared.contains(Keys.position(key)) ? new RollbackMarker(key, 15) : version(key, 20, null);
        });
        write(new Clear(cleared), version(KEY, 30, "k".repeat(6000)));
        collectUntil(1 << 30, () -> drain(rows.export(Range.ALL)).size() == 1);
        collectUntil(1 << 30, () -> metric("rows_value_file_bytes") + metric("rows_table_file_bytes") < 4 << 20);
        assertThat(drain(restart().export(Range.ALL))).containsExactly(version(KEY, 30, "k".repeat(6000)));
    }

    /** A quarter of the rows go, as small values and as large ones, and nothing is written afterwards. */
    @ParameterizedTest
    @CsvSource({"300, true", "300, false", "3000, true", "3000, false"})
    void spaceComesBackAfterAMoveOrAMassDeletion(int valueBytes, boolean moved) throws InterruptedException {
        int count = (40 << 20) / valueBytes;
        Random random = new Random(1);
        writeAll(count, i -> new Version(key("row" + i, ""), 9, 10, noise(random, valueBytes)));
        rows.flush();
        LongSupplier fileBytes = () -> metric("rows_value_file_bytes") + metric("rows_table_file_bytes");
        long live = metric("rows_live_bytes");
        assertThat(fileBytes.getAsLong()).isGreaterThan(live);
        if (moved) {
            IntStream.range(0, 16).forEach(i -> write(new Clear(Range.of(4 * i + 1, 6))));
        } else {
            writeAll(count / 4, i -> version(key("row" + 4 * i, ""), 20, null));
        }
        long safePoint = 1 << 30;
        while (fileBytes.getAsLong() > live * 9 / 10) {
            rows.collect(++safePoint);
            Thread.sleep(10);
        }
        assertThat(drain(restart().export(Range.ALL)).size()).isCloseTo(count * 3 / 4, withinPercentage(2));
    }

    @Test
    void spaceComesBackAfterAMoveOfOneHugeRow() throws InterruptedException {
        ByteString value = noise(new Random(1), 100_000);
        for (int i = 0; i < 2500; i++) {
            write(new Version(key("row", "column" + i), 9, 10, value));
            rows.sizes(List.of());
        }
        write(new Clear(Range.ALL));
        collectUntil(1 << 30, () -> metric("rows_value_file_bytes") < 2 << 20);
    }

    private static ByteString noise(Random random, int bytes) {
        byte[] noise = new byte[bytes];
        random.nextBytes(noise);
        return ByteString.copyFrom(noise);
    }

    @Test
    void theTombstonesOfAQueueRowGoSoonAfterTheSafePoint() throws InterruptedException {
        Random random = new Random(1);
        writeAll(200_000, i -> new Version(key("row" + i, ""), 9, 10, noise(random, 100)));
        IntFunction<ByteString> item = i -> key("queue", "%06d".formatted(i));
        writeAll(51_000, i -> version(item.apply(i), 20, "v"));
        writeAll(50_000, i -> version(item.apply(i), 30, null));
        ByteString row = key("queue", "");
        // A listing learns to jump only over keys that it wants, so this one passes the tombstones while they last.
        ByteString head = item.apply(50_000);
        LongSupplier queue = () ->
                fastest(() -> rows.scan(row, row, -1, NOW, 10, 1 << 20, key -> Keys.ORDER.compare(key, head) >= 0));
        LongSupplier clean = () -> fastest(() -> rows.scan(item.apply(50_000), row, -1, NOW, 10, 1 << 20));
        rows.flush();
        assertThat(queue.getAsLong()).isGreaterThan(10 * clean.getAsLong());
        // It stays below the stamps that the clean-up itself takes, as on a node that is being written to.
        collectUntil(360_000, () -> queue.getAsLong() < 3 * clean.getAsLong());
        assertThat(scan(row, Range.ALL, NOW, 100)).hasSize(1000);
    }

    private static long fastest(Runnable work) {
        long fastest = Long.MAX_VALUE;
        for (int i = 0; i < 10; i++) {
            long began = System.nanoTime();
            work.run();
            fastest = Math.min(fastest, System.nanoTime() - began);
        }
        return fastest;
    }

    @Test
    void readersSeeEveryFinishedWriteWhileValuesAreDrainedMovedAndFreed() throws Exception {
        int keys = 300;
        AtomicLong written = new AtomicLong();
        AtomicLong safePoint = new AtomicLong();
        AtomicBoolean done = new AtomicBoolean();
        // Key i is written in the rounds that are multiples of its period, so the rarely written ones get moved.
        IntFunction<Integer> period = i -> i % 3 == 0 ? 200 : 1;
        Callable<Object> reader = () -> {
            for (int i = 0; !done.get(); i = (i + 7) % keys) {
                long round = written.get();
                ByteString key = key("row" + i, "");
                long before = (round + 1) * 1000 + 1;
                List<Version> listed =
                        rows.scan(key, key, -1, before, 9, 1 << 20).versions();
                Rows.Answer atOnce = rows.readAtOnce(key, before);
                Version read = rows.read(key, before);
                if (safePoint.get() <= before) {
                    assertThat(atOnce).isIn(null, new Rows.Answer(read));
                    assertThat(listed).containsExactly(read);
                    assertThat(read).isEqualTo(inRound(i, round - round % period.apply(i)));
                }
            }
            return true;
        };
        writeAll(keys, i -> inRound(i, 0));
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Object>> tasks = new ArrayList<>(List.of(threads.submit(reader), threads.submit(reader)));
            tasks.add(threads.submit(() -> {
                while (!done.get()) {
                    safePoint.set(written.get() * 1000);
                    rows.collect(safePoint.get());
                    Thread.sleep(1);
                }
                return true;
            }));
            try {
                for (int round = 1;
                        round <= 600
                                || (metric("rows_value_moved_bytes_total") == 0
                                        && !tasks.getLast().isDone());
                        round++) {
                    for (int i = 0; i < keys; i++) {
                        write(round % period.apply(i) == 0 ? List.of(inRound(i, round)) : List.of());
                    }
                    written.set(round);
                }
            } finally {
                done.set(true);
            }
            for (Future<Object> task : tasks) {
                task.get();
            }
        }
    }

    private static Version inRound(int row, long round) {
        return version(key("row" + row, ""), (round + 1) * 1000, (row + ":" + round).repeat(row % 2 == 0 ? 400 : 1));
    }

    @Test
    void aReadBelowTheSafePointWhoseValueWasFreedIsNoDamage() {
        String value = "v".repeat(4000);
        long now = 1000;
        for (int round = 1; round <= 16; round++) {
            for (int i = 0; i < 200; i++) {
                now += 1000;
                write(version(KEY, now, value));
            }
            rows.flush();
            // The safe point leaps, so that files are freed with no flush after it.
            rows.collect(round % 8 == 0 ? now - 50_000 : 2000);
            if (round == 16) {
                rows = restart();
            }
            for (long time = 2500; time < now; time += 37_000) {
                assertThat(rows.read(KEY, time)).isIn(null, version(KEY, time - 500, value));
            }
        }
        assertThat(rows.read(KEY, 2500)).isNull();
        assertThat(drain(rows.export(Range.ALL))).hasSizeLessThan(100).endsWith(version(KEY, now, value));
    }

    @Test
    void answersAtOnceForAbsentAndNewKeys() {
        assertThat(rows.readAtOnce(KEY, NOW)).isEqualTo(new Rows.Answer(null));
        write(version(KEY, 10, "small"));
        assertThat(rows.readAtOnce(KEY, NOW)).isEqualTo(new Rows.Answer(version(KEY, 10, "small")));
    }

    @Test
    void answersAtOnceWithALargeValueThatTheKernelHolds() throws IOException {
        assumeThat(Files.getFileStore(path).type()).isIn("ext4", "xfs");
        Version version = version(KEY, 20, "large".repeat(500));
        write(version);
        rows.flush();
        assertThat(rows.readAtOnce(KEY, NOW)).isEqualTo(new Rows.Answer(version));
        write(version(KEY, 30, "v".repeat(1 << 20)));
        assertThat(rows.readAtOnce(KEY, NOW)).isNull();
    }

    @Test
    void callsAfterClosingFail() {
        write(version(KEY, 10, "v"));
        Rows.Export export = rows.export(Range.ALL);
        folder.close();
        assertThatThrownBy(() -> rows.read(KEY, NOW)).hasMessageContaining("closed");
        assertThatThrownBy(() -> export.next(1)).hasMessageContaining("closed");
        export.close();
    }
}
