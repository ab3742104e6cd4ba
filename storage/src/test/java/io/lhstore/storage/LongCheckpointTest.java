package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints that hold the locks of a large transaction. */
class LongCheckpointTest {
    private static final int LONG = 8 << 20;

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path path;

    private volatile boolean failsSyncs;
    private volatile boolean isOverQuota;
    private volatile long freeBytes = 1L << 40;
    private Disk disk;
    private RocksRows rows;

    @BeforeEach
    void create() throws IOException {
        disk = new Disk(path) {
            @Override
            public void syncData(FileChannel file) throws IOException {
                if (failsSyncs) {
                    throw new IOException("broken");
                }
                if (isOverQuota) {
                    throw new IOException("Disk quota exceeded");
                }
                super.syncData(file);
            }

            @Override
            public long freeBytes() {
                return freeBytes;
            }
        };
        Files.createDirectory(path.resolve("rows"));
        RocksRows.create(path, TestFolder.MEMORY_BYTES, disk);
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
    }

    @AfterEach
    void close() {
        disk.stopWaiting();
        rows.close();
    }

    @Test
    void oneNeverPassesThroughRocksDbAndOutlivesARestart() throws IOException {
        ByteString saved = save(LONG);
        assertThat(Disk.bytesIn(path.resolve("rows"))).isLessThan(LONG / 8);

        restart();
        assertThat(rows.checkpoint()).isEqualTo(saved);
    }

    @Test
    void onlyTheNewestKeepsAFile() throws IOException {
        save(LONG);
        restart();
        ByteString second = save(LONG);
        assertThat(files()).hasSize(1);
        assertThat(rows.checkpoint()).isEqualTo(second);

        ByteString brief = save(100);
        assertThat(files()).isEmpty();
        restart();
        assertThat(rows.checkpoint()).isEqualTo(brief);
    }

    @Test
    void theLastOneStaysIfTheNextCannotBeSynced() throws IOException {
        ByteString saved = save(LONG);
        failsSyncs = true;
        assertThatThrownBy(() -> save(LONG)).isInstanceOf(UncheckedIOException.class);

        failsSyncs = false;
        restart();
        assertThat(rows.checkpoint()).isEqualTo(saved);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void oneThatDoesNotFitHoldsUpNeitherRowsNorTheNext(boolean showsInFreeBytes) throws IOException {
        ByteString saved = save(LONG);
        if (showsInFreeBytes) {
            freeBytes = LONG;
        } else {
            isOverQuota = true;
        }
        RowChange.Version row = version(key("row", ""), 10, "v");
        rows.write(1, List.of(row));
        save(LONG);
        assertThat(rows.skippedCheckpoint()).isTrue();
        assertThat(files()).hasSize(1);

        restart();
        assertThat(rows.checkpoint()).isEqualTo(saved);
        assertThat(rows.read(row.key(), 11)).isEqualTo(row);

        save(LONG);
        ByteString brief = save(100);
        assertThat(rows.skippedCheckpoint()).isFalse();
        assertThat(rows.checkpoint()).isEqualTo(brief);
        assertThat(files()).isEmpty();
    }

    @Test
    void aFileThatWasNeverNamedIsRemoved() throws IOException {
        ByteString saved = save(LONG);
        List<Path> named = files();
        Files.write(named.getFirst().resolveSibling("2.checkpoint"), new byte[100]);

        restart();
        assertThat(files()).isEqualTo(named);
        assertThat(rows.checkpoint()).isEqualTo(saved);
    }

    @Test
    void aChangedOrMissingFileIsDamage() throws IOException {
        byte[] bytes = save(LONG).toByteArray();
        bytes[LONG / 2] ^= 1;
        Files.write(files().getFirst(), bytes);
        assertThatThrownBy(rows::checkpoint).isInstanceOf(DamagedException.class);

        Files.delete(files().getFirst());
        assertThatThrownBy(rows::checkpoint).isInstanceOf(DamagedException.class);
    }

    private ByteString save(int bytes) {
        byte[] noise = new byte[bytes];
        random.nextBytes(noise);
        rows.write(0, List.of(new RowChange.SaveCheckpoint(Encoding.of(noise))));
        rows.flush();
        return ByteString.copyFrom(noise);
    }

    private List<Path> files() throws IOException {
        return Disk.list(path.resolve("checkpoints"));
    }

    private void restart() throws IOException {
        rows.close();
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
    }
}
