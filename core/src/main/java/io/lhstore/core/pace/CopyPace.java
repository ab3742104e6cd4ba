package io.lhstore.core.pace;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import java.util.function.LongSupplier;
import org.jspecify.annotations.NullMarked;

/**
 * How fast this node sends snapshots, and takes them: as fast as leaves its writers' waits near what they were without.
 * A lock waits for loops, logs, disks and links, here and at a follower, so it feels whichever of them a copy is short of.
 */
@NullMarked
public final class CopyPace {
    private static final long UNLIMITED = 1L << 40;
    /** For all loops of a process. A repair must end however busy the cluster is. */
    static final long LEAST_BYTES_PER_SECOND = 4 << 20;

    private static final long STEADY_BYTES_PER_SECOND = 64 << 20;
    private static final long WINDOW_MILLIS = 250;
    /** Fewer locks in a window are no load to yield to. */
    private static final int FEW = 25;
    /** Of the mean squared wait, to its usual value. The worst windows make the p99, which may double. */
    private static final double TOLERANCE = 1.5;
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

    private final LongSupplier clock;
    private long windowBegan;
    private long locks;
    private double squaredMillis;
    private long bytes;
    private long disturbedUntil;
    private double usual = 1;
    private int remembered;
    private long least;
    private long bytesPerSecond = UNLIMITED;

    public CopyPace(LongSupplier clock) {
        this.clock = clock;
    }

    /** For copying that nothing regulates, and for estimates of how long a copy may take. */
    public static long steadyBytesPerSecond(Settings settings) {
        return Math.min(STEADY_BYTES_PER_SECOND, settings.get(Setting.SNAPSHOT_BYTES_PER_SECOND));
    }

    /** Whether there are writers to yield to. */
    public boolean isLimited() {
        return bytesPerSecond != UNLIMITED;
    }

    public long bytesPerSecond() {
        return bytesPerSecond;
    }

    /** Most waits count as no tick or one, which is right on average. Squares give the rare long ones their weight. */
    public void lockTook(long millis) {
        locks++;
        squaredMillis += (double) millis * (double) millis;
    }

    public void copied(long moreBytes) {
        bytes += moreBytes;
        disturbedUntil = clock.getAsLong() + AFTERMATH_MILLIS;
    }

    public void tick(int loops) {
        least = LEAST_BYTES_PER_SECOND / loops;
        long millis = clock.getAsLong() - windowBegan;
        if (millis >= WINDOW_MILLIS) {
            bytesPerSecond =
                    locks < FEW ? UNLIMITED : regulate(1 + squaredMillis / (double) locks, 1000 * bytes / millis);
            windowBegan += millis;
            locks = 0;
            squaredMillis = 0;
            bytes = 0;
        }
    }

    private long regulate(double wait, long reached) {
        boolean undisturbed = clock.getAsLong() >= disturbedUntil;
        // What is left at the least rate is the load's own doing, which may have changed since the copies began.
        if (undisturbed || bytesPerSecond <= least) {
            remembered = Math.min(REMEMBERED, remembered + 1);
            double weight = undisturbed || remembered < REMEMBERED ? 1 : WEIGHT_WHILE_COPYING;
            usual *= StrictMath.pow(wait / usual, weight / remembered);
        }
        if (undisturbed || remembered < LEAST_REMEMBERED) {
            return least;
        }
        double room = Math.sqrt(TOLERANCE * usual / wait);
        double factor = Math.clamp(room, room > 1 ? LEAST_RISE : STEEPEST_FALL, STEEPEST_RISE);
        // A rate that was not used says nothing, so it does not rise.
        double base = isLimited() ? bytesPerSecond : reached;
        return Math.max(least, (long) (base * (base > 2.0 * reached ? Math.min(1, factor) : factor)));
    }
}
