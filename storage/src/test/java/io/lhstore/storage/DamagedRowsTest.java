package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.drain;
import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Mend;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.lookup.BlockReader;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.os.ReopenException;
import io.lhstore.storage.rocks.Tuning;
import io.lhstore.storage.salvage.OldBlanks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Damage to real tables and value files costs only some keys, gives no wrong answer, and can be mended. */
@Timeout(300)
class DamagedRowsTest {
    private static final int KEYS = 600;
    private static final long NOW = Long.MAX_VALUE;

    @AutoClose
    private final TestFolder folder = new TestFolder();

    private final Random random = new Random(1);
    private final List<RowChange> written = new ArrayList<>();
    private final Map<ByteString, Version> newest = new TreeMap<>(Keys.ORDER);

    @TempDir
    Path path;

    private Rows rows;
    private long sequence;
    private long memoryBytes = TestFolder.MEMORY_BYTES;

    @BeforeEach
    void restart() {
        rows = folder.reopen(path, memoryBytes).rows();
    }

    private String noise(int bytes) {
        byte[] noise = new byte[bytes / 2];
        random.nextBytes(noise);
        return HexFormat.of().formatHex(noise);
    }

    private static ByteString keyOf(int number) {
        return key("row" + number, "");
    }

    private void write(List<? extends RowChange> changes) {
        rows.write(++sequence, List.copyOf(changes));
        written.addAll(changes);
        changes.forEach(change -> {
            if (change instanceof Version version) {
                newest.put(version.key(), version);
            }
        });
    }

    /** Returns the table of the versions, or of the markers if it has only those. */
    private Path writeTable(IntFunction<RowChange> change) throws IOException {
        List<Path> before = files(".sst");
        write(IntStream.range(0, KEYS).mapToObj(change).toList());
        rows.flush();
        String property = written.getLast() instanceof Version ? "u64ts" : "notes";
        for (Path table : files(".sst")) {
            if (!before.contains(table) && Files.readString(table, ISO_8859_1).contains(property)) {
                return table;
            }
        }
        throw new AssertionError("no table was written");
    }

    /** Returns the upper one, which writes over the lower's keys or deletes them. */
    private Path writeTwoTables() throws IOException {
        writeTable(i -> version(keyOf(i), 10, "old"));
        return writeTable(i -> version(keyOf(i), 20, i % 3 == 0 ? null : noise(300)));
    }

    private List<Path> files(String suffix) throws IOException {
        try (Stream<Path> tree = Files.walk(path.resolve("current"))) {
            return tree.filter(file -> file.toString().endsWith(suffix) && Files.isRegularFile(file))
                    .sorted()
                    .toList();
        }
    }

    /** Every read is right or refused. */
    private List<ByteString> refusedKeys() {
        List<ByteString> refused = new ArrayList<>();
        newest.forEach((key, version) -> {
            try {
                assertThat(rows.read(key, NOW)).isEqualTo(version);
            } catch (HoleException hole) {
                assertThat(hole.key()).isEqualTo(key);
                assertThat(rows.readAtOnce(key, NOW)).isNull();
                refused.add(key);
            }
        });
        return refused;
    }

    private void mend() {
        for (Hole hole : rows.holes().list()) {
            List<RowChange> sound = written.stream()
                    .filter(row -> RowChunks.isIn(hole.span(), row))
                    .toList();
            rows.write(++sequence, List.of(new Mend(hole.span(), sound)));
        }
    }

    private void assertWhole() {
        assertThat(refusedKeys()).isEmpty();
        List<RowChange> exported = drain(rows.export(Range.ALL));
        assertThat(exported).hasSameSizeAs(written);
        assertThat(Set.copyOf(exported).equals(Set.copyOf(written)))
                .as("the export has all that was written")
                .isTrue();
    }

