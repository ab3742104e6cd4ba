package io.lhstore.storage.gc;

import io.lhstore.protocol.Range;
import io.lhstore.storage.os.ThreadPriority;
import io.lhstore.storage.rocks.Damage;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.DeadRanges;
import io.lhstore.storage.rows.Staging;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * RocksDB compacts only where writes pile up. This has it compact the ranges that were cleared or largely deleted, which
 * it does a few tables at a time however wide they are.
 */
public final class Compactor implements AutoCloseable {
    /** Compacting a range rewrites the tables at its ends whole, so ranges that are closer than this go together. */
    private static final int TABLES_BETWEEN = 2;

    /** Each round first merges the newest tables, so a busy queue row must not start one after another. */
    private static final int REST_PER_WORK = 10;

    private static final Duration LONGEST_REST = Duration.ofSeconds(30);

    private final Database database;
    private final Runnable drain;
    private final DeadRanges dead;
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(ThreadPriority.BACKGROUND.threads("rows-compact"));

    /** Gives the time at which the next round may begin. */
    private CompletableFuture<Long> round = CompletableFuture.completedFuture(System.nanoTime());

    /** Those of the compaction that is running. Guarded by this, as is {@link #closed}. */
    private @Nullable CompactRangeOptions running;

    private boolean closed;

    private interface Compaction {
        void run(CompactRangeOptions options) throws RocksDBException;
    }

    public Compactor(Database database, Runnable drain, DeadRanges dead) {
        this.database = database;
        this.drain = drain;
        this.dead = dead;
    }

    public void consider(long floor) {
        if (round.isDone() && Staging.join(round) - System.nanoTime() <= 0) {
            List<Range> due = dead.takeBelow(floor);
            if (!due.isEmpty()) {
                drain.run();
                round = CompletableFuture.supplyAsync(() -> compact(due), thread);
            }
        }
    }

    /** Compacts the range, if any, and the state, and begins a new manifest. Gives false if that was put off. */
    public CompletableFuture<Boolean> erase(@Nullable Range range) {
        return CompletableFuture.supplyAsync(
                () -> (range == null || compact(range))
                        && attempt(options -> database.withNewManifest(() -> compactState(options))),
                thread);
    }

    /** The same for those keys of the notes' family. */
    CompletableFuture<Boolean> eraseNotes(byte[] start, byte[] end) {
        return CompletableFuture.supplyAsync(
                () -> attempt(options -> database.rocks.compactRange(database.notes, start, end, options)), thread);
    }

    private long compact(List<Range> ranges) {
        long began = System.nanoTime();
        List<Range> putOff =
                joinNeighbours(ranges).stream().filter(range -> !compact(range)).toList();
        if (ranges.stream().anyMatch(range -> range.first() != range.last()) && !ranges.contains(Range.ALL)) {
            // The index of changes has had entries for a moved bucket's rows too. It is small, so a failure may stand.
            attempt(this::compactState);
        }
        dead.finish(putOff);
        long now = System.nanoTime();
        return now + Math.min(REST_PER_WORK * (now - began), LONGEST_REST.toNanos());
    }

    private boolean compact(Range range) {
        byte[] start = Database.startOf(range);
        byte[] end = Database.after(range.last());
        return attempt(options -> {
            database.rocks.compactRange(database.versions, start, end, options);
            database.rocks.compactRange(database.notes, start, end, options);
            if (range.equals(Range.ALL)) {
                // The index of changes has had an entry for each of those deletions.
                compactState(options);
            }
        });
    }

    private void compactState(CompactRangeOptions options) throws RocksDBException {
        database.rocks.compactRange(database.state, null, null, options);
    }

    private boolean attempt(Compaction compaction) {
        try {
            compaction.run(begin());
            return true;
        } catch (RocksDBException e) {
            if (Database.is(e, Status.Code.Corruption) && !Damage.namesDamagedTable(e.getMessage())) {
                throw database.failure(e);
            }
            // Other failures, such as too little room or a table to be salvaged, only put the work off; one that
            // matters also fails writes.
            return false;
        } finally {
            end();
        }
    }

    /** RocksDB abandons a compaction by setting the flag in its options, and never clears it. So each gets its own. */
    private synchronized CompactRangeOptions begin() {
        running = new CompactRangeOptions()
                // The flag exists only once it has been set, and a compaction that began without it can't be canceled.
                .setCanceled(closed)
                .setExclusiveManualCompaction(false)
                .setAllowWriteStall(true)
                .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
        return running;
    }

    private synchronized void end() {
        if (running != null) {
            running.close();
            running = null;
        }
    }

    private Deque<Range> joinNeighbours(List<Range> ranges) {
        Deque<Range> joined = new ArrayDeque<>();
        for (Range range : ranges) {
            Range last = joined.peekLast();
            if (last != null
                    && (last.overlaps(range)
                            || database.tableBytesIn(new Range(last.last(), range.first()))
                                    < TABLES_BETWEEN * database.jobSizes.tableBytes())) {
                joined.removeLast();
                joined.add(new Range(last.first(), last.contains(range.last()) ? last.last() : range.last()));
            } else {
                joined.add(range);
            }
        }
        return joined;
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            if (running != null) {
                running.setCanceled(true);
            }
        }
        thread.close();
    }
}
