package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.Span;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.View;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/** All that RocksDB has of the versions up to a stamp: key by key, each key's newest first. It sees no stage. */
final class StoredVersions implements AutoCloseable {
    /** @param version null for a tombstone */
    record Entry(ByteString key, long stamp, @Nullable Stored version) {
        int bytes() {
            return key.size() + (version == null ? Long.BYTES : version.encoded().length);
        }

        void addTo(WriteBatch batch) throws RocksDBException {
            byte[] stamped = Stored.stamped(key.toByteArray(), stamp);
            if (version == null) {
                batch.delete(stamped);
            } else {
                batch.put(stamped, version.encoded());
            }
        }
    }

    /** Such an iterator follows each key with its stamp, and with RocksDB's own sequence number. */
    private static final int SUFFIX_BYTES = 2 * Long.BYTES;

    private static final int STEPS_PER_SEEK = 16;

    private final Slice oldest = new Slice(Stored.stampBytes(0));
    private final View view;
    private final RocksIterator entries;
    private @Nullable Entry ahead;

    StoredVersions(Database database, long stamp, long lastPosition) {
        this(database, stamp, lastPosition, null);
    }

    StoredVersions(Database database, long stamp, long lastPosition, @Nullable Snapshot snapshot) {
        this(database, View.until(Database.after(lastPosition), stamp, snapshot));
    }

    private StoredVersions(Database database, View view) {
        this.view = view;
        entries = database.rocks.newIterator(view.options.setIterStartTs(oldest).setFillCache(false));
    }

    /** At the span's first entry. It ends with the span, since RocksDB would pass all cleared keys after it in one call. */
    static StoredVersions in(Database database, Span span, long stamp) throws RocksDBException {
        StoredVersions stored =
                new StoredVersions(database, View.until(span.to().toByteArray(), stamp, null));
        try {
            stored.seek(span.from());
            return stored;
        } catch (RocksDBException e) {
            stored.close();
            throw e;
        }
    }

    void seek(ByteString key) throws RocksDBException {
        entries.seek(key.toByteArray());
        ahead = read();
    }

    /** That of the next entry, or null at the end. */
    @Nullable
    ByteString key() {
        return ahead == null ? null : ahead.key;
    }

    /** Takes the next entry, if it is one of this key. */
    @Nullable
    Entry next(ByteString key) throws RocksDBException {
        Entry entry = ahead;
        if (entry == null || !entry.key.equals(key)) {
            return null;
        }
        // What was written again, or has a tombstone, may be there twice. Only the first counts.
        do {
            entries.next();
            ahead = read();
        } while (ahead != null && ahead.key.equals(key) && ahead.stamp >= entry.stamp);
        return entry;
    }

    /** Passes the key's other entries. Returns whether it had any. */
    boolean skip(ByteString key) throws RocksDBException {
        int passed = 0;
        while (next(key) != null) {
            if (++passed == STEPS_PER_SEEK) {
                seek(key.concat(ByteString.copyFrom(new byte[1])));
            }
        }
        return passed > 0;
    }

    private @Nullable Entry read() throws RocksDBException {
        if (!Database.hasEntry(entries)) {
            return null;
        }
        byte[] suffixed = entries.key();
        ByteString key = UnsafeByteOperations.unsafeWrap(suffixed, 0, suffixed.length - SUFFIX_BYTES);
        byte[] value = entries.value();
        if (value.length == 0) {
            long stamp =
                    ByteBuffer.wrap(suffixed).order(ByteOrder.LITTLE_ENDIAN).getLong(key.size());
            return new Entry(key, stamp, null);
        }
        // Below the floor, a compaction may have set the key's stamp to 0.
        Stored version = new Stored(key, value);
        return new Entry(key, version.stamp(), version);
    }

    @Override
    public void close() {
        entries.close();
        view.close();
        oldest.close();
    }
}
