package io.lhstore.storage.salvage;

import com.google.protobuf.ByteString;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.Table;
import io.lhstore.storage.rocks.Tuning;
import io.lhstore.storage.rocks.View;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** The key of each entry in one table, tombstones too, as the disk has them: no cache is in between. */
final class TableKeys implements AutoCloseable {
    /** An iterator over all versions follows each key with its stamp, and with RocksDB's own sequence number. */
    private static final int VERSION_SUFFIX_BYTES = 2 * Long.BYTES;

    private final Options options;
    private final SstFileReader reader;
    private final View view = new View(View.NEWEST, null);
    private final Slice oldest = new Slice(Stored.stampBytes(0));
    private final ReadOptions plain = new ReadOptions();
    private final boolean hasVersions;
    private @Nullable SstFileReaderIterator entries;

    /** It fails unless the footer, and the blocks that RocksDB reads only at an opening, are sound. */
    TableKeys(Table table) throws RocksDBException {
        hasVersions = table.hasVersions();
        options = Tuning.forOneTable(hasVersions);
        reader = new SstFileReader(options);
        try {
            reader.open(table.path().toString());
        } catch (RocksDBException e) {
            close();
            throw e;
        }
    }

    /** The next key, or null at the end. After a failure, {@link #seek} comes next. */
    @Nullable
    ByteString next() throws RocksDBException {
        if (entries == null) {
            return seek(ByteString.EMPTY);
        }
        entries.next();
        return key(entries);
    }

    /** The first key from this one on. */
    @Nullable
    ByteString seek(ByteString key) throws RocksDBException {
        if (entries != null) {
            entries.close();
        }
        entries = reader.newIterator(hasVersions ? view.options.setIterStartTs(oldest) : plain);
        entries.seek(key.toByteArray());
        return key(entries);
    }

    private @Nullable ByteString key(SstFileReaderIterator at) throws RocksDBException {
        if (!Database.hasEntry(at)) {
            return null;
        }
        byte[] key = at.key();
        return ByteString.copyFrom(key, 0, key.length - (hasVersions ? VERSION_SUFFIX_BYTES : 0));
    }

    void verify() throws RocksDBException {
        reader.verifyChecksum();
    }

    /** Whether all blocks pass their checks. It does not look at the parts of the filter. */
    boolean isSound() {
        try {
            verify();
            return true;
        } catch (RocksDBException e) {
            return false;
        }
    }

    @Override
    public void close() {
        if (entries != null) {
            entries.close();
        }
        reader.close();
        plain.close();
        view.close();
        oldest.close();
        options.close();
    }
}
