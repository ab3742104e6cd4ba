package io.lhstore.core.time;

import io.lhstore.protocol.Timestamps;
import it.unimi.dsi.fastutil.longs.LongList;

/** The node's own time. It counts ticks, so a node that was paused does not take the pause for others' silence. */
public final class Clock {
    private static final int PAUSE_STEPS = 7;

    private final long longestStep;
    private long lastTick = Long.MIN_VALUE;
    private long now;
    private long wall;
    private long witnessed;
    private long lowerMiddle;
    private long upperMiddle;
    private long resumedAt;

    public Clock(long longestStep) {
        this.longestStep = longestStep;
    }

    public void tick(long monotonicMillis, long wallMillis) {
        if (lastTick != Long.MIN_VALUE) {
            now += Math.clamp(monotonicMillis - lastTick, 0, longestStep);
            if (monotonicMillis - lastTick > PAUSE_STEPS * longestStep) {
                resumedAt = now;
            }
        }
        lastTick = monotonicMillis;
        wall = wallMillis;
    }

    /** Milliseconds since the node started. */
    public long now() {
        return now;
    }

    /** Milliseconds from any origin, with pauses and long turns in full. */
    public long monotonic() {
        return lastTick;
    }

    /** When the node last went on after a pause long enough to cost it what it led, or 0. */
    public long resumedAt() {
        return resumedAt;
    }

    /** Unix milliseconds, which may jump either way. */
    public long wall() {
        return wall;
    }

    /**
     * A Unix time that has passed by this clock and by that of every node whose beats it hears, so one right clock among
     * them makes it true. 0 while it hears none.
     */
    public long witnessed() {
        return witnessed;
    }

    /**
     * The later of this clock and the middle one of those that it hears, so that one slow clock does not hold it back.
     * Failing those, the slowest. 0 if all are beyond belief.
     */
    public long wallOrLater() {
        return Math.max(believed(witnessed), Math.max(believed(wall), believed(upperMiddle)));
    }

    /**
     * The middle one of this clock and those that it hears, or 0 before it has compared them. Of two it is the earlier, so
     * that a fast clock is not its own witness.
     */
    public long median() {
        return lowerMiddle;
    }

    private static long believed(long millis) {
        return Timestamps.ofMillis(millis) < Timestamps.LATEST_BELIEVED ? millis : 0;
    }

    /** Takes the readings of this clock and of the nodes whose beats it hears, in order. */
    public void compare(LongList sorted) {
        witnessed = sorted.size() > 1 ? sorted.getLong(0) : 0;
        lowerMiddle = sorted.getLong((sorted.size() - 1) / 2);
        upperMiddle = sorted.getLong(sorted.size() / 2);
    }
}
