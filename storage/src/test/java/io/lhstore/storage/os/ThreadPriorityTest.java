package io.lhstore.storage.os;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.storage.TestFolder;
import io.lhstore.storage.rocks.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("A thread that one of RocksDB's starts for another test would inherit its name.")
class ThreadPriorityTest {
    private static final Path THIS_THREAD = Path.of("/proc/thread-self");
    private static final int NICEST = 19;

    private static int niceOf(Path thread) throws IOException {
        String stat = Files.readString(thread.resolve("stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(") ") + 2).split(" ", -1)[16]);
    }

    private static int niceOf(ThreadPriority urgency) throws Exception {
        try (ExecutorService thread = Executors.newSingleThreadExecutor(urgency.threads("test"))) {
            return thread.submit(() -> niceOf(THIS_THREAD)).get();
        }
    }

    @Test
    void onlyBackgroundThreadsGiveUpPriority() throws Exception {
        int own = niceOf(THIS_THREAD);
        assertThat(niceOf(ThreadPriority.BACKGROUND)).isEqualTo(Math.min(own + 5, NICEST));
        assertThat(niceOf(ThreadPriority.LOOP)).isEqualTo(own);
        assertThat(niceOf(THIS_THREAD)).isEqualTo(own);
    }

    @Test
    void rocksDbFlushesAndCompactsInTheBackground(@TempDir Path folder) throws Exception {
        new Database(folder, TestFolder.MEMORY_BYTES, new Disk(folder), true).close(() -> {});
        List<Integer> nices = new ArrayList<>();
        for (Path thread : Disk.list(Path.of("/proc/self/task"))) {
            try {
                if (Files.readString(thread.resolve("comm")).matches("rocksdb:(low|high)\\s")) {
                    nices.add(niceOf(thread));
                }
            } catch (IOException e) {
                // The thread has ended.
            }
        }
        assertThat(nices).hasSize(4).containsOnly(niceOf(ThreadPriority.BACKGROUND));
    }
}
