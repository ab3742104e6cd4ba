package io.lhstore.storage;

import static io.lhstore.core.io.LogContract.batch;
import static io.lhstore.core.io.LogContract.batches;
import static io.lhstore.core.io.LogContract.replay;
import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange.SaveCheckpoint;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to one file of a stopped node, it refuses to start, finds damage, or holds every commit. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpoiledFilesTest {
    private static final int BATCHES = 38;
    private static final int BATCH_BYTES = 100_000;

    @AutoClose
    private final TestFolder folder = new TestFolder();

    private final Map<Path, byte[]> intact = new LinkedHashMap<>();

    @TempDir
    Path path;

    private static Version row(int sequence) {
        return version(key("row" + sequence, ""), 10L * sequence, "v".repeat(sequence % 2 == 0 ? 5 : 3000));
    }

    /** Two checkpoints, a segment that is in its second use, and commits that only the log holds. */
    @BeforeEach
    void fill() throws IOException {
        DataFolder open = folder.reopen(path);
        replay(open.log(), 0);
        for (int sequence = 1; sequence <= BATCHES; sequence++) {
            open.log().append(batch(sequence, BATCH_BYTES));
            open.rows().write(sequence, List.of(row(sequence)));
            if (sequence == 8 || sequence == 16) {
                byte[] checkpoint = Integer.toString(sequence).getBytes(UTF_8);
                open.rows().write(sequence, List.of(new SaveCheckpoint(Encoding.of(checkpoint))));
                open.rows().flush();
                open.log().dropThrough(sequence);
            }
        }
        folder.close();
        for (Path file : files()) {
            intact.put(file, Files.readAllBytes(file));
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> tree = Files.walk(path)) {
            return tree.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private void mend() throws IOException {
        folder.close();
        for (Path file : files()) {
            Files.delete(file);
        }
        for (Map.Entry<Path, byte[]> file : intact.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
    }

    private void assertHoldsEveryCommit(String after) {
        DataFolder open = folder.reopen(path);
        int checkpoint = Integer.parseInt("0" + open.rows().checkpoint().toStringUtf8());
        assertThat(replay(open.log(), checkpoint).equals(batches(checkpoint + 1, BATCHES, BATCH_BYTES)))
                .as("the log is whole after %s", after)
                .isTrue();
        for (int sequence = 1; sequence <= checkpoint; sequence++) {
            assertThat(open.rows().read(row(sequence).key(), Long.MAX_VALUE))
                    .as(after)
                    .isEqualTo(row(sequence));
        }
    }

    private void assertNoticedOrHarmless(String fault) throws IOException {
        try {
            assertHoldsEveryCommit(fault);
        } catch (DamagedException refilled) {
            assertThat(refilled).hasMessageContaining(path.toRealPath().toString());
        } catch (HoleException mended) {
            assertThat(fault).containsAnyOf(".sst", ".values");
        } catch (UncheckedIOException refusal) {
            assertThat(refusal).as(fault).hasMessageContaining("The data was kept");
        }
        mend();
    }

    @Test
    void eachFileIsDeleted() throws IOException {
        for (Path file : intact.keySet()) {
            Files.delete(file);
            assertNoticedOrHarmless("deleting " + file);
        }
        assertHoldsEveryCommit("nothing");
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.3, 0.9})
    void eachFileIsCutShort(double share) throws IOException {
        for (Path file : intact.keySet()) {
            FaultyDisk.truncate(file, (long) (share * (double) Files.size(file)));
            assertNoticedOrHarmless("cutting " + file);
        }
    }

    @Test
    void twoLostSectorsInTheLastBatchAreDamage() throws IOException {
        String last = new String(batch(BATCHES, BATCH_BYTES).toByteArray(), ISO_8859_1);
        for (Map.Entry<Path, byte[]> file : intact.entrySet()) {
            int at = new String(file.getValue(), ISO_8859_1).indexOf(last);
            if (at >= 0) {
                FaultyDisk.overwrite(file.getKey(), at + BATCH_BYTES / 2, new byte[8192]);
            }
        }
        assertThatThrownBy(() -> assertHoldsEveryCommit("a lost sector")).isInstanceOf(DamagedException.class);
    }

    /** RocksDB would take a record that seems to reach beyond the file for a torn one, and delete its tables. */
    @Test
    void aFlippedBitInTheLengthOfAManifestsRecordCostsNothing() throws IOException {
        Path manifest = manifest();
        ByteBuffer records = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at < records.limit(); at += 7 + records.getShort(at + 4)) {
            FaultyDisk.flipBit(manifest, at + 5, 5);
            assertHoldsEveryCommit("a flip at " + at);
            mend();
        }
    }

    @Test
    void aFlippedBitInEachTableWithACheckpointCostsNothing() throws IOException {
        for (double share : new double[] {0, 0.1, 0.5, 0.999}) {
            List<Path> tables = intact.keySet().stream()
                    .filter(file -> file.toString().endsWith(".sst"))
                    .filter(file -> new String(intact.get(file), ISO_8859_1).contains("state"))
                    .toList();
            assertThat(tables).isNotEmpty();
            for (Path table : tables) {
                FaultyDisk.flipBit(table, (long) (share * (double) Files.size(table)), 3);
            }
            assertHoldsEveryCommit("flips at " + share);
            mend();
        }
    }

    @Test
    void theFileThatNamesTheManifestMayBeSpoiledOrLost() throws IOException {
        Path current = path.resolve("current/rows/CURRENT");
        int length = intact.get(current).length;
        for (int at : new int[] {0, length - 2, length - 1}) {
            FaultyDisk.flipBit(current, at, 0);
            assertHoldsEveryCommit("a flip at " + at);
            mend();
        }
        Files.delete(current);
        assertHoldsEveryCommit("its loss");
    }

    @Test
    void theManifestOrItsCopyMayBeLostOrSpoiledAtItsEnd() throws IOException {
        for (Path file : List.of(manifest(), copyOf(manifest()))) {
            FaultyDisk.overwrite(file, Files.size(file) - 600, new byte[600]);
            assertHoldsEveryCommit("zeros");
            mend();
            FaultyDisk.truncate(file, Files.size(file) / 2);
            assertHoldsEveryCommit("a cut");
            mend();
            Files.delete(file);
            assertHoldsEveryCommit("its loss");
            mend();
        }
    }

    @Test
    void theManifestsCopyHasAFlushOnceThatHasReturned() throws IOException {
        Disk.deleteTree(path.resolve("current"));
        DataFolder open = folder.reopen(path);
        open.rows().write(99, List.of(row(99)));
        open.rows().flush();
        byte[] atTheCrash = Files.readAllBytes(copyOf(manifest()));
        folder.close();
        Files.write(copyOf(manifest()), atTheCrash);
        FaultyDisk.truncate(manifest(), 0);
        assertThat(folder.reopen(path).rows().sequence()).isEqualTo(99);
    }

    @ParameterizedTest(name = "its copy too: {0}")
    @ValueSource(booleans = {false, true})
    void aManifestThatIsDeletedUnderARunningNodeReturnsWhole(boolean withItsCopy) throws IOException {
        Disk.deleteTree(path.resolve("current"));
        DataFolder open = folder.reopen(path);
        Path manifest = manifest();
        Files.delete(manifest);
        if (withItsCopy) {
            Files.delete(copyOf(manifest));
        }
        open.rows().write(99, List.of(row(99)));
        open.rows().flush();
        byte[] atTheCrash = Files.readAllBytes(copyOf(manifest));
        // Unlike a crash, a closing writes a new manifest.
        folder.close();
        Files.delete(manifest());
        Files.writeString(manifest.resolveSibling("CURRENT"), manifest.getFileName() + "\n");
        Files.write(copyOf(manifest), atTheCrash);
        assertThat(folder.reopen(path).rows().sequence()).isEqualTo(99);
    }

    private static Path copyOf(Path manifest) {
        return Path.of(manifest.toString().replace("MANIFEST", "COPY"));
    }

    private Path manifest() throws IOException {
        return Disk.list(path.resolve("current/rows")).stream()
                .filter(file -> file.getFileName().toString().startsWith("MANIFEST"))
                .findFirst()
                .orElseThrow();
    }

    /** No version or option explains that, so the node must not wait for an operator. */
    @Test
    void aManifestThatIsCutShortIsDamageOrHarmless() throws IOException {
        Path manifest = manifest();
        ByteBuffer records = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at < records.limit(); at += 7 + records.getShort(at + 4)) {
            for (int length : new int[] {at, at + 8}) {
                Files.delete(copyOf(manifest));
                FaultyDisk.truncate(manifest, length);
                try {
                    assertHoldsEveryCommit("a cut at " + length);
                } catch (DamagedException refilled) {
                    assertThat(refilled).hasMessageContaining(path.toRealPath().toString());
                }
                mend();
            }
        }
    }

    /** A record has a checksum (4), a length (2) and a type (1). At some types RocksDB's reader never moves on. */
    @Test
    void withoutItsCopyAFlippedBitInTheTypeOfAManifestsRecordIsDamage() throws IOException {
        Path manifest = manifest();
        ByteBuffer records = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at < records.limit(); at += 7 + records.getShort(at + 4)) {
            Files.delete(copyOf(manifest));
            FaultyDisk.flipBit(manifest, at + 6, 2);
            assertThatThrownBy(() -> folder.reopen(path)).isInstanceOf(DamagedException.class);
            mend();
        }
    }
}
