package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * An upper bound on the newest commit or rollback marker of each key that this node has led. Keys share slots, so it
 * can only err towards "maybe", and then the rows decide. Most prewrites never read the rows.
 */
public final class RecentWrites {
    private final long[] newest;

    /** The number of slots is a power of two. */
    public RecentWrites(int slots) {
        newest = new long[slots];
    }

    void record(ByteString key, long timestamp) {
        int slot = slot(key);
        newest[slot] = Math.max(newest[slot], timestamp);
    }

    long bound(ByteString key) {
        return newest[slot(key)];
    }

    private int slot(ByteString key) {
        return HashCommon.mix(key.hashCode()) & (newest.length - 1);
    }
}
