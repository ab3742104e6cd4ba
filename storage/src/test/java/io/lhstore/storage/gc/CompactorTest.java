package io.lhstore.storage.gc;

import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.storage.TestFolder.MEMORY_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Range;
import io.lhstore.storage.BeforeACompactionWrites;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.DeadRanges;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.WriteBatch;

@Timeout(60)
class CompactorTest {
    /** The compaction is held at its first table until the closing waits for it, so it can't end before that. */
    @Test
    void closingCancelsACompactionThatHasBegun(@TempDir Path path) throws Exception {
        // A listener needs the library, which the first database loads.
        new Database(path.resolve("rows"), MEMORY_BYTES, new Disk(path), true).close(() -> {});
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> goOn = new CompletableFuture<>();
        try (AbstractEventListener listener = new BeforeACompactionWrites(() -> {
            begun.complete(null);
            goOn.join();
        })) {
            Database database = new Database(path.resolve("rows"), 64 * MEMORY_BYTES, new Disk(path), false, listener);
            try {
                for (int table = 1; table <= 3; table++) {
                    writeTable(database, table);
                }
                DeadRanges dead = new DeadRanges();
                dead.add(Range.ALL, 0);
                Compactor compactor = new Compactor(database, () -> {}, dead);
                compactor.consider(1);
                begun.get();

                Thread closing = Thread.ofPlatform().start(compactor::close);
                while (closing.getState() != Thread.State.TIMED_WAITING) {
                    Thread.sleep(1);
                }
                goOn.complete(null);
                closing.join();

                assertThat(database.metrics()).containsEntry("rows_level0_tables", 3L);
            } finally {
                goOn.complete(null);
                database.close(() -> {});
            }
        }
    }

    @Test
    void erasureGoesOnAfterACompactionWasAbandoned(@TempDir Path path) throws Exception {
        Database database = new Database(path.resolve("rows"), 64 * MEMORY_BYTES, new Disk(path), true);
        try (Compactor compactor = new Compactor(database, () -> {}, new DeadRanges())) {
            int table = 0;
            CompletableFuture<Boolean> step;
            // A compaction may finish before it can be abandoned.
            do {
                writeTable(database, ++table);
                writeTable(database, ++table);
                step = compactor.erase(Range.ALL);
                while (!step.isDone() && database.rocks.getLongProperty("rocksdb.num-running-compactions") == 0) {
                    Thread.sleep(1);
                }
                database.rocks.abortAllCompactions();
                database.rocks.resumeAllCompactions();
            } while (step.get());

            assertThat(compactor.erase(Range.ALL).get()).isTrue();
            assertThat(database.metrics()).containsEntry("rows_level0_tables", 0L);
        } finally {
            database.close(() -> {});
        }
    }

    private static void writeTable(Database database, int stamp) throws Exception {
        SplittableRandom random = new SplittableRandom(stamp);
        byte[] value = new byte[900];
        try (WriteBatch batch = new WriteBatch()) {
            for (int row = 0; row < 20_000; row++) {
                random.nextBytes(value);
                batch.put(Stored.stamped(key("row" + row, "").toByteArray(), stamp), value);
            }
            database.write(batch, 0);
        }
        database.flush();
    }
}