    private void collectUntil(long safePoint, BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            rows.collect(safePoint);
            Thread.sleep(10);
        }
    }

    @Test
    void aBadBlockCostsOnlyItsKeysAndShowsNoOlderVersionAfterARestart() throws IOException {
        Path table = writeTwoTables();
        restart();
        FaultyDisk.flipBit(table, Files.size(table) / 2, 0);
        List<ByteString> refused = refusedKeys();
        assertThat(refused).hasSizeBetween(1, KEYS / 5);
        assertThatThrownBy(() -> rows.scan(ByteString.EMPTY, ByteString.EMPTY, -1, NOW, KEYS, 1 << 20))
                .isInstanceOf(HoleException.class);
        assertThatThrownBy(() -> rows.conflicts(refused.get(1), 15)).isInstanceOf(HoleException.class);

        restart();
        assertThat(refusedKeys()).containsAll(refused).hasSizeLessThan(refused.size() + 2);
        mend();
        assertWhole();
        rows.collect(5);
        rows.flush();
        restart();
        assertWhole();
    }

    /** Also in the index, the filter, the properties and the footer, which are at the end. */
    @ParameterizedTest(name = "while it runs: {0}")
    @ValueSource(booleans = {false, true})
    void noBitOfATableCostsMoreThanAMend(boolean running) throws IOException {
        Path table = writeTwoTables();
        folder.close();
        Map<Path, byte[]> intact = new HashMap<>();
        for (Path file : files("")) {
            intact.put(file, Files.readAllBytes(file));
        }
        long size = Files.size(table);
        int step = Integer.getInteger("step", 211);
        for (long fromEnd = 1; fromEnd < 3000; fromEnd += fromEnd < 8 ? 7 : fromEnd < 13 ? 1 : step) {
            if (running) {
                restart();
            }
            FaultyDisk.flipBit(table, size - fromEnd, 1);
            if (!running) {
                restart();
            }
            refusedKeys();
            drain(rows.export(Range.ALL));
            mend();
            assertWhole();
            folder.close();
            for (Path file : files("")) {
                Files.delete(file);
            }
            for (Map.Entry<Path, byte[]> file : intact.entrySet()) {
                Files.write(file.getKey(), file.getValue());
            }
        }
    }

    @Test
    void aParityRepairsFlippedBitsAndALostPageWithNoOtherReplica() throws IOException {
        Path table = writeTwoTables();
        folder.reopen(path).guardTables();
        restart();
        for (int flip = 1; flip < 6; flip++) {
            FaultyDisk.flipBit(table, 10_000L * flip, flip);
        }
        assertWhole();

        folder.close();
        byte[] bytes = Files.readAllBytes(table);
        Arrays.fill(bytes, (bytes.length - 1) / 4096 * 4096, bytes.length, (byte) 0);
        Files.write(table, bytes);
        restart();
        assertWhole();
    }

    @Test
    void aParityNeverOutlastsABlockThatWasGivenUp() throws IOException {
        Path table = writeTwoTables();
        folder.reopen(path).guardTables();
        restart();
        assertThat(files(table.getFileName() + ".parity")).hasSize(1);
        // Each sum has several of these.
        for (long at = 10_000; at < Files.size(table) * 3 / 4; at += 4096) {
            FaultyDisk.overwrite(table, at, Long.toString(at * at).getBytes(UTF_8));
        }

        assertThat(refusedKeys()).isNotEmpty();
        assertThat(files(table.getFileName() + ".parity")).isEmpty();
        mend();
        assertWhole();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aManifestThatLosesAMendDoesNotMakeKeysAbsent(boolean hasItsCopy) throws IOException {
        Path table = writeTwoTables();
        restart();
        Path manifest = path.resolve(
                "current/rows",
                Files.readString(path.resolve("current/rows/CURRENT")).strip());
        long before = Files.size(manifest);
        FaultyDisk.flipBit(table, Files.size(table) / 2, 0);
        assertThat(refusedKeys()).isNotEmpty();
        Map<Path, byte[]> tables = new HashMap<>();
        for (Path file : files(".sst")) {
            tables.put(file, Files.readAllBytes(file));
        }
        mend();
        rows.collect(1);
        folder.close();
        FaultyDisk.truncate(manifest, before + 3);
        if (hasItsCopy) {
            restart();
            assertWhole();
            return;
        }
        // As if no compaction had followed, whose missing tables would be noticed.
        for (Map.Entry<Path, byte[]> file : tables.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
        Files.delete(Path.of(manifest.toString().replace("MANIFEST", "COPY")));
        assertThatThrownBy(this::restart).isInstanceOf(DamagedException.class);
    }

    @Test
    void paritiesComeAndGoWithTheirTablesAndACompactionLosesNothing() throws Exception {
        DataFolder guarded = folder.reopen(path);
        guarded.guardTables();
        rows = guarded.rows();
        Path table = writeTwoTables();
        Path parity = path.resolve("current/parities/" + table.getFileName() + ".parity");
        collectUntil(5, () -> Files.exists(parity));
        FaultyDisk.flipBit(table, Files.size(table) / 2, 0);
        for (int round = 3; Files.exists(parity); round++) {
            write(List.of(version(keyOf(round % KEYS), 10L * round, "later")));
            rows.flush();
            Thread.sleep(round < 10 ? 0 : 200);
        }
        assertWhole();
    }

    @Test
    void aRescueGivesNoOlderVersionFromAHole() throws IOException {
        Path table = writeTwoTables();
        restart();
        FaultyDisk.flipBit(table, Files.size(table) / 2, 0);
        refusedKeys();
        rows.collect(5);
        folder.close();
        List<Range> lost = new ArrayList<>();
        Rescue.read(DataFolder.setAside(path), Range.ALL, new Rescue.Reader() {
            @Override
            public void read(Version version) {
                assertThat(version).isEqualTo(newest.get(version.key()));
            }

            @Override
            public void lostValue(ByteString key) {}

            @Override
            public void doubt(String reason) {
                throw new AssertionError(reason);
            }

            @Override
            public void lostKeys(Range range) {
                lost.add(range);
            }
        });
        assertThat(lost).hasSize(1);
    }

    /** An empty block has the length of the one that it replaces. */
    @Test
    void everyBlockOfATableMayBeBad() throws IOException {
        Path table = writeTwoTables();
        restart();
        for (long at = 0; at < Files.size(table) - 5000; at += 5000) {
            FaultyDisk.flipBit(table, at, 0);
        }
        assertThat(refusedKeys()).hasSizeGreaterThan(KEYS / 2);
        mend();
        assertWhole();
    }

    private Path writeLongBlocks() throws IOException {
        return writeLongBlocks(i -> version(key(noise(6000) + "x".repeat(i), ""), 10, "v"));
    }

    /** The first table's long keys give the second blocks of 128 KiB or more. With less memory, each would be several. */
    private Path writeLongBlocks(IntFunction<RowChange> longKey) throws IOException {
        memoryBytes = 32 * TestFolder.MEMORY_BYTES;
        restart();
        writeTable(longKey);
        return writeTable(longKey);
    }

    @Test
    void manyLongBlocksMayBeBad() throws IOException {
        Path table = writeLongBlocks();
        restart();
        for (long at = 0; at < Files.size(table) / 2; at += 50_000) {
            FaultyDisk.flipBit(table, at, 0);
        }
        assertThat(refusedKeys()).hasSizeBetween(KEYS / 2, 3 * KEYS / 2);
        restart();
        assertThat(rows.holes().list()).isNotEmpty();
        mend();
        assertWhole();
    }

    @ParameterizedTest(name = "while it runs: {0}")
    @ValueSource(booleans = {false, true})
    void aLongBadBlockCostsOnlyItsKeysAndItsTableIsRewritten(boolean running) throws Exception {
        Path table = writeLongBlocks();
        restart();
        FaultyDisk.flipBit(table, Files.size(table) / 2, 0);
        if (!running) {
            restart();
        }
        List<ByteString> refused = refusedKeys();
        assertThat(refused).hasSizeBetween(1, KEYS / 5);
        awaitRewriting(table);
        assertThat(refusedKeys()).containsAll(refused).hasSizeLessThan(refused.size() + 2);
        mend();
        assertWhole();
    }

    private void awaitRewriting(Path table) throws InterruptedException {
        Path mark =
                path.resolve("current/zeroed." + table.getFileName().toString().replace(".sst", ""));
        while (Files.exists(table) || Files.exists(mark)) {
            Thread.sleep(10);
        }
    }

    @Test
    void aLongBadBlockOfMarkersCostsOnlyItsKeys() throws IOException {
        // Their index has only what tells neighbours apart.
        String start = noise(4800);
        Path table = writeLongBlocks(i -> new RollbackMarker(key("row" + i % 50, start + noise(3000)), 1_000_000));
        restart();
        FaultyDisk.flipBit(table, Files.size(table) / 2, 0);
        Stream<ByteString> refused = written.stream().map(RowChunks::keyOf).filter(key -> {
            try {
                assertThat(rows.outcome(key, 1_000_000)).isEqualTo(Rows.ROLLED_BACK);
                return false;
            } catch (HoleException _) {
                return true;
            }
        });
        assertThat(refused).hasSizeBetween(KEYS / 20, KEYS / 3);
        mend();
        assertThat(written).allMatch(row -> rows.outcome(RowChunks.keyOf(row), 1_000_000) == Rows.ROLLED_BACK);
    }

    /** Gives each blank whose length allows it the form that 0.6.0 wrote, which RocksDB no longer reads. */
    private void blankAsBefore() throws IOException {
        Path table = writeTwoTables();
        restart();
        for (long at = 0; at < Files.size(table) - 5000; at += 5000) {
            FaultyDisk.flipBit(table, at, 0);
        }
        refusedKeys();
        folder.close();
        int old = 0;
        Matcher blank = Pattern.compile("(?s)\\x00{4}\\xff++..\\x01\\x00\\x00\\x80\\x00....")
                .matcher(Files.readString(table, ISO_8859_1));
        while (blank.find()) {
            int size = blank.group().length() - BlockReader.TRAILER_BYTES;
            if (size % 4 == 0) {
                writeOldBlank(table, blank.start(), size);
                old++;
            }
        }
        assertThat(old).isPositive();
    }

    private static void writeOldBlank(Path table, long offset, int size) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(table)).order(ByteOrder.LITTLE_ENDIAN);
        int context = bytes.getInt(bytes.limit() - 44);
        ByteBuffer block = ByteBuffer.allocate(size + BlockReader.TRAILER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        block.putInt(size - 4, size / 4 - 1);
        block.putInt(size + 1, BlockReader.checksum(block.array(), size, context, offset));
        FaultyDisk.overwrite(table, offset, block.array());
    }

    /**
     * Blanks the first block whose length divides by four. RocksDB says where a block lies if it is bad.
     *
     * @return where its checksum ends
     */
    private static long blankOneAsBefore(Path table) throws IOException, RocksDBException {
        for (long at = 0; ; ) {
            FaultyDisk.flipBit(table, at, 0);
            Matcher report;
            try (Options options = Tuning.forOneTable(true);
                    SstFileReader reader = new SstFileReader(options)) {
                reader.open(table.toString());
                report = Pattern.compile("offset \\d+ size (\\d+)")
                        .matcher(catchThrowable(reader::verifyChecksum).getMessage());
            }
            assertThat(report.find()).isTrue();
            int size = Integer.parseInt(report.group(1));
            if (size % 4 == 0) {
                assertThat(size).isGreaterThan(64 << 10);
                writeOldBlank(table, at, size);
                return at + size + BlockReader.TRAILER_BYTES;
            }
            FaultyDisk.flipBit(table, at, 0);
            at += size + BlockReader.TRAILER_BYTES;
        }
    }

    /** Returns its closed table. The rows have every key in a later table too, as after a mend. */
    private Path writeLongBlocksAndMendThem() throws IOException {
        Path table = writeLongBlocks();
        rows.write(++sequence, List.of(new Hole(Span.of(Range.ALL), 10)));
        mend();
        rows.flush();
        folder.close();
        return table;
    }

    private void leaveInFormat(int format, boolean hasSign) throws IOException {
        Path current = path.resolve("current");
        if (hasSign) {
            Files.createFile(current.resolve("holes_saved.0"));
        } else {
            Files.deleteIfExists(current.resolve("lost_keys"));
        }
        new FormatFile(format, FormatFile.read(current).salt()).write(current);
    }

    @ParameterizedTest(name = "format {0}, with a sign of the damage: {1}")
    @CsvSource({"5,false", "6,true", "6,false", "7,false"})
    void aLongBlockThatAnEarlierVersionBlankedStopsNoNode(int format, boolean hasSign) throws Exception {
        Path table = writeLongBlocksAndMendThem();
        blankOneAsBefore(table);
        leaveInFormat(format, hasSign);
        restart();
        assertWhole();
        awaitRewriting(table);
        restart();
        assertWhole();
    }

    @Test
    void norDoesOneThatIsYetToBeMendedOnANodeWithLittleMemory() throws Exception {
        IntFunction<RowChange> longKey = i -> version(key(noise(6000) + "x".repeat(i), ""), 10, "v");
        writeTable(longKey);
        Path table = writeTable(longKey);
        rows.write(++sequence, List.of(new Hole(Span.of(Range.ALL), 10)));
        rows.flush();
        folder.close();
        blankOneAsBefore(table);
        leaveInFormat(6, true);
        restart();
        mend();
        assertWhole();
    }

    @ParameterizedTest(name = "the zeros are torn: {0}")
    @ValueSource(booleans = {false, true})
    void aCrashAfterALongBlankIsRenewedCostsNoOtherKeys(boolean isTorn) throws Exception {
        Path table = writeLongBlocksAndMendThem();
        long end = blankOneAsBefore(table);
        byte[] oldChecksum = Arrays.copyOfRange(Files.readAllBytes(table), (int) end - 4, (int) end);
        Path current = path.resolve("current");
        OldBlanks.foresee(table.getParent(), 5, new Disk(path));
        OldBlanks.renewIfDue(table.getParent(), new Disk(path));
        Files.move(current.resolve("blank_search.done"), current.resolve("blank_search.due"));
        if (isTorn) {
            FaultyDisk.overwrite(table, end - 4, oldChecksum);
        }
        restart();
        awaitRewriting(table);
        assertThat(refusedKeys()).hasSizeBetween(isTorn ? 1 : 0, isTorn ? KEYS / 5 : 0);
        mend();
        assertWhole();
    }

    @Test
    void blocksThatAnEarlierVersionBlankedAreRenewedAtTheFirstStart() throws IOException {
        blankAsBefore();
        leaveInFormat(6, true);
        restart();
        assertThat(refusedKeys()).hasSizeGreaterThan(KEYS / 2);
        mend();
        assertWhole();
    }

    @Test
    void anOldBlankThatARunningNodeMeetsCostsOneRestart() throws Exception {
        Path table = writeLongBlocksAndMendThem();
        Path sound = Files.copy(table, path.resolve("sound"));
        blankOneAsBefore(table);
        byte[] blanked = Files.readAllBytes(table);
        Files.move(sound, table, StandardCopyOption.REPLACE_EXISTING);
        restart();
        FaultyDisk.overwrite(table, 0, blanked);
        assertThatThrownBy(this::assertWhole).isInstanceOf(ReopenException.class);
        restart();
        assertWhole();
    }

    @Test
    void aSoundBlockThatRocksDbRefusesIsNoProofOfDamage() throws IOException {
        blankAsBefore();
        Files.createFile(path.resolve("current/blank_search.done"));
        assertThatThrownBy(this::restart)
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("The data was kept");
    }

    @Test
    void deletedKeysStayDeletedWhenTheirTableIsGone() throws IOException {
        Path table = writeTwoTables();
        folder.close();
        Files.delete(table);
        restart();
        assertThat(refusedKeys()).hasSize(KEYS);

        // The other replicas have long forgotten the deleted keys.
        written.removeIf(row -> newest.get(RowChunks.keyOf(row)).value() == null);
        newest.replaceAll((_, version) -> version.value() == null ? null : version);
        mend();
        assertWhole();
    }

    /** The donor has none of them, so its page is all of the hole. */
    @Test
    void aMendTakesOnlyAsManyDeletedKeysAtOnceAsTheHeapHasRoomFor() {
        write(IntStream.range(0, 20_000)
                .mapToObj(i -> version(key("row", noise(800) + i), 10, ""))
                .toList());
        rows.flush();
        rows.write(++sequence, List.of(new Hole(Span.of(Range.ALL), 10)));
        written.clear();
        newest.replaceAll((_, _) -> null);

        mend();
        assertThat(refusedKeys().size()).isBetween(10_000, 15_000);
        mend();
        mend();
        assertWhole();
    }

    @Test
    void aWideMendWritesOnlyTheLargeValuesThatAreDamaged() throws Exception {
        writeTable(i -> version(keyOf(i), 10, noise(8000)));
        writeTable(i -> version(keyOf(i), 20, noise(8000)));
        long before = Disk.bytesIn(path.resolve("current/values"));
        rows.write(++sequence, List.of(new Hole(Span.of(Range.ALL), 20)));
        flipBitIn((Version) written.getFirst());
        mend();
        rows.flush();
        assertThat(Disk.bytesIn(path.resolve("current/values")) - before).isBetween(8000L, 9000L);

        for (long round = 1; round < 40; round++) {
            rows.collect(5);
            rows.erase(round * 60_000, 60_000);
            Thread.sleep(5);
        }
        restart();
        assertWhole();
    }

    /** The cleaner has taken the value for dead, as it may in a hole. */
    @Test
    void aMendKeepsNoValueInAFileThatIsAboutToBeFreed() throws Exception {
        writeTable(i -> version(keyOf(i), 10, noise(8000)));
        Path file = files(".values").getFirst();
        Version first = newest.get(keyOf(1));
        writeTable(i -> version(keyOf(i), 20, null));
        collectUntil(5, rows::isFreeingSpace);
        for (int call = 0; call < 20; call++) {
            rows.collect(5);
        }
        rows.write(++sequence, List.of(new Mend(Span.of(first.key()), List.of(first))));
        for (long commit = 1 << 20; Files.exists(file); commit += 1000) {
            write(List.of(version(keyOf(0), commit, "time passes")));
            rows.collect(commit);
        }
        assertThat(rows.read(first.key(), NOW)).isEqualTo(first);
    }

    @Test
    void aMendWhoseRowsCannotBeReadRemovesNothing() {
        write(List.of(version(keyOf(0), 10, "kept")));
        Iterable<RowChange> unreadable = () -> {
            throw new HoleException(keyOf(0));
        };
        rows.flush();
        rows.write(++sequence, List.of(new Mend(Span.of(keyOf(0)), unreadable)));
        assertWhole();
    }

    @Test
    void aLostMarkerIsNotTakenForNoOutcome() throws IOException {
        Path table = writeTable(i -> new RollbackMarker(keyOf(i), 1_000_000));
        restart();
        FaultyDisk.flipBit(table, 100, 0);
        ByteString first =
                written.stream().map(RowChunks::keyOf).min(Keys.ORDER).orElseThrow();
        assertThatThrownBy(() -> rows.outcome(first, 1_000_000)).isInstanceOf(HoleException.class);
        assertThatThrownBy(() -> rows.conflicts(first, 1_000_000)).isInstanceOf(HoleException.class);
        mend();
        assertThat(rows.outcome(first, 1_000_000)).isEqualTo(Rows.ROLLED_BACK);
    }

    @Test
    void compactionsAndWritesGoOnPastABadBlockThatNobodyReads() throws Exception {
        Path table = writeTwoTables();
        FaultyDisk.flipBit(table, Files.size(table) / 2, 0);
        for (int round = 3; Files.exists(table); round++) {
            write(List.of(version(keyOf(round % KEYS), 10L * round, "later")));
            rows.flush();
            Thread.sleep(round < 10 ? 0 : 200);
        }
        assertThat(rows.holes().list()).hasSize(1);
        assertThat(refusedKeys()).isNotEmpty();
        mend();
        assertWhole();
    }

    @Test
    void anExportGoesOnPastDamageAndEndsWithItsHoles() throws IOException {
        Path table = writeTwoTables();
        Version large = version(newest.keySet().iterator().next(), 30, noise(3000));
        write(List.of(large));
        rows.flush();
        restart();
        FaultyDisk.flipBit(table, Files.size(table) / 2, 0);
        flipBitIn(large);
        List<RowChange> exported = drain(rows.export(Range.ALL));
        assertThat(exported.stream().dropWhile(row -> !(row instanceof Hole)))
                .hasSize(2)
                .isEqualTo(rows.holes().list());
        assertThat(exported)
                .containsAll(written.stream()
                        .filter(row -> rows.holes().at(RowChunks.keyOf(row)) == null)
                        .toList());
    }

    private void flipBitIn(Version version) throws IOException {
        flipBitAfter(version, 100);
    }

    private void flipBitAfter(Version version, int offset) throws IOException {
        Path file = files(".values").getFirst();
        int at = Files.readString(file, ISO_8859_1).indexOf(version.value().toString(ISO_8859_1));
        FaultyDisk.flipBit(file, at + offset, 3);
    }

    @Test
    void aBadValueCostsOneVersionAndTheKeyCanBeWrittenAgain() throws Exception {
        writeTable(i -> version(keyOf(i), 10, noise(2000)));
        flipBitIn(newest.get(keyOf(7)));
        assertThat(refusedKeys()).containsExactly(keyOf(7));
        rows.collect(5);
        restart();
        assertThat(rows.holes().list()).containsExactly(Hole.ofValue(keyOf(7), 10));

        assertThat(rows.outcome(keyOf(7), newest.get(keyOf(7)).start())).isEqualTo(10);
        assertThat(rows.conflicts(keyOf(7), 11)).isFalse();
        write(List.of(version(keyOf(7), 20, "again")));
        assertThat(refusedKeys()).isEmpty();
        assertThatThrownBy(() -> rows.read(keyOf(7), 15)).isInstanceOf(HoleException.class);
        collectUntil(1 << 20, () -> rows.holes().isEmpty());
    }

    @Test
    void onlyTheReadsThatNeedABadValueAreRefused() throws Exception {
        ByteString key = keyOf(7);
        List<Version> versions = IntStream.rangeClosed(1, 3)
                .mapToObj(i -> version(key, 10L * i, noise(2000)))
                .toList();
        write(versions);
        rows.flush();
        flipBitIn(versions.get(1));
        flipBitIn(versions.get(2));
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> rows.read(key, 31)).isInstanceOf(HoleException.class);
            assertThat(drain(rows.export(Range.ALL)))
                    .containsExactly(versions.getFirst(), new Hole(Span.of(key), 20, 30));
            assertThatThrownBy(() -> rows.read(key, 21)).isInstanceOf(HoleException.class);
            assertThat(rows.read(key, 20)).isEqualTo(versions.getFirst());
            rows.collect(5);
            restart();
        }
    }

    @KnownIssue("the refusal")
    void aVersionBetweenTwoLostOnesIsRead() throws Exception {
        ByteString key = keyOf(7);
        List<Version> versions = IntStream.rangeClosed(1, 3)
                .mapToObj(i -> version(key, 10L * i, noise(2000)))
                .toList();
        write(versions);
        rows.flush();
        flipBitIn(versions.getFirst());
        flipBitIn(versions.getLast());
        assertThat(drain(rows.export(Range.ALL))).contains(versions.get(1));
        assertThat(catchThrowable(() -> rows.read(key, 21))).as("the refusal").isNull();
        assertThat(rows.read(key, 21)).isEqualTo(versions.get(1));
    }

    /** In the value, and in the record's lengths. */
    @ParameterizedTest
    @ValueSource(ints = {100, -15, -17, -21})
    void theCleanerMovesTheValuesAroundABadOne(int offset) throws Exception {
        writeTable(i -> version(keyOf(i), 10, noise(8000)));
        Path file = files(".values").getFirst();
        flipBitAfter(newest.get(keyOf(7)), offset);
        write(IntStream.range(20, KEYS)
                .mapToObj(i -> version(keyOf(i), 20, "small"))
                .toList());
        for (long commit = 1 << 20; Files.exists(file); commit += 1000) {
            write(List.of(version(keyOf(0), commit, "time passes")));
            rows.collect(commit);
        }
        assertThat(rows.holes().list()).containsExactly(Hole.ofValue(keyOf(7), 10));
        assertThat(refusedKeys()).containsExactly(keyOf(7));
    }

    @Test
    void aValueFileThatIsGoneIsOneHole() throws IOException {
        for (int round = 0; round < 4; round++) {
            int first = round * KEYS;
            writeTable(i -> version(keyOf(first + i), 10, noise(1100)));
        }
        folder.close();
        Files.delete(files(".values").getFirst());
        restart();
        rows.collect(5);
        assertThat(rows.holes().list()).hasSize(1);
        assertThat(refusedKeys()).hasSize(4 * KEYS);
        mend();
        assertWhole();
    }

    @Test
    void theNameOfAMendedKeyIsErasedWithIt() throws Exception {
        // Compression leaves it as it is.
        String name = "qwertzuiopasdfghjklyxcvbnm";
        ByteString key = key(name, "");
        rows.write(++sequence, List.of(new Mend(Span.of(key), List.of(version(key, 10, "v")))));
        write(List.of(version(key, 20, null)));
        rows.flush();
        assertThat(isInAFile(name)).isTrue();
        // A listing may miss a table that a compaction is just replacing.
        for (long round = 1, absent = 0; absent < 5; round++) {
            assertThat(round).as("the name goes").isLessThan(1000);
            write(List.of(version(keyOf(0), round << 40, "time passes")));
            rows.collect(round << 40);
            rows.erase(round * 60_000, 60_000);
            Thread.sleep(5);
            absent = isInAFile(name) ? 0 : absent + 1;
        }
    }

    private boolean isInAFile(String text) throws IOException {
        try {
            for (Path table : files(".sst")) {
                if (Files.readString(table, ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException | UncheckedIOException compacted) {
            return true;
        }
    }

    /** A search for an old version jumps by stamps, and the replaced versions still have theirs. */
    @Test
    void noReadReachesTheVersionsThatAMendHasReplaced() {
        List<RowChange> history = IntStream.rangeClosed(1, 100)
                .<RowChange>mapToObj(i -> version(keyOf(0), 1000L * i, "v" + i))
                .toList();
        rows.write(
                ++sequence,
                IntStream.range(0, 50).mapToObj(i -> history.get(2 * i)).toList());
        rows.write(++sequence, List.of(new Mend(Span.of(keyOf(0)), history)));
        for (int time = 0; time < 2; time++) {
            for (int i = 1; i <= 100; i++) {
                assertThat(rows.read(keyOf(0), 1000L * i + 1)).isEqualTo(history.get(i - 1));
            }
            rows.flush();
            restart();
        }
    }
}
