package io.lhstore.storage.rows;

import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The keys of a range that have changed since some moment, and a few others. For all the rest, what RocksDB has shown
 * since then is still the newest version. The writer adds, and any thread may ask.
 */
public final class Rewrites {
    private static final int WORDS = 1 << 15;

    private final Range range;
    private final AtomicLongArray bits = new AtomicLongArray(WORDS);
    private volatile boolean any;
    private volatile boolean all;

    Rewrites(Range range) {
        this.range = range;
    }

    void add(FlatKey key) {
        if (range.contains(key.position)) {
            any = true;
            bits.set(wordOf(key), bits.get(wordOf(key)) | 1L << key.hash);
        }
    }

    void add(Range cleared) {
        if (cleared.overlaps(range)) {
            any = true;
            all = true;
        }
    }

    public boolean isEmpty() {
        return !any;
    }

    public boolean mayHave(FlatKey key) {
        return all || (bits.get(wordOf(key)) & 1L << key.hash) != 0;
    }

    private static int wordOf(FlatKey key) {
        return (int) (key.hash >>> Integer.SIZE) & (WORDS - 1);
    }
}
