package io.lhstore.storage;

import static io.lhstore.core.io.LogContract.batch;
import static io.lhstore.core.io.LogContract.replay;
import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.SaveCheckpoint;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills the file system that {@code SMALL_DISK} names, which must be its own. CI mounts one, and docs/internals/testing.md says how. */
@EnabledIfEnvironmentVariable(named = "SMALL_DISK", matches = ".+")
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class FullDiskTest {
    private static final int ROWS = 30_000;
    private static final long STAGE_BYTES = TestFolder.MEMORY_BYTES / 12;
    private static final int LESS_THAN_A_STAGE = 1 << 20;

    private final TestFolder folder = new TestFolder();
    private final Random random = new Random(1);
    private Path path;
    private Path filler;
    private DataFolder open;

    @BeforeEach
    void open() throws IOException {
        path = Files.createTempDirectory(Path.of(System.getenv("SMALL_DISK")), "data");
        filler = path.resolveSibling("filler");
        open = folder.reopen(path);
        replay(open.log(), 0);
    }

    @AfterEach
    void close() throws IOException {
        folder.close();
        Files.deleteIfExists(filler);
        Disk.deleteTree(path);
    }

    private OutputStream openFiller() throws IOException {
        return Files.newOutputStream(filler, CREATE, APPEND);
    }

    private void fillDisk() throws IOException {
        try (OutputStream out = openFiller()) {
            assertThatThrownBy(() -> {
                        while (true) {
                            out.write(new byte[4096]);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    /**
     * A node gives a little room back when it ends a compaction, and when it replaces its options to fit the free space.
     * So the last bytes are taken only once it has done both.
     */
    private void fillDiskForGood() throws Exception {
        while (metric("rows_compaction_pending_bytes") > 0
                || metric("rows_compactions_running") > 0
                || tableBytes() > metric("rows_table_file_bytes")) {
            Thread.sleep(10);
        }
        try (OutputStream out = openFiller()) {
            while (metric("disk_free_bytes") > LESS_THAN_A_STAGE) {
                out.write(new byte[LESS_THAN_A_STAGE / 2]);
            }
        }
        while (metric("rows_first_level_bytes") * 2 / 3 > STAGE_BYTES) {
            Thread.sleep(10);
        }
        fillDisk();
    }

    private long metric(String name) {
        return open.metrics().get(name);
    }

    private long tableBytes() {
        File[] tables = path.resolve("current/rows").toFile().listFiles((_, name) -> name.contains(".sst"));
        return Arrays.stream(tables).mapToLong(File::length).sum();
    }

    private static Version row(int i, long commit, int bytes) {
        return version(key("row" + i, ""), commit, "v".repeat(bytes));
    }

    private void writeAndFlush(long commit, int bytes) {
        open.rows()
                .write(
                        0,
                        IntStream.range(0, ROWS)
                                .<RowChange>mapToObj(i -> row(i, commit, bytes))
                                .toList());
        open.rows().write(0, List.of(new SaveCheckpoint(Encoding.of(("at " + commit).getBytes(UTF_8)))));
        open.rows().flush();
    }

    private void check(long before, long commit, int bytes) {
        for (int i = 0; i < ROWS; i += 7) {
            assertThat(open.rows().read(key("row" + i, ""), before)).isEqualTo(row(i, commit, bytes));
        }
    }

    private static CompletableFuture<?> blocked(Runnable work) {
        CompletableFuture<?> task = CompletableFuture.runAsync(work, runnable -> new Thread(runnable).start());
        assertThatThrownBy(() -> task.get(3, SECONDS)).isInstanceOf(TimeoutException.class);
        return task;
    }

    @Test
    void anAppendWaitsForRoom() throws Exception {
        fillDiskForGood();
        CompletableFuture<?> append = blocked(() -> open.log().append(batch(1, 3 << 20)));
        Files.delete(filler);
        append.get();
        assertThat(replay(folder.reopen(path).log(), 0).equals(List.of(batch(1, 3 << 20))))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1500})
    void writesWaitForRoomWhileReadsGoOn(int bytes) throws Exception {
        writeAndFlush(10, bytes);
        fillDiskForGood();
        open.rows().collect(5);
        CompletableFuture<?> write = blocked(() -> writeAndFlush(20, bytes));
        check(11, 10, bytes);
        open.metrics();
        Files.delete(filler);
        write.get();
        open = folder.reopen(path);
        check(11, 10, bytes);
        check(21, 20, bytes);
    }

    /** With less free than one stage, no compaction may begin. By the time that one is due, it would really run out of room. */
    @Test
    void flushesGoOnWhereACompactionWouldNotFit() throws Exception {
        folder.close();
        fillDisk();
        FaultyDisk.truncate(filler, Files.size(filler) - LESS_THAN_A_STAGE);
        open = folder.reopen(path);
        writeElevenTables(100);
        assertThat(metric("rows_level0_tables")).isEqualTo(11);
        assertThat(metric("rows_compaction_pending_bytes"))
                .isGreaterThan(Files.getFileStore(path).getUsableSpace());
        makeRoomAndAwaitCompactions();
    }

    /** Here compactions may begin, and must leave the flushes their room. */
    @Test
    void flushesGoOnBesideCompactionsThatHaveLittleRoom() throws Exception {
        writeATable(20_000);
        Thread.sleep(2000);
        fillDisk();
        FaultyDisk.truncate(filler, Files.size(filler) - (16 << 20));
        writeElevenTables(1500);
        makeRoomAndAwaitCompactions();
    }

    private void writeElevenTables(int rows) throws Exception {
        CompletableFuture.runAsync(() -> {
                    for (int round = 0; round < 11; round++) {
                        writeATable(rows);
                        LockSupport.parkNanos(SECONDS.toNanos(1) / 2);
                    }
                })
                .get(30, SECONDS);
    }

    private void writeATable(int rows) {
        for (int i = 0; i < rows; i++) {
            byte[] noise = new byte[600];
            random.nextBytes(noise);
            ByteString key = key("row" + random.nextLong(), "");
            open.rows().write(0, List.of(new Version(key, 9, 10, ByteString.copyFrom(noise))));
        }
        open.rows().flush();
    }

    private void makeRoomAndAwaitCompactions() throws Exception {
        Files.delete(filler);
        while (metric("rows_compaction_pending_bytes") > 0) {
            Thread.sleep(100);
        }
    }

    /** Here the writes fit in memory, so that only the flush meets the full disk. */
    @Test
    void aFlushGoesOnAfterALongTimeWithoutRoom() throws Exception {
        fillDiskForGood();
        open.rows().write(0, List.of(row(1, 10, 200)));
        CompletableFuture<?> flush = blocked(open.rows()::flush);
        Thread.sleep(17_000);
        assertThat(open.rows().holdup()).isEqualTo("the disk is full");
        Files.delete(filler);
        flush.get(30, SECONDS);
        Thread.sleep(1100);
        assertThat(open.rows().holdup()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1500})
    void restartsOnAFullDisk(int bytes) throws Exception {
        writeAndFlush(10, bytes);
        fillDiskForGood();
        CompletableFuture<?> write = blocked(() -> writeAndFlush(20, bytes));
        for (int restart = 0; restart < 3; restart++) {
            folder.close();
            Files.delete(filler);
            fillDisk();
            open = folder.reopen(path);
            assertThat(open.rows().checkpoint().toStringUtf8()).isEqualTo("at 10");
            check(11, 10, bytes);
        }
        assertThatThrownBy(write::get).hasMessageContaining("full");
        Files.delete(filler);
        writeAndFlush(20, bytes);
        check(21, 20, bytes);
    }
}
