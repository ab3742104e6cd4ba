package io.lhstore.storage.gc;

import io.lhstore.storage.memory.SizeSample;
import io.lhstore.storage.os.ThreadPriority;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.Staging;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * RocksDB compacts only while it is written to. This starts a full compaction when much has been written over, deleted
 * or cleared, the safe point has passed it, and too little is being written for RocksDB to get to it soon.
 */
public final class Compactor implements AutoCloseable {
    private static final long MIN_DEAD_BYTES = 1 << 20;

    private final Database database;
    private final RowWriter writer;
    private final SizeSample sample;
    private final CompactRangeOptions options = new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(ThreadPriority.BACKGROUND.threads("rows-compact"));
    private CompletableFuture<?> running = CompletableFuture.completedFuture(true);

    /** The dead bytes as they were at a stamp. They can be dropped once the floor is above it. */
    private long dead;

    private long deadAt;

    public Compactor(Database database, RowWriter writer, SizeSample sample) {
        this.database = database;
        this.writer = writer;
        this.sample = sample;
    }

    public void consider(long floor) {
        if (!running.isDone() || floor <= deadAt) {
            return;
        }
        Staging.join(running);
        if (dead > sample.total() / 2 + MIN_DEAD_BYTES
                && sample.deadBytes() - dead < Math.min(dead, sample.total()) / 8 + MIN_DEAD_BYTES) {
            sample.forgetDeadBytes(dead);
            running = CompletableFuture.runAsync(this::compact, thread);
        }
        dead = sample.deadBytes();
        deadAt = writer.stamp();
    }

    private void compact() {
        try {
            database.rocks.compactRange(database.versions, null, null, options);
            database.rocks.compactRange(database.notes, null, null, options);
        } catch (RocksDBException e) {
            // Other failures, such as too little room, only put the work off; one that matters also fails writes.
            if (Database.is(e, Status.Code.Corruption)) {
                throw database.failure(e);
            }
        }
    }

    @Override
    public void close() {
        options.setCanceled(true);
        thread.close();
        options.close();
    }
}
