package io.lhstore.storage.memory;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.Stride;
import io.lhstore.storage.rocks.View;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * One Bloom filter over all keys, which answers for an absent key in one step, where RocksDB asks a filter for each of
 * its sorted runs. It is not stored: after a start it excludes nothing until the stored keys have been gone through.
 * It is for nodes whose keys fit in memory, and gives up once it is full.
 */
public final class KeyFilter {
    private static final int KEYS_PER_CALL = 100_000;
    private static final long BYTES_PER_CALL = 8 << 20;

    /** With more keys than this, the filter would exclude too few to be worth building. */
    private static final int KEYS_PER_WORD = 12;

    private final Database database;
    private final AtomicLongArray words;
    private volatile boolean complete;
    private volatile boolean full;

    /** For how many more keys. The writer and the builder may lose each other's counts, which does no harm. */
    private long room;

    /** Where the building goes on, or null once it is done. */
    private @Nullable ByteString cursor = Keys.startOf(Range.ALL.first());

    public KeyFilter(Database database) throws RocksDBException {
        this.database = database;
        words = new AtomicLongArray((int) (database.tuning.keyFilterBytes / Long.BYTES));
        room = (long) KEYS_PER_WORD * words.length();
        full = room == 0;
        // A young node is not asked to collect for a while, and has few keys.
        buildSome();
    }

    /** Returns whether the key was excluded until now. */
    public boolean add(FlatKey key) {
        if (full || hasBits(key)) {
            return false;
        }
        words.accumulateAndGet(wordOf(key), bitsOf(key), (word, bits) -> word | bits);
        if (--room <= 0) {
            full = true;
        }
        return complete;
    }

    public boolean excludes(FlatKey key) {
        return complete && !full && !hasBits(key);
    }

    /** A {@link LookAhead.Table}. */
    public long touch(FlatKey[] keys, int count) {
        if (full) {
            return 0;
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += words.getPlain(wordOf(keys[i]));
        }
        return sum;
    }

    public void buildSome() throws RocksDBException {
        ByteString from = cursor;
        if (from != null && !full) {
            cursor =
                    database.salvaging(() -> Optional.ofNullable(addSome(from))).orElse(null);
            complete = cursor == null;
        }
    }

    /** Returns where to go on. */
    private @Nullable ByteString addSome(ByteString from) throws RocksDBException {
        Stride stride = Stride.of(database, from, Range.ALL.last(), BYTES_PER_CALL);
        try (View view = View.until(Database.after(stride.last()), null);
                RocksIterator keys = database.rocks.newIterator(view.options.setFillCache(false))) {
            keys.seek(from.toByteArray());
            for (int seen = 0; seen < KEYS_PER_CALL && Database.hasEntry(keys); seen++, keys.next()) {
                add(new FlatKey(UnsafeByteOperations.unsafeWrap(keys.key())));
            }
            return Database.hasEntry(keys) ? UnsafeByteOperations.unsafeWrap(keys.key()) : stride.next();
        }
    }

    private boolean hasBits(FlatKey key) {
        return (words.get(wordOf(key)) & bitsOf(key)) == bitsOf(key);
    }

    private int wordOf(FlatKey key) {
        return (int) Math.unsignedMultiplyHigh(key.hash, words.length());
    }

    /** A shift uses only the low six bits of its distance. */
    private static long bitsOf(FlatKey key) {
        int hash = (int) key.hash;
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
    }
}
