package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.Stride;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.PerfLevel;
import org.rocksdb.Snapshot;

/** Erasure writes under old stamps. Here each piece of its work runs just after a listing has found its first key. */
class ReadsBesideErasureTest {
    private static final long DAY = 24 * 3_600_000;
    private static final ByteString ROW = key("row", "");
    private static final int COLUMNS = 9;

    @TempDir
    Path path;

    private Database database;
    private RocksRows rows;
    private long now = 1000 * DAY;
    private long time = 3000;

    @BeforeEach
    void create() throws IOException {
        Disk disk = new Disk(path);
        Path index = Files.createDirectory(path.resolve(RocksRows.INDEX));
        RocksRows.create(path, TestFolder.MEMORY_BYTES, disk);
        database = new Database(index, TestFolder.MEMORY_BYTES, disk, false);
        rows = RocksRows.open(database, path, disk);
        rows.erase(now, DAY);
        // As in a copy under a hold, the later versions get stamps above the safe point, whatever their commits.
        rows.write(0, List.of(new Version(key("own", ""), 1999, 2000, ByteString.EMPTY)));
        rows.collect(1000);
    }

    @AfterEach
    void close() {
        rows.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pruningBringsNoOverwrittenValueBack(boolean backwards) {
        writeRow(COLUMNS, 10, "old");
        List<Version> newest = writeRow(COLUMNS, 20, "new");
        assertListedThroughoutARound(backwards, newest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pruningBringsNoDeletedColumnBack(boolean backwards) {
        writeRow(COLUMNS, 10, "old");
        writeRow(COLUMNS, 20, null);
        assertListedThroughoutARound(backwards, List.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pruningHidesNoColumnOfABucketThatHasComeBack(boolean backwards) {
        writeRow(COLUMNS, 10, "old");
        clear();
        assertListedThroughoutARound(backwards, writeRow(COLUMNS, 20, "new"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLiftBringsNoOverwrittenValueBack(boolean backwards) {
        rows.collect(time);
        writeRow(COLUMNS, 1L << 61, "old");
        assertListedThroughoutARound(backwards, writeRow(COLUMNS, (1L << 61) + 100, "new"));
    }

    /** The node's writes wait for that work. */
    @Test
    void pruningPassesEachKeyOfABucketThatHasLeftOnlyAFewTimes() {
        int keys = 2000;
        writeRow(keys, 10, "old");
        clear();
        database.rocks.setPerfLevel(PerfLevel.ENABLE_COUNT);
        try {
            database.rocks.getPerfContext().reset();
            for (now += DAY; eraseSome(); ) {
                LockSupport.parkNanos(1_000_000);
            }
            assertThat(database.rocks.getPerfContext().getUserKeyComparisonCount())
                    .isBetween((long) keys, 500L * keys);
        } finally {
            database.rocks.setPerfLevel(PerfLevel.DISABLE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListingStillJumpsOverDeletionsOnceTheyAreTombstones(boolean backwards) {
        List<Version> ends = List.of(
                new Version(key("row", "a"), 2001, 2002, ByteString.EMPTY),
                new Version(key("row", "z"), 2001, 2002, ByteString.EMPTY));
        rows.write(0, List.copyOf(ends));
        writeRow(2000, 2500, null);
        Rows.Query forwards = new Rows.Query(0, 0, Long.MAX_VALUE, ROW, ROW, -1, 9, 1 << 20, false, _ -> true);
        assertThat(rows.changes(forwards).versions()).isEqualTo(ends);
        Snapshot pin = collectIntoTombstones();

        database.rocks.setPerfLevel(PerfLevel.ENABLE_COUNT);
        try {
            database.rocks.getPerfContext().reset();
            Rows.Query listing = new Rows.Query(
                    0, 0, Long.MAX_VALUE, ROW, ROW, -1, 9, 1 << 20, false, _ -> true, ByteString.EMPTY, backwards);
            assertThat(rows.changes(listing).versions()).isEqualTo(backwards ? ends.reversed() : ends);
            assertThat(database.rocks.getPerfContext().getInternalDeleteSkippedCount())
                    .isZero();

            rows.scan(Keys.startOf(0), ByteString.EMPTY, -1, Long.MAX_VALUE, 9, 1 << 20);
            assertThat(database.rocks.getPerfContext().getInternalDeleteSkippedCount())
                    .isGreaterThanOrEqualTo(2000);
        } finally {
            database.rocks.setPerfLevel(PerfLevel.DISABLE);
            database.rocks.releaseSnapshot(pin);
        }
    }

    /** A page looks at no more than 10,000 keys. */
    @KnownIssue("the tombstones that one page passes")
    void aFirstListingPassesTombstonesAPageAtATime() {
        writeRow(30_000, 2500, null);
        Snapshot pin = collectIntoTombstones();

        database.rocks.setPerfLevel(PerfLevel.ENABLE_COUNT);
        try {
            database.rocks.getPerfContext().reset();
            rows.scan(ROW, ROW, -1, Long.MAX_VALUE, 9, 1 << 20);
            assertThat(database.rocks.getPerfContext().getInternalDeleteSkippedCount())
                    .as("the tombstones that one page passes")
                    .isLessThanOrEqualTo(20_000);
        } finally {
            database.rocks.setPerfLevel(PerfLevel.DISABLE);
            database.rocks.releaseSnapshot(pin);
        }
    }

    /** Returns what keeps compactions from taking them. */
    private Snapshot collectIntoTombstones() {
        Snapshot pin = database.rocks.getSnapshot();
        for (int round = 1; round < 10; round++) {
            rows.collect(Timestamps.ofMillis(round * DAY));
            rows.flush();
        }
        return pin;
    }

    @Test
    void aPassTakesAClearedBucketInStridesThatLeaveNoGap() {
        Random random = new Random(1);
        byte[] value = new byte[200];
        for (int row = 0; row < 25_000; row++) {
            random.nextBytes(value);
            rows.write(0, List.of(new Version(key("row" + row, ""), 2001, 2002, ByteString.copyFrom(value))));
        }
        rows.flush();
        clear();

        int strides = 0;
        long last = -1;
        for (ByteString from = Keys.startOf(0); from != null; strides++) {
            assertThat(from).isEqualTo(Keys.startOf(last + 1));
            Stride stride = Stride.of(database, from, Range.ALL.last(), 1);
            last = stride.last();
            from = stride.next();
        }

        assertThat(last).isEqualTo(Range.ALL.last());
        assertThat(strides).isBetween(4, 20);
    }

    private void clear() {
        rows.write(0, List.of(new RowChange.Clear(Range.ALL)));
        rows.flush();
    }

    private List<Version> writeRow(int columns, long commit, @Nullable String value) {
        ByteString bytes = value == null ? null : ByteString.copyFromUtf8(value);
        List<Version> versions = IntStream.range(0, columns)
                .mapToObj(column -> new Version(key("row", "c" + column), commit - 1, commit, bytes))
                .toList();
        rows.write(0, List.copyOf(versions));
        rows.flush();
        return versions;
    }

    private void assertListedThroughoutARound(boolean backwards, List<Version> expected) {
        now += DAY;
        for (AtomicBoolean goesOn = new AtomicBoolean(true); goesOn.get(); LockSupport.parkNanos(1_000_000)) {
            putAHighColumnInTheMemtable();
            AtomicBoolean isFirst = new AtomicBoolean(true);
            Runnable once = () -> {
                if (isFirst.getAndSet(false)) {
                    goesOn.set(eraseSome());
                }
            };
            assertThat(list(backwards, once)).isEqualTo(backwards ? expected.reversed() : expected);
            once.run();
        }
    }

    /** An iterator meets new entries only while it has yet to pass one in the memtable. */
    private void putAHighColumnInTheMemtable() {
        time += 2;
        rows.write(0, List.of(new Version(key("row", "c6-deleted"), time - 1, time, null)));
        try (Rows.Export drains = rows.export(Range.ALL)) {
            drains.next(1);
        }
    }

    private List<Version> list(boolean backwards, Runnable atEachKey) {
        Predicate<ByteString> wanted = _ -> {
            atEachKey.run();
            return true;
        };
        Rows.Query query = new Rows.Query(
                0,
                0,
                Long.MAX_VALUE,
                ROW,
                ROW,
                Keys.position(ROW),
                100,
                1 << 20,
                false,
                wanted,
                ByteString.EMPTY,
                backwards);
        return rows.changes(query).versions();
    }

    /** Returns whether the round goes on. */
    private boolean eraseSome() {
        rows.erase(now, DAY);
        return rows.metrics().get("erasure_age_seconds") > 0;
    }
}
