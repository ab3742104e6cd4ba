package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.rocks.Database;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Which rows there are, whatever the snapshot. A deletion counts as a key until it is collected. */
public record RowSearch(Database database, Staging staging, VersionReader reader) {
    /** Whether a stage has a version or a removal at the row's position. */
    public boolean isStaged(ByteString row) {
        List<byte[]> staged = staging.keysAt(Keys.position(row));
        return staged == null || !staged.isEmpty();
    }

    /** Whether RocksDB has a key of the row that some snapshot may show. */
    public boolean isStored(ByteString row) throws RocksDBException {
        byte[] end = Span.of(Range.ALL).withPrefix(row).to().toByteArray();
        DeadSpans.Jumps dead = reader.deadSpans.jumps(Keys.position(row), reader.safePoint());
        try (StoredKeys keys = new StoredKeys(database, end, null, dead)) {
            keys.seek(row);
            return keys.key() != null;
        }
    }

    /** Shows RocksDB's keys from that one on, up to a limit. Returns the next, or null at the end. */
    public @Nullable ByteString pass(ByteString from, int limit, Visitor visitor) throws RocksDBException {
        try (StoredKeys keys = new StoredKeys(database, Database.after(Range.ALL.last()), null, null)) {
            keys.seek(from);
            ByteString key;
            for (int seen = 0; (key = keys.key()) != null && seen < limit; seen++, keys.next()) {
                visitor.visit(key);
            }
            return key;
        }
    }

    /** Takes each key of a {@link #pass}. */
    public interface Visitor {
        void visit(ByteString key) throws RocksDBException;
    }
}
