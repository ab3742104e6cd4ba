package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import it.unimi.dsi.fastutil.HashCommon;

/** For each key or row, an upper bound on the timestamps recorded for it. They share slots, so it can only be too high. */
public final class KeyBounds {
    private final long[] highest;
    private boolean hasRows;

    /** The number of slots is a power of two. */
    public KeyBounds(int slots) {
        highest = new long[slots];
    }

    void record(ByteString key, long timestamp) {
        raise(slot(key.hashCode()), timestamp);
    }

    long bound(ByteString key) {
        return highest[slot(key.hashCode())];
    }

    /** Of the key, or a prefix of it, only the position counts. */
    void recordRow(ByteString key, long timestamp) {
        hasRows = true;
        raise(rowSlot(key), timestamp);
    }

    long rowBound(ByteString key) {
        return hasRows ? highest[rowSlot(key)] : 0;
    }

    private void raise(int slot, long timestamp) {
        highest[slot] = Math.max(highest[slot], timestamp);
    }

    private int rowSlot(ByteString key) {
        return slot(Long.hashCode(Keys.position(key)));
    }

    private int slot(int hash) {
        return HashCommon.mix(hash) & (highest.length - 1);
    }
}
