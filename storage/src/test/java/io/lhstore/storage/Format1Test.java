package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange.SaveCheckpoint;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.State;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** In format 1 a value file holds keys from anywhere, and its range is not saved. */
class Format1Test {
    private static final int KEYS = 20_000;

    @AutoClose
    private final TestFolder folder = new TestFolder();

    @TempDir
    Path path;

    private final long[] commits = new long[KEYS];

    private Version newest(int i) {
        return version(
                key("row" + i, ""),
                commits[i],
                (i + ":" + commits[i] + " ").repeat(400).substring(0, 1400));
    }

    private void write(Rows rows, IntStream keys, long commit) {
        keys.forEach(i -> {
            commits[i] = commit;
            rows.write(1, List.of(newest(i)));
        });
        rows.write(1, List.of(new SaveCheckpoint(Encoding.of(new byte[0]))));
        rows.flush();
    }

    private void forgetRanges() throws Exception {
        folder.close();
        Database database = new Database(path.resolve("current/rows"), TestFolder.MEMORY_BYTES, new Disk(path), false);
        database.rocks.delete(database.state, State.VALUE_RANGES.key());
        database.flush();
        database.close(() -> {});
    }

    @Test
    @Timeout(120)
    void itsValueFilesAreCleanedAwayThroughCrashes() throws Exception {
        Rows rows = folder.reopen(path).rows();
        write(rows, IntStream.range(0, KEYS), 10);
        for (long commit = 20; commit <= 60; commit += 10) {
            write(rows, IntStream.range(0, KEYS).filter(i -> i % 3 != 0), commit);
        }
        forgetRanges();

        long safePoint = 1 << 20;
        for (int calls = 1; Files.exists(path.resolve("current/values/1.values")); calls *= 2) {
            // Closing loses all that was not flushed.
            rows = folder.reopen(path).rows();
            for (int call = 0; call < calls; call++) {
                rows.collect(safePoint++);
            }
            for (int i = 0; i < KEYS; i++) {
                assertThat(rows.read(key("row" + i, ""), safePoint)).isEqualTo(newest(i));
            }
        }
    }
}
