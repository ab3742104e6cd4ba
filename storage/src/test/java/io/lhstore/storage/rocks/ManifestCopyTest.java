package io.lhstore.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.storage.TestFolder;
import io.lhstore.storage.os.Disk;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractEventListener.EnabledEventCallback;
import org.rocksdb.TableFileDeletionInfo;
import org.rocksdb.WriteBatch;

@Isolated("It counts the threads of the whole JVM")
@Timeout(120)
class ManifestCopyTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itHasACompactionBeforeAnyOldTableGoes(boolean namesItsTables, @TempDir Path path) throws Exception {
        NativeLibrary.load(path.resolve("unpacked"));
        Path folder = path.resolve("rows");
        BlockingQueue<Long> bytesAtDeletions = new LinkedBlockingQueue<>();
        try (AbstractEventListener listener = new AbstractEventListener(EnabledEventCallback.ON_TABLE_FILE_DELETED) {
            @Override
            public void onTableFileDeleted(TableFileDeletionInfo table) {
                bytesAtDeletions.add(bytesOfCopy(folder));
            }
        }) {
            Database database = new Database(folder, TestFolder.MEMORY_BYTES, new Disk(path), true, listener);
            try {
                for (int tables = namesItsTables ? 1 : 2; tables > 0; tables--) {
                    try (WriteBatch batch = new WriteBatch()) {
                        batch.put(database.notes, new byte[20], new byte[20]);
                        batch.put(database.notes, new byte[21], new byte[20]);
                        database.write(batch, 0);
                    }
                    database.flush();
                }
                long before = bytesOfCopy(folder);
                if (namesItsTables) {
                    assertThat(database.rewrite(
                                    Table.list(database.rocks, folder).getFirst()))
                            .isTrue();
                } else {
                    database.rocks.compactRange(database.notes);
                }
                assertThat(bytesAtDeletions.take()).isGreaterThan(before);
            } finally {
                database.close(() -> {});
            }
        }
    }

    /** The JVM counts a native thread as started each time that it comes in to run a listener. */
    @Test
    void noThreadOfRocksDbEntersTheJvmForIt(@TempDir Path path) throws Exception {
        Path folder = path.resolve("rows");
        Database database = new Database(folder, TestFolder.MEMORY_BYTES, new Disk(path), true);
        try {
            int compactions = 40;
            long started = ManagementFactory.getThreadMXBean().getTotalStartedThreadCount();
            for (int i = 0; i < compactions; i++) {
                try (WriteBatch batch = new WriteBatch()) {
                    batch.put(database.notes, new byte[20], new byte[20]);
                    database.write(batch, 0);
                }
                database.flush();
                long before = bytesOfCopy(folder);
                database.rocks.compactRange(database.notes);
                assertThat(bytesOfCopy(folder)).isGreaterThan(before);
            }
            assertThat(ManagementFactory.getThreadMXBean().getTotalStartedThreadCount() - started)
                    .isLessThan(compactions / 2);
        } finally {
            database.close(() -> {});
        }
    }

    private static long bytesOfCopy(Path folder) {
        return folder.toFile()
                .listFiles((_, name) -> name.startsWith("COPY"))[0]
                .length();
    }
}
