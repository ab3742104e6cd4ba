package io.lhstore.transport;

/**
 * How long a loop rests between turns. A turn costs a wake-up, a write for each peer and a log entry for each bucket,
 * however little it carries, so under load fewer and fuller turns do the same work for less. And whoever sends to a
 * resting loop need not wake it. A quiet loop never rests.
 */
final class Pace {
    private static final long WINDOW_NANOS = 20_000_000;
    static final long LONGEST_PERIOD_NANOS = 500_000;
    private static final long STEP_NANOS = 25_000;
    /** One transaction at a time keeps a loop less busy than this. */
    private static final double TARGET_SHARE = 0.35;

    private long windowStart;
    private long busyNanos;
    private long periodNanos;

    Pace(long now) {
        windowStart = now;
    }

    boolean isOn() {
        return periodNanos > 0;
    }

    /** The time to wait before the next turn. */
    long restAfterTurn(long start, long end) {
        busyNanos += end - start;
        long window = end - windowStart;
        if (window >= WINDOW_NANOS) {
            long step = busyNanos > TARGET_SHARE * window ? STEP_NANOS : -STEP_NANOS * (window / WINDOW_NANOS);
            periodNanos = Math.max(0, Math.min(periodNanos + step, LONGEST_PERIOD_NANOS));
            windowStart = end;
            busyNanos = 0;
        }
        return periodNanos - (end - start);
    }
}
