package io.lhstore.server.loop;

/**
 * Spaces out the turns of a busy loop. A turn costs a wake-up, a write for each peer and a log entry for each bucket,
 * however little it carries, so under load fewer and fuller turns do the same work for less. A quiet loop never rests.
 */
final class Pace {
    private static final long WINDOW_NANOS = 20_000_000;
    private static final long LONGEST_PERIOD_NANOS = 250_000;
    private static final long STEP_NANOS = 25_000;
    private static final double TARGET_SHARE = 0.4;

    private long windowStart = System.nanoTime();
    private long busyNanos;
    private long periodNanos;

    /** The time to wait before the next turn. */
    long restAfterTurn(long start, long end) {
        busyNanos += end - start;
        long window = end - windowStart;
        if (window >= WINDOW_NANOS) {
            long step = busyNanos > TARGET_SHARE * window ? STEP_NANOS : -STEP_NANOS;
            periodNanos = Math.clamp(periodNanos + step, 0, LONGEST_PERIOD_NANOS);
            windowStart = end;
            busyNanos = 0;
        }
        return periodNanos - (end - start);
    }
}
