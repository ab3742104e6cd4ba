package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.rows.StoredVersions.Entry;
import io.lhstore.storage.values.ValueLog;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** What RocksDB has where a mend is about to write, in as much of its span as the heap has room for. */
@NullMarked
final class ReplacedRows {
    private static final int MOST_BYTES = 8 << 20;
    private static final int OVERHEAD_BYTES = 128;

    private record Commit(ByteString key, long timestamp) {}

    /** Also those that end in a tombstone, which only a cache may still have of a block that was blanked. */
    final Set<ByteString> keys = new TreeSet<>(Keys.ORDER);

    final Span span;
    private final ValueLog values;
    private final Map<Commit, Stored> large = new HashMap<>();
    private long largeBytes;

    ReplacedRows(Database database, ValueLog values, Span mended) throws RocksDBException {
        this.values = values;
        try (StoredVersions stored = StoredVersions.in(database, mended, View.NEWEST)) {
            long bytes = 0;
            ByteString key;
            while ((key = stored.key()) != null && bytes < MOST_BYTES) {
                keys.add(key);
                bytes += key.size() + OVERHEAD_BYTES;
                for (Entry entry; (entry = stored.next(key)) != null; ) {
                    note(entry.version());
                }
            }
            span = key == null ? mended : mended.endingAt(key);
        }
    }

    private void note(@Nullable Stored version) {
        if (version != null && version.isLarge() && largeBytes < MOST_BYTES) {
            large.putIfAbsent(new Commit(version.key, version.commit()), version);
            largeBytes += version.key.size() + 2 * OVERHEAD_BYTES;
        }
    }

    /** Has the disk begin the read that {@link #soundCopyOf} needs. */
    void willCompare(Version version) {
        Stored own = large.get(new Commit(version.key(), version.commit()));
        if (own != null) {
            own.willLoad(values);
        }
    }

    /** A small table's hole may span all keys, and the disk need not have room for all their large values again. */
    @Nullable
    Stored soundCopyOf(Version version) {
        Stored own = large.get(new Commit(version.key(), version.commit()));
        return own != null && values.mayPointTo(own.address()) && version.equals(own.load(values)) ? own : null;
    }
}
