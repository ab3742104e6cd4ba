package io.lhstore.core.admission;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The share of the memory for locks that this node's leaders give out of turn, so that small transactions pass large
 * ones. A prewrite does not tell its transaction's size, so each transaction gets the same few bytes.
 */
final class SmallLocks {
    /** A node also holds what its buckets' other leaders give, and all of it should fit in the eighth that is spare. */
    private static final int SHARES_PER_LIMIT = 32;

    private static final long MOST_FOR_ONE = 16 << 10;
    private static final long SETTLE_MILLIS = 500;

    private record Grant(long bytes, long at) {}

    private final Long2ObjectMap<Grant> byStart = new Long2ObjectOpenHashMap<>();
    private final long share;
    private final long mostForOne;

    private long givenBytes;

    SmallLocks(Settings settings) {
        share = settings.get(Setting.LOCK_BYTES) / SHARES_PER_LIMIT;
        mostForOne = Math.min(MOST_FOR_ONE, share / 4);
    }

    /** Counts the lock if there is room for it. */
    boolean take(long start, int bytes, long now) {
        Grant earlier = byStart.get(start);
        long own = bytes + (earlier == null ? 0 : earlier.bytes());
        if (own > mostForOne || givenBytes + bytes > share) {
            return false;
        }
        byStart.put(start, new Grant(own, now));
        givenBytes += bytes;
        return true;
    }

    boolean isEmpty() {
        return byStart.isEmpty();
    }

    /** Takes back what the transactions without locks were given. A recent lock may still be on its way to its bucket. */
    void keepOnly(LongSet lockingStarts, long now) {
        byStart.long2ObjectEntrySet()
                .removeIf(entry ->
                        now - entry.getValue().at() > SETTLE_MILLIS && !lockingStarts.contains(entry.getLongKey()));
        givenBytes = byStart.values().stream().mapToLong(Grant::bytes).sum();
    }
}
