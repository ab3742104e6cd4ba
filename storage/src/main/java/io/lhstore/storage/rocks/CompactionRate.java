package io.lhstore.storage.rocks;

import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * Spreads the writes of flushes and compactions over time. A sync of the shared log waits for whatever else the disk
 * has been given, so a burst of them shows in the latency of commits.
 */
final class CompactionRate implements AutoCloseable {
    /** RocksDB slows writes down from here on. */
    static final int TOO_MANY_RUNS = 30;

    private static final int SPEED_UP_BY_THEN = 12;
    private static final long REFILL_MICROS = 10_000;

    /** Tables are smaller than the batches that they come from, so this leaves room to write each about three times. */
    private static final int TIMES_THE_INTAKE = 2;

    final RateLimiter limiter;

    private final long minBytesPerSecond;
    private final int toleratedRuns;
    private long lastNanos = System.nanoTime();
    private double intake;

    CompactionRate(long minBytesPerSecond, RateLimiterMode counted, int toleratedRuns) {
        this.minBytesPerSecond = minBytesPerSecond;
        this.toleratedRuns = toleratedRuns;
        limiter = new RateLimiter(minBytesPerSecond, REFILL_MICROS, RateLimiter.DEFAULT_FAIRNESS, counted);
    }

    /** Follows a rise in what RocksDB takes in at once, and a fall slowly. It gives way as compactions fall behind. */
    void tookIn(long bytes, long sortedRuns) {
        long now = System.nanoTime();
        double rate = bytes * 1e9 / Math.max(now - lastNanos, REFILL_MICROS * 1000);
        lastNanos = now;
        intake = Math.max(rate, (intake + rate) / 2);
        double allowed = Math.max((double) minBytesPerSecond, TIMES_THE_INTAKE * intake);
        double behind = (double) Math.max(0, sortedRuns - toleratedRuns) / (TOO_MANY_RUNS - toleratedRuns);
        limiter.setBytesPerSecond((long) (allowed * (1 + behind * (SPEED_UP_BY_THEN - 1))));
    }

    @Override
    public void close() {
        limiter.close();
    }
}
