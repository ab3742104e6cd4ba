package io.lhstore.core.bucket;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The memory that a bucket's locks take, in all and by transaction. Of the questions that come in a row, only the first passes many locks. */
final class LockBytes {
    /** Fewer are passed sooner than they are counted as they come and go. */
    private static final int MANY = 512;

    private final LockTable locks;
    /** Kept only while somebody keeps asking, which is when the memory is short. */
    private @Nullable Long2LongOpenHashMap byStart;

    private int unlockedSinceAsked;
    private long held;
    private long released;

    /** @param locks the bucket's own, which change before this hears of it */
    LockBytes(LockTable locks) {
        this.locks = locks;
    }

    long held() {
        return held;
    }

    long released() {
        return released;
    }

    void locked(HeldLock lock) {
        held += lock.bytes();
        if (byStart != null) {
            byStart.addTo(lock.start(), lock.bytes());
        }
    }

    void unlocked(HeldLock lock) {
        held -= lock.bytes();
        released += lock.bytes();
        if (byStart == null) {
            return;
        } else if (++unlockedSinceAsked > locks.size()) {
            byStart = null;
        } else if (byStart.addTo(lock.start(), -lock.bytes()) == lock.bytes()) {
            byStart.remove(lock.start());
        }
    }

    void addTo(Long2LongOpenHashMap sums) {
        unlockedSinceAsked = 0;
        if (byStart == null && locks.size() > MANY) {
            byStart = new Long2LongOpenHashMap();
            count(byStart);
        }
        if (byStart == null) {
            count(sums);
        } else {
            byStart.long2LongEntrySet().fastForEach(one -> sums.addTo(one.getLongKey(), one.getLongValue()));
        }
    }

    private void count(Long2LongOpenHashMap sums) {
        locks.forEach(lock -> sums.addTo(lock.start(), lock.bytes()));
    }
}
