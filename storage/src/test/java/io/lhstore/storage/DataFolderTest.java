package io.lhstore.storage;

import static io.lhstore.core.io.LogContract.batch;
import static io.lhstore.core.io.LogContract.replay;
import static io.lhstore.core.io.RowsContract.drain;
import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static io.lhstore.storage.TestFolder.MEMORY_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.SaveCheckpoint;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.os.UnusableFolderException;
import io.lhstore.storage.rocks.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.RocksDB;

class DataFolderTest {
    private static final ByteString CHECKPOINT = ByteString.copyFromUtf8("checkpoint");

    private final TestFolder folder = new TestFolder();

    @TempDir
    Path scratch;

    private Path path;

    @BeforeEach
    void namePath() {
        path = scratch.resolve("new").resolve("data");
    }

    @AfterEach
    void close() {
        folder.close();
    }

    private static List<RowChange> contents() {
        List<RowChange> contents = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            contents.add(version(key("row" + i, ""), 10, Integer.toString(i).repeat(i % 10 == 0 ? 1500 : 5)));
            contents.add(new RollbackMarker(key("row" + i, ""), 15));
        }
        return contents;
    }

    /** As a node leaves it: a log batch, and the rows that came of it. */
    private void fill() {
        DataFolder open = folder.reopen(path);
        replay(open.log(), 0);
        open.log().append(batch(1, 100));
        open.rows().write(1, contents());
        open.rows().write(1, List.of(new SaveCheckpoint(Encoding.of(CHECKPOINT.toByteArray()))));
        open.rows().flush();
        folder.close();
    }

    /** Reads everything, and makes the checks that a starting node makes. */
    private void checkContents() {
        DataFolder open = folder.reopen(path);
        Rows rows = open.rows();
        if (!rows.checkpoint().equals(CHECKPOINT)) {
            // The rows went back to before the flush, which is safe exactly if the log can bring them forward.
            assertThat(drain(rows.export(Range.ALL))).isEmpty();
            assertThat(replay(open.log(), 0)).containsExactly(batch(1, 100));
            return;
        }
        replay(open.log(), rows.sequence());
        List<RowChange> exported = drain(rows.export(Range.ALL));
        if (exported.getLast() instanceof RowChange.Hole hole) {
            throw new HoleException(hole.span().from());
        }
        assertThat(Set.copyOf(exported)).isEqualTo(Set.copyOf(contents()));
        for (RowChange change : contents()) {
            if (change instanceof RowChange.Version version) {
                assertThat(rows.read(version.key(), 11)).isEqualTo(version);
                assertThat(rows.outcome(version.key(), 15)).isEqualTo(Rows.ROLLED_BACK);
            }
        }
    }

    private List<Path> files(String pattern) throws IOException {
        try (Stream<Path> tree = Files.walk(path)) {
            return tree.filter(file -> file.getFileName().toString().matches(pattern))
                    .sorted()
                    .toList();
        }
    }

    private void deleteWhatRepairs() throws IOException {
        for (Path file : files("state_parities|COPY-.*")) {
            Disk.deleteTree(file);
        }
    }

    private static void copyTree(Path from, Path to) throws IOException {
        Disk.deleteTree(to);
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path entry : tree.toList()) {
                Files.copy(entry, to.resolve(from.relativize(entry)));
            }
        }
    }

    @Test
    void tellsWhetherItWasEmpty() {
        assertThat(folder.reopen(path).wasEmpty()).isTrue();
        assertThat(folder.reopen(path).wasEmpty()).isFalse();
    }

    @Test
    void refusesASecondUserInThisProcessAndInAnother() throws Exception {
        folder.reopen(path);
        assertThatThrownBy(() -> DataFolder.open(path, MEMORY_BYTES, 0)).hasMessageContaining("in use");
        assertThatThrownBy(() -> DataFolder.setAside(path)).hasMessageContaining("in use");
        Process other = openElsewhere("-Xmx256m");
        assertThat(other.inputReader().lines()).anyMatch(line -> line.contains("in use"));
        assertThat(other.waitFor()).isNotZero();
    }

    @Test
    void opensWhereDigitsAreNotAscii() throws Exception {
        Process other = openElsewhere("-Duser.language=fa");
        assertThat(other.inputReader().lines()).noneMatch(line -> line.contains("Exception"));
        assertThat(other.waitFor()).isZero();
    }

    private Process openElsewhere(String option) throws IOException {
        return new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        option,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Opener.class.getName(),
                        path.toString())
                .redirectErrorStream(true)
                .start();
    }

    static final class Opener {
        public static void main(String[] arguments) throws IOException {
            DataFolder.open(Path.of(arguments[0]), MEMORY_BYTES, 0).close();
        }
    }

    @Test
    void leavesAForeignFolderAlone() throws IOException {
        Path letter = Files.writeString(Files.createDirectories(path).resolve("letter.txt"), "Dear");
        assertThatThrownBy(() -> DataFolder.open(path, MEMORY_BYTES, 0))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("not an lhstore data folder");
        assertThatThrownBy(() -> DataFolder.open(letter, MEMORY_BYTES, 0)).hasMessageContaining("not a folder");
        assertThat(Disk.list(path)).containsExactly(letter);
    }

    @Test
    void refusesAnUnknownFormatAndLosesNothing() throws IOException {
        fill();
        Path format = files("FORMAT").getFirst();
        String known = Files.readString(format);
        Files.writeString(format, "lhstore data format 99\nanything");
        assertThatThrownBy(() -> DataFolder.open(path, MEMORY_BYTES, 0))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("data format 99");
        Files.writeString(format, known);
        checkContents();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void marksAnOlderFolderSoThatItsOldReleaseRefusesIt(int version) throws IOException {
        fill();
        Path format = files("FORMAT").getFirst();
        String current = Files.readString(format);
        Files.writeString(format, current.replace("format 8", "format " + version));
        Files.writeString(format.resolveSibling("FORMAT.new"), "left by a crash");
        checkContents();
        assertThat(format).hasContent(current).content().startsWith("lhstore data format 8\n");
    }

    @Test
    void noBitOfTheFormatFileMatters() throws IOException {
        fill();
        Path file = files("FORMAT").getFirst();
        FormatFile written = FormatFile.read(file.getParent());
        for (int bit = 0; bit < Byte.SIZE * written.text().length(); bit++) {
            Files.writeString(file, written.text());
            FaultyDisk.flipBit(file, bit / Byte.SIZE, bit % Byte.SIZE);
            assertThat(FormatFile.read(file.getParent())).isEqualTo(written);
        }
        checkContents();
        assertThat(file).hasContent(written.text());

        folder.close();
        Files.writeString(file, new FormatFile(FormatFile.VERSION + 1, written.salt()).text());
        assertRefused("run a newer lhstore");
    }

    private void assertRefused(String cause) {
        assertThatThrownBy(() -> DataFolder.open(path, MEMORY_BYTES, 0))
                .isInstanceOf(UnusableFolderException.class)
                .hasMessageContaining(cause)
                .hasMessageContaining("The data was kept");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lhstore folder 2\n", "lhstore data format 1\nsomething new\n"})
    void refusesAFormatFileThatItCannotRead(String text) throws IOException {
        fill();
        Files.writeString(files("FORMAT").getFirst(), text);
        assertRefused("FORMAT");
    }

    @Test
    void refusesAColumnFamilyThatItDoesNotKnow() throws Exception {
        fill();
        Database database = new Database(path.resolve("current/rows"), MEMORY_BYTES, new Disk(path), false);
        database.rocks.createColumnFamily(new ColumnFamilyDescriptor("newer".getBytes(UTF_8)));
        database.close(() -> {});
        assertRefused("newer");
    }

    @Test
    void refusesRowsThatWereWrittenWithOtherOptions() throws Exception {
        fill();
        Disk.deleteTree(path.resolve("current/rows"));
        RocksDB.open(path.resolve("current/rows").toString()).close();
        assertRefused("timestamps");
    }

    /** A table ends with its format's version, and eight bytes of magic. */
    @Test
    void writesThePinnedTableFormatAndRefusesANewerOne() throws IOException {
        fill();
        deleteWhatRepairs();
        Path table = files(".*\\.sst").getFirst();
        byte[] intact = Files.readAllBytes(table);
        assertThat(intact[intact.length - 12]).isEqualTo((byte) 7);
        FaultyDisk.overwrite(table, intact.length - 12, new byte[] {99});
        assertRefused("format_version");
        Files.write(table, intact);
        checkContents();
    }

    @Test
    void startsEmptyOnceItsContentsAreSetAside() throws IOException {
        for (int time = 0; time < 2; time++) {
            fill();
            assertThat(DataFolder.setAside(path).resolve("FORMAT")).exists();
            DataFolder open = folder.reopen(path);
            assertThat(open.wasEmpty()).isTrue();
            assertThat(open.rows().sequence()).isZero();
            assertThat(replay(open.log(), 0)).isEmpty();
        }
    }

    @Test
    void aSecondDamageKeepsWhatTheFirstSetAside() throws IOException {
        fill();
        Path first = DataFolder.setAside(path);
        folder.reopen(path);
        folder.close();
        Path second = DataFolder.setAside(path);
        assertThat(folder.reopen(path).damagedData()).map(DamagedData::path).containsExactly(first, second);
        folder.close();
        copyTree(first, path.resolve("current"));
        assertThat(folder.reopen(path).rows().checkpoint()).isEqualTo(CHECKPOINT);
    }

    @Test
    void anOldLogBesideNewRowsIsDamage() throws IOException {
        fill();
        Path log = files("log").getFirst();
        copyTree(log, scratch.resolve("old"));
        Path end = files("LOG_END").getFirst();
        byte[] oldEnd = Files.readAllBytes(end);
        DataFolder open = folder.reopen(path);
        replay(open.log(), 1);
        open.log().append(batch(2, 100_000));
        open.rows().write(2, List.of());
        open.rows().flush();
        folder.close();
        copyTree(scratch.resolve("old"), log);
        assertThatThrownBy(() -> replay(folder.reopen(path).log(), 1)).isInstanceOf(DamagedException.class);
        Files.write(end, oldEnd);
        assertThatThrownBy(this::checkContents).isInstanceOf(DamagedException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {".*\\.sst", ".*\\.values", "MANIFEST.*", "FORMAT", "log", "rows", "values"})
    void aMissingPartIsDamage(String pattern) throws IOException {
        fill();
        deleteWhatRepairs();
        Disk.deleteTree(files(pattern).getFirst());
        assertThatThrownBy(this::checkContents).isInstanceOfAny(damageIn(pattern));
    }

    /** A table has either rows or the node's own state. */
    private static Class<?>[] damageIn(String pattern) {
        return switch (pattern) {
            case ".*\\.sst" -> new Class<?>[] {HoleException.class, DamagedException.class};
            case ".*\\.values" -> new Class<?>[] {HoleException.class};
            default -> new Class<?>[] {DamagedException.class};
        };
    }

    /** Writes over a value until the cleaner has retired the first file, which the safe point still needs. */
    private Path retireTheFirstValueFile() throws IOException {
        Rows rows = folder.reopen(path).rows();
        for (int i = 1; i <= 400; i++) {
            rows.write(i, List.of(version(key("row", ""), 10L * i, "v".repeat(10_000))));
        }
        rows.write(400, List.of(new SaveCheckpoint(Encoding.of(new byte[0]))));
        rows.flush();
        // After a restart the cleaner no longer knows that the garbage is recent.
        rows = folder.reopen(path).rows();
        for (int call = 0; call < 10; call++) {
            rows.collect(5);
        }
        rows.flush();
        return files("1\\.values").getFirst();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRetiredValueFileThatIsLostOrCutShortIsDamage(boolean lost) throws IOException {
        Path retired = retireTheFirstValueFile();
        assertThat(folder.reopen(path).rows().read(key("row", ""), 11)).isNotNull();
        folder.close();
        if (lost) {
            Files.delete(retired);
        } else {
            FaultyDisk.truncate(retired, 5000);
        }
        assertThatThrownBy(() -> folder.reopen(path).rows().read(key("row", ""), 11))
                .isInstanceOf(HoleException.class);
    }

    @Test
    void aValueFileThatWasFreedSinceTheLastFlushIsNoDamage() throws IOException {
        Path retired = retireTheFirstValueFile();
        folder.reopen(path).rows().collect(1 << 20);
        folder.close();
        Files.deleteIfExists(retired);
        assertThat(folder.reopen(path).rows().read(key("row", ""), 1 << 20))
                .isEqualTo(version(key("row", ""), 4000, "v".repeat(10_000)));
    }

    /** A link to itself stands for a missing permission, which would not stop root. */
    @ParameterizedTest
    @ValueSource(strings = {".*\\.sst", ".*\\.values", "FORMAT", "log", "rows", "values"})
    void aPartThatCannotBeReachedIsNoDamage(String pattern) throws IOException {
        fill();
        Path part = files(pattern).getFirst();
        Path aside = Files.move(part, scratch.resolve("aside"));
        Files.createSymbolicLink(part, part);
        assertThatThrownBy(this::checkContents).isInstanceOf(UncheckedIOException.class);
        Files.delete(part);
        Files.move(aside, part);
        checkContents();
    }

    @ParameterizedTest
    @ValueSource(strings = {".*\\.sst", ".*\\.values"})
    void aFileThatIsCutShortIsDamage(String pattern) throws IOException {
        fill();
        deleteWhatRepairs();
        Path file = files(pattern).getFirst();
        FaultyDisk.truncate(file, Files.size(file) - 1);
        assertThatThrownBy(this::checkContents).isInstanceOfAny(damageIn(pattern));
    }

    /** A bit that nothing reads may flip unnoticed, so the test is that no answer changes and most are noticed. */
    @ParameterizedTest
    @ValueSource(strings = {".*\\.sst", ".*\\.values", "MANIFEST.*"})
    void aFlippedBitIsDamageOrHarmless(String pattern) throws IOException {
        fill();
        deleteWhatRepairs();
        Path intact = scratch.resolve("intact");
        copyTree(path, intact);
        Random random = new Random(3);
        int noticed = 0;
        int flips = Integer.getInteger("flips", 24);
        for (int flip = 0; flip < flips; flip++) {
            List<Path> files = files(pattern);
            Path file = files.get(random.nextInt(files.size()));
            FaultyDisk.flipBit(file, random.nextLong(Files.size(file)), random.nextInt(8));
            try {
                checkContents();
            } catch (DamagedException | HoleException e) {
                noticed++;
            } catch (UncheckedIOException doubt) {
                assertThat(doubt).hasMessageContaining("The data was kept");
            }
            folder.close();
            copyTree(intact, path);
        }
        assertThat(noticed).isGreaterThan(flips / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 5 << 20, 33 << 20})
    void threeLostPagesOfACheckpointCostNothing(int bytes) throws IOException {
        byte[] checkpoint = new byte[bytes];
        new Random(1).nextBytes(checkpoint);
        Rows rows = folder.reopen(path).rows();
        rows.write(1, List.of(new SaveCheckpoint(Encoding.of(checkpoint))));
        rows.flush();
        folder.close();
        for (Path file : files(bytes < 1 << 20 ? ".*\\.sst" : ".*\\.checkpoint")) {
            for (int page : List.of(0, 7, bytes / 4096 - 1)) {
                FaultyDisk.overwrite(file, page * 4096L, new byte[4096]);
            }
        }
        if (bytes > 32 << 20) {
            assertThatThrownBy(folder.reopen(path).rows()::checkpoint).isInstanceOf(DamagedException.class);
            folder.close();
            assertThat(DataFolder.repair(path)).isTrue();
        }
        assertThat(folder.reopen(path).rows().checkpoint().equals(ByteString.copyFrom(checkpoint)))
                .isTrue();
    }

    @Test
    void noRowsBecomeDurableAfterAFailedSyncOfValues() throws IOException {
        folder.reopen(path);
        folder.close();
        FaultyDisk disk = new FaultyDisk(path);
        try (RocksRows rows = RocksRows.open(path.resolve("current"), MEMORY_BYTES, disk)) {
            rows.write(1, contents());
            disk.failNextSync.set(true);
            assertThatThrownBy(rows::flush).hasMessageContaining("Input/output error");
            assertThatThrownBy(rows::flush).hasMessageContaining("Input/output error");
            assertThatThrownBy(() -> rows.write(2, List.of())).hasMessageContaining("Input/output error");
        }
        assertThat(folder.reopen(path).rows().sequence()).isZero();
    }
}
