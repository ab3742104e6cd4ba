package io.lhstore.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * One pass over all keys in order, which marks the values in some files that are their key's newest. A value that has
 * been written over never becomes the newest again, so one without a mark needs no lookup, however old the survey is.
 */
final class Survey {
    private static final int KEYS_PER_CALL = 25_000;

    private final Database database;

    /** By file, a bit for each stretch in which at most one record can start. */
    private final Int2ObjectMap<BitSet> marks = new Int2ObjectOpenHashMap<>();

    /** The keys below this one have been seen. Null once all have. */
    private @Nullable ByteString cursor = ByteString.EMPTY;

    /** The files must be sealed, and every version that points into them must have been drained. */
    Survey(Database database, List<ValueFile> files) {
        this.database = database;
        files.forEach(file -> marks.put(file.id, new BitSet(file.length / Stored.LARGE_BYTES + 1)));
    }

    boolean isDone() {
        return cursor == null;
    }

    void advance() throws RocksDBException {
        if (cursor == null) {
            return;
        }
        try (View view = View.until(Database.after(Range.ALL.last()), null);
                RocksIterator keys = database.rocks.newIterator(view.options.setFillCache(false))) {
            keys.seek(cursor.toByteArray());
            for (int seen = 0; seen < KEYS_PER_CALL && Database.hasEntry(keys); seen++, keys.next()) {
                mark(new Stored(ByteString.EMPTY, keys.value()));
            }
            cursor = Database.hasEntry(keys) ? UnsafeByteOperations.unsafeWrap(keys.key()) : null;
        }
    }

    private void mark(Stored newest) {
        BitSet bits = newest.isLarge() ? marks.get(ValueFile.idOf(newest.address())) : null;
        if (bits != null) {
            bits.set(bitOf(newest.address()));
        }
    }

    /** Whether the key's value at the address is known not to be its newest. */
    boolean rulesOut(ByteString key, long address) {
        BitSet bits = marks.get(ValueFile.idOf(address));
        return bits != null && !bits.get(bitOf(address)) && (cursor == null || Keys.ORDER.compare(key, cursor) < 0);
    }

    private static int bitOf(long address) {
        return (int) address / Stored.LARGE_BYTES;
    }
}
