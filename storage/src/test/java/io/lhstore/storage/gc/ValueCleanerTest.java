package io.lhstore.storage.gc;

import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static io.lhstore.storage.TestFolder.MEMORY_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.RowChange.Version;
import io.lhstore.storage.memory.KeyFilter;
import io.lhstore.storage.memory.NewestCache;
import io.lhstore.storage.memory.SizeSample;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.CheckpointFiles;
import io.lhstore.storage.rows.Clears;
import io.lhstore.storage.rows.DeadRanges;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.Staging;
import io.lhstore.storage.rows.VersionReader;
import io.lhstore.storage.salvage.HoleLedger;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ValueCleanerTest {
    private static final ByteBuffer NOTHING_SAVED = ByteBuffer.allocate(0);

    @TempDir
    Path path;

    @Test
    void keepsAValueWhoseWriteIsHalfDone() throws Exception {
        Version version = version(key("row", ""), 10, "v".repeat(4 << 20));
        Disk disk = new Disk(path);
        Database database = new Database(path.resolve("rows"), MEMORY_BYTES, disk, true);
        try (ValueLog values = new ValueLog(
                        Files.createDirectory(path.resolve("values")), NOTHING_SAVED, NOTHING_SAVED, 0, disk);
                Staging staging = new Staging(
                        database, values, new CheckpointFiles(path.resolve("checkpoints"), database, disk));
                NewestCache cache = new NewestCache(0)) {
            Clears clears = new Clears(NOTHING_SAVED);
            HoleLedger ledger = new HoleLedger(ByteBuffer.allocate(0), ByteBuffer.allocate(0), ByteBuffer.allocate(0));
            VersionReader reader =
                    new VersionReader(database, staging, clears, values, cache, new KeyFilter(database), ledger);
            RowWriter writer = new RowWriter(
                    database,
                    staging,
                    values,
                    reader,
                    clears,
                    new SizeSample(NOTHING_SAVED, NOTHING_SAVED, 0),
                    new DeadRanges(),
                    ledger);
            // With a sample of its own, the cleaner acts as one that read the live size just before the write.
            SizeSample stale = new SizeSample(NOTHING_SAVED, NOTHING_SAVED, 0);
            ValueCleaner cleaner = new ValueCleaner(
                    database, values, reader, writer, stale, new Census(values, stale), disk, _ -> false);
            assertThat(reader.newest(version.key())).isNull();

            Thread writing;
            Thread cleaning;
            // The write stops with its value in the file, while the cache still says that the key is absent.
            ReentrantLock changing = lockOf(cache);
            changing.lock();
            try {
                writing = start(() -> database.run(() -> writer.write(1, List.of(version))), changing::hasQueuedThread);
                cleaning = start(
                        () -> database.run(() -> cleaner.clean(1, 0)),
                        thread -> thread.getState() == Thread.State.BLOCKED);
            } finally {
                changing.unlock();
            }
            writing.join();
            cleaning.join();
            values.free(Long.MAX_VALUE, 0);

            assertThat(reader.read(reader.newest(version.key()), 11)).isEqualTo(version);
            assertThat(cleaner.bytesMoved()).isEqualTo(ValueFile.HEADER_BYTES + Stored.bytesOf(version));
        } finally {
            database.close(() -> {});
        }
    }

    private static ReentrantLock lockOf(NewestCache cache) throws ReflectiveOperationException {
        Field field = NewestCache.class.getDeclaredField("changing");
        field.setAccessible(true);
        return (ReentrantLock) field.get(cache);
    }

    private static Thread start(Runnable task, Predicate<Thread> isBlocked) throws InterruptedException {
        Thread thread = Thread.ofPlatform().start(task);
        while (!isBlocked.test(thread)) {
            Thread.sleep(1);
        }
        return thread;
    }
}
