package io.lhstore.storage.rocks;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Asks RocksDB for one version or note. Nothing else may call its {@code get} for those: see {@link ZeroedTables}. */
public final class PointReads implements AutoCloseable {
    private final RocksDB rocks;
    private final ColumnFamilyHandle versions;
    private final ColumnFamilyHandle notes;
    private final ZeroedTables zeroed;
    private final ReadOptions plain = new ReadOptions();

    PointReads(RocksDB rocks, ColumnFamilyHandle versions, ColumnFamilyHandle notes, ZeroedTables zeroed) {
        this.rocks = rocks;
        this.versions = versions;
        this.notes = notes;
        this.zeroed = zeroed;
    }

    public byte @Nullable [] version(View view, byte[] key) throws RocksDBException {
        return get(versions, view.options, key);
    }

    /** Slower, but also right while the key's stamps are out of order among the tables. */
    public byte @Nullable [] mergedVersion(View view, byte[] key) throws RocksDBException {
        return seek(versions, view.options, key);
    }

    public byte @Nullable [] note(byte[] key) throws RocksDBException {
        return get(notes, plain, key);
    }

    private byte @Nullable [] get(ColumnFamilyHandle family, ReadOptions options, byte[] key) throws RocksDBException {
        long held = zeroed.gets.readLock();
        try {
            if (zeroed.isEmpty()) {
                return rocks.get(family, options, key);
            }
        } finally {
            zeroed.gets.unlockRead(held);
        }
        return seek(family, options, key);
    }

    private byte @Nullable [] seek(ColumnFamilyHandle family, ReadOptions options, byte[] key) throws RocksDBException {
        try (Slice end = new Slice(Arrays.copyOf(key, key.length + 1));
                ReadOptions bounded = new ReadOptions(options).setIterateUpperBound(end);
                RocksIterator entries = rocks.newIterator(family, bounded)) {
            entries.seek(key);
            return Database.hasEntry(entries) ? entries.value() : null;
        }
    }

    @Override
    public void close() {
        plain.close();
    }
}
