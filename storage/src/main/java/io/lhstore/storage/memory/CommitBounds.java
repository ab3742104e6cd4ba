package io.lhstore.storage.memory;

import io.lhstore.storage.record.FlatKey;
import java.util.Arrays;

/**
 * For each key, a commit that no stored version of it exceeds. It spares nearly every write a lookup. A key has two
 * slots and goes by the lower, since buckets apply their commits out of order, and another key may have raised one.
 */
public final class CommitBounds {
    /** Seconds of writes, even on a small node: commits arrive that far out of order just when it is overloaded. */
    private static final int SLOTS = 1 << 18;

    private final long[] slots = new long[SLOTS];

    /** No version that is stored so far committed after {@code newest}. */
    public CommitBounds(long newest) {
        Arrays.fill(slots, newest);
    }

    /** Returns the key's bound before this version. */
    public long raise(FlatKey key, long commit) {
        long first = slots[firstOf(key)];
        long second = slots[secondOf(key)];
        slots[firstOf(key)] = Math.max(first, commit);
        slots[secondOf(key)] = Math.max(second, commit);
        return Math.min(first, second);
    }

    /** A {@link LookAhead.Table}. */
    public long touch(FlatKey[] keys, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += slots[firstOf(keys[i])] + slots[secondOf(keys[i])];
        }
        return sum;
    }

    private static int firstOf(FlatKey key) {
        return (int) key.hash & (SLOTS - 1);
    }

    private static int secondOf(FlatKey key) {
        return (int) (key.hash >>> Integer.SIZE) & (SLOTS - 1);
    }
}
