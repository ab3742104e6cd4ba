package io.lhstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.TableIds;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The names of ordered tables' rows on RocksDB. The test moves the clock. */
@Timeout(300)
class NameIndexTest {
    private static final long DAY = 86_400_000;
    private static final long PLAIN = TableIds.next(0, 1L << 60, new Random(1));
    private static final long TABLE = TableIds.ordered(PLAIN);
    private static final long NEXT_TABLE = TABLE + 1;

    private final Random random = new Random(1);

    @TempDir
    Path path;

    private RocksRows rows;
    private long now = 1000 * DAY;
    private long time = 10;
    private long safePoint = 1;

    @BeforeEach
    void create() throws IOException {
        Files.createDirectory(path.resolve("rows"));
        RocksRows.create(path, TestFolder.MEMORY_BYTES, new Disk(path));
        open();
    }

    private void open() throws IOException {
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, new Disk(path));
    }

    /** It flushes nothing, so it is a crash. */
    @AfterEach
    void close() {
        rows.close();
    }

    private static ByteString key(long table, String row, String column) {
        return Keys.encode(table, Keys.utf8(row), Keys.utf8(column));
    }

    private Version version(ByteString key, @Nullable String value) {
        long commit = time + 1000;
        time = commit;
        return new Version(key, commit - 1, commit, value == null ? null : ByteString.copyFromUtf8(value));
    }

    private void write(String row, String column, @Nullable String value) {
        rows.write(0, List.of(version(key(TABLE, row, column), value)));
    }

    private List<String> names(String from, @Nullable String to, int limit) {
        ByteString end = to == null ? null : ByteString.copyFromUtf8(to);
        return Objects.requireNonNull(rows.names(TABLE, ByteString.copyFromUtf8(from), end, limit)).stream()
                .map(ByteString::toStringUtf8)
                .toList();
    }

    private List<String> names() {
        return names("", null, Integer.MAX_VALUE);
    }

    private List<String> writeNoisyRows(int count) {
        List<String> written = Stream.generate(() -> HexFormat.of().toHexDigits(random.nextLong())
                        + HexFormat.of().toHexDigits(random.nextLong()))
                .limit(count)
                .toList();
        written.forEach(row -> write(row, "", "value"));
        return written.stream().sorted().toList();
    }

    private void releaseAll() {
        rows.flush();
        time += 1L << 40;
        safePoint = time;
    }

    private void tendUntil(Callable<Boolean> done) throws Exception {
        while (!done.call()) {
            rows.collect(safePoint);
            rows.erase(now, DAY);
            Thread.sleep(1);
        }
    }

    private List<Path> filesWith(String text) throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path file : Disk.list(path.resolve("rows"))) {
            try {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    found.add(file);
                }
            } catch (NoSuchFileException _) {
                // A compaction has just replaced it.
            }
        }
        return found;
    }

    @Test
    void givesOneTablesNamesInOrderFromMemoryAndFiles() {
        Stream.of("b", "d", "é").forEach(row -> write(row, "x", "1"));
        rows.flush();
        Stream.of("c", "", "b").forEach(row -> write(row, "y", "1"));
        rows.write(0, List.of(version(key(PLAIN, "a", ""), "1"), version(key(NEXT_TABLE, "", ""), "1")));

        assertThat(names()).containsExactly("", "b", "c", "d", "é");
        assertThat(names("b", "d", 10)).containsExactly("b", "c");
        assertThat(names("a", null, 2)).containsExactly("b", "c");
        assertThat(names("d", "b", 10)).isEmpty();
        assertThat(rows.names(PLAIN, ByteString.EMPTY, null, 10)).isEmpty();
    }

    @Test
    void aCrashKeepsTheNameOfEveryRowThatItKeeps() throws IOException {
        List<String> flushed = writeNoisyRows(100);
        rows.flush();
        List<String> later = writeNoisyRows(60_000);
        close();
        open();

        List<String> kept = later.stream()
                .filter(row -> rows.read(key(TABLE, row, ""), Long.MAX_VALUE) != null)
                .toList();
        assertThat(new HashSet<>(names()).containsAll(kept)).isTrue();
        assertThat(names()).containsAll(flushed);
    }

    @Test
    void aNameGoesWithItsRowsLastKeyOnceNoSnapshotHasThat() throws Exception {
        Stream.of("gone", "held", "half").forEach(row -> write(row, "a", "1"));
        write("half", "b", "1");
        write("gone", "a", null);
        write("half", "a", null);
        releaseAll();
        write("held", "a", null);

        tendUntil(() -> !names().contains("gone"));
        assertThat(names()).containsExactly("half", "held");
        write("gone", "a", "back");
        assertThat(names()).containsExactly("gone", "half", "held");
    }

    @Test
    void aClearTakesItsNamesAlsoAfterARestartButNotThoseThatComeBack() throws Exception {
        List<String> all = writeNoisyRows(5000);
        Range cleared = Range.of(1, 1);
        List<String> left = new ArrayList<>(all);
        left.removeIf(row -> cleared.contains(Keys.position(key(TABLE, row, ""))));
        String back =
                all.stream().filter(row -> !left.contains(row)).findFirst().orElseThrow();
        rows.write(0, List.of(new RowChange.Clear(cleared)));
        write(back, "", "again");
        left.add(back);
        rows.flush();
        close();
        open();

        tendUntil(() -> names().size() <= left.size());
        assertThat(names()).isEqualTo(left.stream().sorted().toList());
    }

    @Test
    void aMendBringsAndTakesNames() throws Exception {
        write("deleted elsewhere", "", "1");
        rows.flush();
        rows.write(0, List.of(new RowChange.Mend(Span.of(Range.ALL), List.of(version(key(TABLE, "lost", ""), "1")))));
        rows.flush();

        tendUntil(() -> !names().contains("deleted elsewhere"));
        assertThat(names()).containsExactly("lost");
    }

    @Test
    void aRowThatIsWrittenWhileItIsJudgedKeepsItsName() throws Exception {
        for (int round = 0; round < 5; round++) {
            List<String> all = writeNoisyRows(2000);
            rows.write(0, List.of(new RowChange.Clear(Range.ALL)));
            rows.flush();
            CompletableFuture<Void> again =
                    CompletableFuture.runAsync(() -> all.forEach(row -> write(row, "", "again")));
            do {
                rows.erase(now, DAY);
            } while (!again.isDone());
            again.join();
            tendUntil(() -> names().size() <= all.size());
            assertThat(names()).isEqualTo(all);
        }
    }

    @Test
    void aDeletedRowsNameLeavesTheFilesWithinADay() throws Exception {
        List<String> all = writeNoisyRows(3);
        rows.erase(now, DAY);
        rows.flush();
        write(all.getLast(), "", null);
        releaseAll();
        String secret = all.getLast().substring(8, 24);
        assertThat(filesWith(secret)).isNotEmpty();
        tendUntil(() -> names().size() == 2);
        rows.flush();
        close();
        open();
        assertThat(rows.isErasureLate(now + DAY + 1, DAY)).isTrue();

        passHours(23);
        assertThat(filesWith(secret)).isEmpty();
        assertThat(names()).isEqualTo(all.subList(0, 2));
    }

    @Test
    void damagedNamesAreRefusedUntilTheyAreFoundAgainAndCostNoRow() throws Exception {
        List<String> all = writeNoisyRows(2000);
        rows.flush();
        damageNames();

        assertThat(rows.names(TABLE, ByteString.EMPTY, null, Integer.MAX_VALUE)).isNull();
        assertThat(rows.holes().list()).isEmpty();
        close();
        open();
        assertThat(rows.names(TABLE, ByteString.EMPTY, null, 1)).isNull();
        tendUntil(() -> rows.metrics().get("rows_names_rebuilding") == 0);
        close();
        open();
        assertThat(names()).isEqualTo(all);
    }

    private void damageNames() throws IOException {
        close();
        Path table = filesWith("notes").stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .findAny()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(table);
        bytes[bytes.length / 2] ^= 1;
        Files.write(table, bytes);
        open();
    }

    @Test
    void aManifestThatLosesItsEndDoesNotForgetThatNamesWereLost() throws Exception {
        writeNoisyRows(2000);
        rows.flush();
        damageNames();
        assertThat(rows.names(TABLE, ByteString.EMPTY, null, Integer.MAX_VALUE)).isNull();
        rows.collect(safePoint);
        Map<Path, byte[]> before = new HashMap<>();
        for (Path file : Disk.list(path.resolve("rows"))) {
            before.put(file, Files.readAllBytes(file));
        }
        tendUntil(() -> rows.metrics().get("rows_names_rebuilding") == 0);
        close();
        for (Path file : Disk.list(path.resolve("rows"))) {
            Files.delete(file);
        }
        for (Map.Entry<Path, byte[]> file : before.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
        assertThatThrownBy(this::open).isInstanceOf(DamagedException.class);
    }

    @Test
    void aRebuildingThatFindsNoRowIsErasedLikeAnyOther() throws Exception {
        close();
        Files.createFile(path.resolve("lost_names"));
        open();
        tendUntil(() -> rows.metrics().get("rows_names_rebuilding") == 0);

        passHours(30);
        assertThat(rows.isErasureLate(now, DAY)).isFalse();
    }

    @Test
    void erasureIsLateWhileDoubtsHaveWaitedTooLong() throws Exception {
        List<String> all = writeNoisyRows(40_000);
        rows.write(0, List.of(new RowChange.Clear(Range.ALL)));
        all.forEach(row -> write(row, "", "again"));
        rows.flush();
        rows.erase(now, DAY);
        now += DAY + 1;
        // A round of erasure in few calls, which judge only some of the rows.
        for (int step = 0; step < 4; step++) {
            do {
                rows.erase(now, DAY);
                while (rows.metrics().get("erasure_compacting") == 1) {
                    Thread.sleep(1);
                }
            } while (rows.metrics().get("erasure_running") == 1);
        }

        assertThat(rows.isErasureLate(now, DAY)).isTrue();
        tendUntil(() -> !rows.isErasureLate(now, DAY));
    }

    private void passHours(int hours) throws Exception {
        for (int hour = 0; hour < hours; hour++) {
            now += DAY / 24;
            rows.erase(now, DAY);
            tendUntil(() -> rows.metrics().get("erasure_running") == 0);
        }
    }
}
