package io.lhstore.core.bucket;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The memory that a bucket's locks take, in all and by transaction. No question about it passes many locks. */
final class LockBytes {
    /** Fewer are passed sooner than they are counted as they come and go. */
    private static final int MANY = 512;

    private final LockTable locks;
    private @Nullable Long2LongOpenHashMap byStart;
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
        } else if (locks.size() > MANY) {
            Long2LongOpenHashMap counted = new Long2LongOpenHashMap();
            addTo(counted);
            byStart = counted;
        }
    }

    void unlocked(HeldLock lock) {
        held -= lock.bytes();
        released += lock.bytes();
        if (locks.size() < MANY / 2) {
            byStart = null;
        } else if (byStart != null && byStart.addTo(lock.start(), -lock.bytes()) == lock.bytes()) {
            byStart.remove(lock.start());
        }
    }

    void addTo(Long2LongOpenHashMap sums) {
        if (byStart == null) {
            locks.forEach(lock -> sums.addTo(lock.start(), lock.bytes()));
        } else {
            byStart.long2LongEntrySet().fastForEach(one -> sums.addTo(one.getLongKey(), one.getLongValue()));
        }
    }
}
