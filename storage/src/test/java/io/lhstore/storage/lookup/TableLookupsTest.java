package io.lhstore.storage.lookup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.TestFolder;
import io.lhstore.storage.names.NameIndex;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.record.FlatKey;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.Table;
import io.lhstore.storage.rocks.View;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Against RocksDB's own answers. Nothing but the test reviews these lookups, so they are as stale as it wants. */
class TableLookupsTest {
    private static final int CACHE_BYTES = 8 << 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<FlatKey> narrow = keys(20_000, i -> key(i / 4, "c" + i));

    private Path folder;
    private Database database;
    private LRUCache cache;
    private TableLookups lookups;
    private long stamp;

    @BeforeEach
    void create(@TempDir Path path) throws IOException {
        folder = path.resolve("rows");
        database = new Database(folder, 16 * TestFolder.MEMORY_BYTES, new Disk(path), true);
        cache = new LRUCache(CACHE_BYTES);
        lookups = new TableLookups(database.rocks, cache, CACHE_BYTES, 20_000);
    }

    @AfterEach
    void close() {
        lookups.close();
        cache.close();
        database.close(() -> {});
    }

    /** It also fails if a new RocksDB writes tables in a form that would be left to it. */
    @ParameterizedTest
    @CsvSource({"20000, 1, 0", "20000, 7, 0", "20000, 150, 0", "20000, 9000, 0", "2000, 500, 900"})
    void findsEveryKeyAsRocksDbDoes(int count, int columns, int padding) throws RocksDBException {
        List<FlatKey> keys = keys(count, i -> key(i / columns, "x".repeat(padding) + i));
        for (int round = 0; round < 5; round++) {
            write(someOf(keys));
            // The versions of these fill several blocks.
            write(keys(600, i -> keys.get(i % 2)));
            write(someOf(keys));
            database.flush();
            if (round == 2) {
                compact();
            }
        }
        lookups.review(0);
        assertThat(declinedOf(keys)).isEmpty();
    }

    @Test
    void leavesToRocksDbOnlyWhatWasWrittenSinceItsTables() throws RocksDBException {
        writeAndReview(narrow);
        List<FlatKey> flushed = narrow.subList(0, 100);
        List<FlatKey> unflushed = narrow.subList(100, 200);
        write(flushed);
        database.flush();
        write(unflushed);
        assertThat(declinedOf(narrow)).isEqualTo(narrow.subList(0, 200));
        lookups.review(0);
        assertThat(declinedOf(narrow)).containsAll(unflushed);
        database.flush();
        lookups.review(0);
        assertThat(declinedOf(narrow)).isEmpty();
    }

    @Test
    void placesThatWereFoundBeforeAWriteDoNotHideIt() throws RocksDBException {
        writeAndReview(narrow);
        List<FlatKey> keys = narrow.subList(0, 10);
        List<Places> earlier = keys.stream().map(lookups::willFind).toList();
        write(keys);
        assertThat(lookups.find(keys.getFirst(), earlier.getFirst())).isNull();
        writeAndReview(keys);
        for (int i = 0; i < keys.size(); i++) {
            assertThat(lookups.find(keys.get(i), earlier.get(i)))
                    .isNotNull()
                    .isEqualTo(lookups.find(keys.get(i), null));
        }
    }

    /** A drain has announced its keys, and pauses before it writes them. The names' thread and a flush come in between. */
    @Test
    void aFlushOfNamesIsNoProofThatABatchIsWritten() throws RocksDBException {
        writeAndReview(narrow);
        FlatKey key = narrow.getFirst();
        assertThat(database.lookups.find(key, null)).isNotNull();
        try (NameIndex names = new NameIndex(database);
                WriteBatch batch = new WriteBatch()) {
            batch.put(Stored.stamped(key.bytes, ++stamp), new byte[] {1});
            Unflushed.Keys overtaken = new Unflushed.Keys() {
                @Override
                public int count() {
                    return 1;
                }

                @Override
                public void forEachHash(IntConsumer action) {
                    new Written(List.of(key)).forEachHash(action);
                    database.run(() -> {
                        names.change(List.of(new byte[] {-1}), List.of());
                        database.flush();
                    });
                }
            };
            database.write(batch, 0, overtaken, List.of());
        }
        assertThat(database.lookups.find(key, null)).as("left to RocksDB").isNull();
        database.flush();
        assertThat(database.lookups.find(key, null)).containsExactly(1);
    }

