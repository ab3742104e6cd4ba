package io.lhstore.storage.rocks;

import org.rocksdb.RateLimiter;

/**
 * Spreads the writes of flushes and compactions over time. A sync of the shared log waits for whatever else the disk
 * has been given, so a burst of them shows in the latency of commits.
 */
final class CompactionRate implements AutoCloseable {
    /** RocksDB slows writes down from this many tables in level 0 on. */
    static final int TOO_MANY_TABLES = 30;

    private static final int SPEED_UP_BY_THEN = 12;
    private static final long REFILL_MICROS = 10_000;
    private static final long MIN_BYTES_PER_SECOND = 24 << 20;
    private static final long RECLAIM_BYTES_PER_SECOND = 128 << 20;

    /** The compactions that are due should be done within this time. */
    private static final int SECONDS_FOR_PENDING = 30;

    private static final int FREE_PER_PENDING = 8;

    /** Room for the flushes, which must keep up with the drains. */
    private static final int TIMES_THE_INTAKE = 2;

    final RateLimiter limiter = new RateLimiter(MIN_BYTES_PER_SECOND, REFILL_MICROS);

    private final int toleratedTables;
    private long lastNanos = System.nanoTime();
    private double intake;
    private boolean reclaiming;

    CompactionRate(int toleratedTables) {
        this.toleratedTables = toleratedTables;
    }

    /** Follows a rise in what RocksDB takes in at once, and a fall slowly. */
    synchronized void tookIn(long bytes) {
        long now = System.nanoTime();
        // A drain that somebody asked for may come right after another.
        double rate = (double) bytes * 1e9 / Math.max((double) (now - lastNanos), 1e9 / 4);
        lastNanos = now;
        intake = Math.max(rate, (intake + rate) / 2);
    }

    /** Whether a range is being compacted to give its space back, which RocksDB does not count as pending. */
    synchronized void setReclaiming(boolean reclaiming) {
        this.reclaiming = reclaiming;
    }

    /** The limit gives way as compactions fall behind, and sooner on a disk with little room for what they owe. */
    synchronized void adjust(long pendingBytes, long level0Tables, long freeBytes) {
        double haste = Math.clamp((double) FREE_PER_PENDING * pendingBytes / (freeBytes + 1), 1, SECONDS_FOR_PENDING);
        double allowed = Math.max(
                (double) (reclaiming ? RECLAIM_BYTES_PER_SECOND : MIN_BYTES_PER_SECOND),
                TIMES_THE_INTAKE * intake + haste * pendingBytes / SECONDS_FOR_PENDING);
        double behind = (double) Math.max(0, level0Tables - toleratedTables) / (TOO_MANY_TABLES - toleratedTables);
        limiter.setBytesPerSecond((long) (allowed * (1 + behind * (SPEED_UP_BY_THEN - 1))));
    }

    @Override
    public void close() {
        limiter.close();
    }
}
