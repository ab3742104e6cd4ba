package io.lhstore.core.pace;

import java.util.ArrayList;
import java.util.List;

/**
 * How fast a process sends snapshots, and takes them: as fast as leaves its writers' waits near what they were without.
 * A lock waits for loops, logs, disks and links, here and at a follower, so it feels whichever of them a copy is short of.
 * The loops share those, so any loop's copies answer for all loops' locks. Each calls from its own thread.
 */
public final class CopyRegulator {
    static final long UNLIMITED = 1L << 40;

    /** Copies also begin at this rate. A repair must end however busy the cluster is. */
    private static final long LEAST_BYTES_PER_SECOND = 4 << 20;

    /** Of the mean squared wait, to its usual value. The worst windows make the p99, which may double. */
    private static final double TOLERANCE = 1.5;

    private static final long WINDOW_MILLIS = 250;
    /** Fewer locks in a window are no load to yield to. */
    private static final int FEW = 25;
    /** The usual value is a geometric mean over so many windows, which a cold start does not spoil for long. */
    private static final int REMEMBERED = 64;

    /** Waits at the least rate count for less, since moves bring cold leaders and replicas that catch up. */
    private static final double WEIGHT_WHILE_COPYING = 0.25;

    private static final int LEAST_REMEMBERED = 8;
    private static final double STEEPEST_FALL = 0.7;
    private static final double LEAST_RISE = 1.05;
    private static final double STEEPEST_RISE = 1.2;
    /** Flushes and compactions follow a copy for about as long. */
    private static final long AFTERMATH_MILLIS = 5000;

    /** A loop that has copied nothing for so long leaves its share to the others. */
    private static final long SHARE_MILLIS = 1000;

    /** What one loop has seen since its last tick. Only that loop writes it, and others read only {@code sharesUntil}. */
    static final class Tally {
        long locks;
        double squaredMillis;
        long bytes;
        private long sharesUntil;
    }

    private final List<Tally> loops = new ArrayList<>();
    private long now;
    private long windowBegan;
    private long locks;
    private double squaredMillis;
    private long bytes;
    private long disturbedUntil;
    private double usual = 1;
    private int remembered;
    private long bytesPerSecond = UNLIMITED;

    /**
     * Empties the tally, and returns that loop's rate.
     *
     * @param loopMillis the loop's own time, which began with the process
     */
    synchronized long tick(Tally loop, long loopMillis) {
        now = Math.max(now, loopMillis);
        take(loop);
        long millis = now - windowBegan;
        if (millis >= WINDOW_MILLIS) {
            long reached = 1000 * bytes / millis;
            bytesPerSecond = locks < FEW ? UNLIMITED : regulate(1 + squaredMillis / (double) locks, reached);
            windowBegan = now;
            locks = 0;
            squaredMillis = 0;
            bytes = 0;
        }
        if (bytesPerSecond == UNLIMITED) {
            return UNLIMITED;
        }
        int sharing = 1;
        for (Tally other : loops) {
            sharing += !other.equals(loop) && now < other.sharesUntil ? 1 : 0;
        }
        return bytesPerSecond / sharing;
    }

    private void take(Tally loop) {
        if (loop.bytes > 0) {
            if (!loops.contains(loop)) {
                loops.add(loop);
            }
            loop.sharesUntil = now + SHARE_MILLIS;
            disturbedUntil = now + AFTERMATH_MILLIS;
        }
        locks += loop.locks;
        squaredMillis += loop.squaredMillis;
        bytes += loop.bytes;
        loop.locks = 0;
        loop.squaredMillis = 0;
        loop.bytes = 0;
    }

    private long regulate(double wait, long reached) {
        boolean undisturbed = now >= disturbedUntil;
        // What is left at the least rate is the load's own doing, which may have changed since the copies began.
        if (undisturbed || bytesPerSecond <= LEAST_BYTES_PER_SECOND) {
            remembered = Math.min(REMEMBERED, remembered + 1);
            double weight = undisturbed || remembered < REMEMBERED ? 1 : WEIGHT_WHILE_COPYING;
            usual *= StrictMath.pow(wait / usual, weight / remembered);
        }
        if (undisturbed || remembered < LEAST_REMEMBERED) {
            return LEAST_BYTES_PER_SECOND;
        }
        double room = Math.sqrt(TOLERANCE * usual / wait);
        double factor = Math.clamp(room, room > 1 ? LEAST_RISE : STEEPEST_FALL, STEEPEST_RISE);
        // A rate that was not used says nothing, so it does not rise.
        double base = bytesPerSecond != UNLIMITED ? bytesPerSecond : reached;
        return Math.max(LEAST_BYTES_PER_SECOND, (long) (base * (base > 2.0 * reached ? Math.min(1, factor) : factor)));
    }
}