    @Test
    void leavesAClearedRangeToRocksDb() throws RocksDBException {
        writeAndReview(narrow);
        Range range = Range.of(1, 2);
        try (WriteBatch batch = new WriteBatch()) {
            batch.deleteRange(
                    Stored.stamped(Database.startOf(range), ++stamp),
                    Stored.stamped(Database.after(range.last()), stamp));
            lookups.willWrite(Unflushed.Keys.NONE, List.of(range));
            database.write(batch, 0);
        }
        List<FlatKey> cleared =
                narrow.stream().filter(key -> range.contains(key.position)).toList();
        assertThat(declinedOf(narrow)).isEqualTo(cleared);
        writeAndReview(
                narrow.stream().filter(key -> !range.contains(key.position)).toList());
        assertThat(declinedOf(narrow)).isEqualTo(cleared);
    }

    @Test
    void leavesADamagedBlockToRocksDbAndAllOfItsTableOnceThatIsSalvaged() throws Exception {
        writeAndReview(narrow);
        Path table = Table.list(database.rocks, folder).getFirst().path();
        try (FileChannel file = FileChannel.open(table, WRITE)) {
            file.write(ByteBuffer.allocate(8), file.size() / 2);
        }
        assertThat(narrow.stream().filter(key -> lookups.find(key, null) == null))
                .hasSizeBetween(1, 300);
        lookups.leaveToRocksDb(table);
        assertThat(narrow).allMatch(key -> lookups.find(key, null) == null);
    }

    @Test
    void answersWithoutTheFiltersThatItHasNoRoomFor() throws RocksDBException {
        lookups = new TableLookups(database.rocks, cache, 50_000, 20_000);
        for (int table = 0; table < 6; table++) {
            writeAndReview(someOf(narrow));
        }
        assertThat(lookups.metrics().get("rows_index_bytes")).isBetween(25_000L, 35_000L);
        assertThat(declinedOf(narrow)).isEmpty();
    }

    @Test
    void letsGoOfTheTablesThatACompactionHasReplaced() throws Exception {
        writeAndReview(narrow);
        Path table = Table.list(database.rocks, folder).getFirst().path().toRealPath();
        writeAndReview(someOf(narrow));
        assertThat(isOpen(table)).isTrue();
        compact();
        declinedOf(narrow);
        lookups.review(0);
        database.flush();
        assertThat(isOpen(table)).isFalse();
    }

    private static boolean isOpen(Path file) throws IOException {
        return Disk.list(Path.of("/proc/self/fd")).stream().anyMatch(descriptor -> {
            try {
                return Files.readSymbolicLink(descriptor).toString().startsWith(file.toString());
            } catch (IOException closedMeanwhile) {
                return false;
            }
        });
    }

    /** Checks the answers for the others. */
    private List<FlatKey> declinedOf(List<FlatKey> keys) throws RocksDBException {
        try (View newest = new View(View.NEWEST, null)) {
            for (FlatKey key : keys) {
                byte[] found = lookups.find(key, null);
                if (found != null) {
                    assertThat(found)
                            .isEqualTo(Objects.requireNonNullElse(
                                    database.rocks.get(newest.options, key.bytes), new byte[0]));
                }
            }
        }
        return keys.stream().filter(key -> lookups.find(key, null) == null).toList();
    }

    private void writeAndReview(List<FlatKey> keys) throws RocksDBException {
        write(keys);
        database.flush();
        lookups.review(0);
    }

    private void write(List<FlatKey> keys) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (FlatKey key : keys) {
                byte[] value = new byte[1 + random.nextInt(100)];
                random.nextBytes(value);
                if (random.nextInt(10) == 0) {
                    batch.delete(Stored.stamped(key.bytes, ++stamp));
                } else {
                    batch.put(Stored.stamped(key.bytes, ++stamp), value);
                }
            }
            lookups.willWrite(new Written(keys), List.of());
            database.write(batch, 0);
        }
    }

    private record Written(List<FlatKey> keys) implements Unflushed.Keys {
        @Override
        public int count() {
            return keys.size();
        }

        @Override
        public void forEachHash(IntConsumer action) {
            keys.forEach(key -> action.accept((int) (key.hash >>> Integer.SIZE)));
        }
    }

    private void compact() throws RocksDBException {
        try (CompactionOptions options = new CompactionOptions()
                .setOutputFileSizeLimit(500_000)
                .setCompression(CompressionType.LZ4_COMPRESSION)) {
            List<String> names = Table.list(database.rocks, folder).stream()
                    .map(table -> table.path().getFileName().toString())
                    .toList();
            database.rocks.compactFiles(options, database.versions, names, database.rocks.numberLevels() - 1, 0, null);
        }
    }

    private List<FlatKey> someOf(List<FlatKey> keys) {
        return keys.stream().filter(_ -> random.nextInt(4) == 0).toList();
    }

    private static List<FlatKey> keys(int count, IntFunction<FlatKey> key) {
        return IntStream.range(0, count).mapToObj(key).toList();
    }

    private static FlatKey key(int row, String column) {
        return new FlatKey(Keys.encode(("row" + row).getBytes(US_ASCII), column.getBytes(US_ASCII)));
    }
}
