package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.storage.kept.KeptFiles;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.parity.Parity;
import io.lhstore.storage.parity.ParityFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RescueTest implements Rescue.Reader {
    private static final Range MOVED_AWAY = Range.of(3, 2);

    private final List<Version> rescued = new ArrayList<>();
    private final List<ByteString> lostValues = new ArrayList<>();
    private final List<Range> lostRanges = new ArrayList<>();
    private final List<String> doubts = new ArrayList<>();
    private List<Version> live;
    private Path damaged;

    @Override
    public void read(Version version) {
        rescued.add(version);
    }

    @Override
    public void lostValue(ByteString key) {
        lostValues.add(key);
    }

    @Override
    public void lostKeys(Range range) {
        lostRanges.add(range);
    }

    @Override
    public void doubt(String reason) {
        doubts.add(reason);
    }

    private static List<Version> rows(long commit) {
        return IntStream.range(0, 4000)
                .mapToObj(i -> version(key("row" + i, ""), commit, (commit + "/" + i).repeat(i % 100 == 0 ? 500 : 1)))
                .sorted(Comparator.comparing(Version::key, Keys.ORDER))
                .toList();
    }

    private static List<Version> outside(Range range, List<Version> versions) {
        return versions.stream()
                .filter(version -> !range.contains(Keys.position(version.key())))
                .toList();
    }

    /** Every key is written twice, one is deleted, a bucket moves away, and the log and the state are lost. */
    @BeforeEach
    void setAside(@TempDir Path path) throws IOException {
        try (TestFolder folder = new TestFolder()) {
            Rows rows = folder.reopen(path).rows();
            rows.write(1, List.copyOf(rows(10)));
            rows.flush();
            rows.write(2, List.copyOf(rows(20)));
            rows.flush();
            live = outside(MOVED_AWAY, rows(20).subList(1, 4000));
            rows.write(
                    3, List.of(new Version(rows(20).getFirst().key(), 29, 30, null), new RowChange.Clear(MOVED_AWAY)));
            rows.flush();
        }
        damaged = DataFolder.setAside(path);
        Disk.deleteTree(damaged.resolve("log"));
        for (Path file : Disk.list(damaged.resolve("rows"))) {
            if (file.toString().endsWith(".sst")
                    && !Files.readString(file, ISO_8859_1).contains("default")) {
                Files.delete(file);
            }
        }
    }

    @Test
    void givesTheNewestValueOfEachLiveKeyAndChangesNothing() throws IOException {
        List<Path> files = Disk.list(damaged.resolve("rows"));
        Rescue.read(damaged, Range.ALL, this);
        assertThat(rescued).isEqualTo(live);
        assertThat(lostValues).isEmpty();
        assertThat(lostRanges).isEmpty();
        assertThat(Disk.list(damaged.resolve("rows"))).isEqualTo(files);

        rescued.clear();
        Rescue.read(damaged, Range.of(1, 1), this);
        assertThat(rescued).isEqualTo(outside(Range.of(0, 1), live));
    }

    @Test
    void holesThatAreUnreadableDoNotPassForNone() throws IOException {
        Rescue.read(damaged, Range.ALL, this);
        assertThat(doubts).contains("the list of keys that were damaged earlier is unreadable");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutManifestDoesNotPassForWhole(boolean wasStarted, @TempDir Path path) throws IOException {
        Path contents = path.resolve("current");
        try (TestFolder folder = new TestFolder()) {
            DataFolder open = folder.reopen(path);
            open.log().replay(0, _ -> {});
            Path manifest = contents.resolve(
                    "rows", Files.readString(contents.resolve("rows/CURRENT")).strip());
            long firstSize = 0;
            for (int sequence = 1; sequence <= 5; sequence++) {
                open.log().startAfresh();
                open.log().append(LogBatch.newBuilder().setSequence(sequence).build());
                open.log().dropThrough(sequence);
                if (sequence % 4 == 1) {
                    open.rows().write(sequence, List.of(version(key("row", ""), 10L * sequence, "value")));
                    open.rows().flush();
                    firstSize = firstSize == 0 ? Files.size(manifest) : firstSize;
                }
            }
            open.close();
            Rescue.read(contents, Range.ALL, this);
            assertThat(doubts).isEmpty();

            FaultyDisk.truncate(manifest, firstSize + 20);
            Rescue.read(contents, Range.ALL, this);
            assertThat(rescued).map(Version::commit).as("with its copy").containsExactly(50L, 50L);
            assertThat(doubts).isEmpty();

            Files.delete(Path.of(manifest.toString().replace("MANIFEST", "COPY")));
            if (wasStarted) {
                folder.reopen(path);
            }
        }
        Rescue.read(contents, Range.ALL, this);
        assertThat(doubts).contains("the tables are older than the start of the log");
    }

    @Test
    void inAFolderOfFormat5ItsParityShowsTheCut(@TempDir Path path) throws IOException {
        try (TestFolder folder = new TestFolder()) {
            folder.reopen(path);
        }
        Path contents = path.resolve("current");
        String manifest =
                "rows/" + Files.readString(contents.resolve("rows/CURRENT")).strip();
        Files.deleteIfExists(contents.resolve(manifest.replace("MANIFEST", "COPY")));
        ByteBuffer list = ByteBuffer.allocate(14 + manifest.length() + Parity.BYTES)
                .putShort((short) manifest.length())
                .put(manifest.getBytes(UTF_8))
                .putInt((int) Files.size(contents.resolve(manifest)) + 1)
                .put(new byte[Integer.BYTES + Parity.BYTES]);
        list.putInt(Parity.checksum(list.slice(0, list.position())));
        Files.write(contents.resolve(ParityFile.NAME), list.array());

        Rescue.read(contents, Range.ALL, this);

        assertThat(doubts).contains("the list of tables is cut short");
    }

    @Test
    void commitsReachTheTablesWithinAMinuteUnderAHold(@TempDir Path path) throws IOException {
        Version later = version(key("row", ""), 20, "later");
        try (TestFolder folder = new TestFolder()) {
            Rows rows = folder.reopen(path).rows();
            rows.write(1, List.of(version(later.key(), 10, "earlier")));
            for (int second = 1; second <= 62; second++) {
                rows.collect(1);
                rows.erase(1000L * second, 86_400_000);
                if (second == 2) {
                    rows.write(2, List.of(later));
                }
            }
        }
        Rescue.read(DataFolder.setAside(path), Range.ALL, this);
        assertThat(rescued).containsExactly(later);
    }

    @Test
    void keptRowsOutlastARestartAndTheirDamageCostsOneChunk(@TempDir Path folder) throws IOException {
        KeptRows.Copy copy = new KeptRows.Copy(1, Range.ALL, 7);
        KeptFiles kept = new KeptFiles(folder);
        kept.append(copy, List.of(version(live.getFirst().key(), 10, "older")));
        kept.append(copy, List.copyOf(live.subList(0, 1000)));
        kept.append(copy, List.copyOf(live.subList(1000, 2000)));
        kept.append(copy, List.copyOf(live.subList(2000, live.size())));
        kept.append(copy, List.of());
        kept.append(new KeptRows.Copy(2, Range.ALL, 8), List.copyOf(live));

        assertThat(new KeptFiles(folder).list()).containsExactly(copy);
        assertThat(Disk.list(folder)).hasSize(1);
        assertThat(kept.read(copy, Span.of(live.getLast().key())).next(1)).containsExactly(live.getLast());
        Path file = Disk.list(folder).getFirst();
        FaultyDisk.flipBit(file, Files.size(file) / 2, 0);
        Rescue.read(file, Range.ALL, this);
        assertThat(rescued).hasSize(live.size() - 1000).isEqualTo(outside(lostRanges.getFirst(), live));
        kept.remove(copy);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void namesWhatIsUnreadableAndGivesNoOlderValueForIt() throws IOException {
        Path newer = Disk.list(damaged.resolve("rows")).stream()
                .filter(file ->
                        file.toString().endsWith(".sst") && file.toFile().length() > 50_000)
                .toList()
                .getLast();
        FaultyDisk.flipBit(newer, Files.size(newer) / 3, 0);
        Disk.deleteTree(damaged.resolve("values"));
        Rescue.read(damaged, Range.ALL, this);

        assertThat(lostRanges).hasSize(1);
        assertThat(live).containsAll(rescued);
        assertThat(rescued).hasSizeGreaterThan(live.size() * 3 / 4);
        assertThat(lostValues).isNotEmpty();
        assertThat(outside(lostRanges.getFirst(), live))
                .allMatch(version -> rescued.contains(version) != lostValues.contains(version.key()));
    }
}
