package io.lhstore.storage.lookup;

import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Cache;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Gives what RocksDB would give for a key's newest version. It knows the block before it reads, so the disk can work on
 * many keys at once. Its memory is taken from the block cache, which needs the same filters no more.
 */
public final class TableLookups implements AutoCloseable {
    /** The rest of the block cache stays for listings, scans and old versions. */
    private static final double MOST_OF_CACHE = 0.7;

    private final RocksDB rocks;
    private final Cache cache;
    private final long cacheBytes;
    private final Unflushed unflushed;
    private final Catalog catalog;
    private final LongAdder answered = new LongAdder();
    private final LongAdder declined = new LongAdder();

    /** Held to use the memory of the levels, which is never during a read of the disk, and exclusively to replace them. */
    private final StampedLock memory = new StampedLock();

    private @Nullable Levels levels;

    /** RocksDB's count of changes to its tables and memtables, as of the last review that left nothing to read. */
    private long reviewed = -1;

    private volatile long bytes;

    public TableLookups(RocksDB rocks, Cache cache, long cacheBytes, int keysPerBatch) {
        this.rocks = rocks;
        this.cache = cache;
        this.cacheBytes = cacheBytes;
        unflushed = new Unflushed(keysPerBatch);
        catalog = new Catalog((long) (MOST_OF_CACHE * cacheBytes));
    }

    /**
     * Empty if the key has no version, and null if RocksDB must be asked.
     *
     * @param earlier from {@link #willFind}, which only saves time
     */
    public byte @Nullable [] find(FlatKey key, @Nullable Places earlier) {
        byte[] found = locate(key, earlier).find(key);
        (found == null ? declined : answered).increment();
        return found;
    }

    /** Has the disk begin to read what {@link #find} will need. */
    public Places willFind(FlatKey key) {
        Places places = locate(key, null);
        places.willRead();
        return places;
    }

    /** The levels are taken second, since a key is forgotten as unflushed only after they have it. */
    private Places locate(FlatKey key, @Nullable Places earlier) {
        if (unflushed.mayHave(key)) {
            return Places.UNKNOWN;
        }
        long held = memory.readLock();
        try {
            if (levels == null) {
                return Places.UNKNOWN;
            }
            return earlier != null && levels.equals(earlier.levels) ? earlier : levels.locate(key);
        } finally {
            memory.unlockRead(held);
        }
    }

    /** To be called before each batch, by one thread at a time. It changes only those keys, and any in the ranges. */
    public void willWrite(Unflushed.Keys keys, List<Range> ranges) {
        unflushed.add(rocks.getLatestSequenceNumber(), keys, ranges);
    }

    /**
     * Catches up with flushes and compactions. No answer depends on how often.
     *
     * @param flushed 0, or a sequence number in the tables that was read between two batches of versions
     */
    public synchronized void review(long flushed) throws RocksDBException {
        long changes = rocks.getLongProperty("rocksdb.current-super-version-number");
        if (changes == reviewed && flushed == 0) {
            return;
        }
        List<LevelMetaData> live = rocks.getColumnFamilyMetaData().levels();
        reviewed = catalog.update(live, this::publish) ? -1 : changes;
        unflushed.forgetThrough(live.stream()
                .flatMap(level -> level.files().stream())
                .mapToLong(SstFileMetaData::largestSeqno)
                .reduce(flushed, Math::max));
        bytes = catalog.bytes();
        RocksFunctions.resize(cache, Math.max(0, cacheBytes - bytes));
    }

    /** To be called before a table is changed in place, so that all reads miss the same keys. */
    public synchronized void leaveToRocksDb(Path table) throws RocksDBException {
        review(0);
        catalog.doubt(table);
        reviewed = -1;
        review(0);
    }

    private void publish(@Nullable Levels next) {
        long held = memory.writeLock();
        levels = next;
        memory.unlockWrite(held);
    }

    public Map<String, Long> metrics() {
        return Map.of(
                "rows_index_bytes", bytes,
                "rows_indexed_lookups_total", answered.sum(),
                "rows_rocksdb_lookups_total", declined.sum());
    }

    @Override
    public synchronized void close() {
        publish(null);
        catalog.close();
    }
}
