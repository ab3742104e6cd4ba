package io.lhstore.core.admission;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Plants;
import java.util.Arrays;

/**
 * Finds the part of a node's lateness that less work would remove. A node that is paused or starved catches up in between,
 * so its queue does not stand. One that is always late stays so when its work falls. See journal/ration-for-load.md.
 */
final class LoadWait {
    private static final int TICKS = 40;

    /** A node that is on time for more of its time keeps up. */
    private static final int TICKS_ON_TIME = TICKS / 4;

    /** So that one pause, however long, is no standing queue. */
    private static final int MOST_TICKS_PER_SAMPLE = TICKS / 2;

    /** A pause and the work that it leaves make fewer late ticks in a row. So a flood shows before it fills the window. */
    private static final int IN_A_ROW = 5;

    /** Turns vary, so a full node's single waits reach several times the one that stands. */
    private static final int MOST_TIMES_STANDING = 4;

    /** With this part of the work that it has just done, a node is not full. */
    private static final double RELIEVED = 0.8;

    /** A node whose work falls may also have become slower, so only this many long queues are ever excused. */
    private static final int MOST_EXCUSED = 3;

    private final Settings settings;

    /** One for each tick that was due. */
    private final long[] waits = new long[TICKS];

    private final long[] latest = new long[IN_A_ROW];
    private int next;
    private int nextLatest;
    private double workPerTick;

    /** The most work since the last relief, and the least wait since then. */
    private double fullWork;

    private long leastWait;

    /** What every tick waits, whatever the work is. One prompter tick ends that. */
    private long excused;

    LoadWait(Settings settings) {
        this.settings = settings;
    }

    /**
     * @param millis since the last sample
     * @param ranMillis the part of those in which the loop had a processor
     * @param work that was done in them
     */
    long sample(long millis, long ranMillis, long wait, long work) {
        long tickMillis = settings.get(Setting.TICK_MILLIS);
        long longMillis = settings.get(Setting.QUEUE_MILLIS);
        double ticks = (double) millis / tickMillis;
        long standing = standingWith(wait, ticks);
        workPerTick += (work - ticks * workPerTick) / Math.max(TICKS, ticks);
        leastWait = Math.min(leastWait, wait);
        if (workPerTick < RELIEVED * fullWork && !Plants.isOn("ration-outlasts-overload")) {
            excused = Math.min(leastWait, MOST_EXCUSED * longMillis);
            fullWork = 0;
        }
        if (workPerTick >= fullWork || wait == 0) {
            fullWork = workPerTick;
            leastWait = wait;
        }
        excused = Math.min(excused, wait);
        // Large transactions come in waves, with calm in between. A wave that is a long queue by itself is load too.
        long wave = ranMillis - tickMillis - longMillis;
        long most = Math.max(MOST_TIMES_STANDING * Math.max(0, standing - excused), wave);
        return Plants.isOn("pauses-are-rationed") ? wait : Math.clamp(wait - excused, 0, most);
    }

    private long standingWith(long last, double ticks) {
        for (int i = Math.clamp(Math.round(ticks), 1, MOST_TICKS_PER_SAMPLE); i > 0; i--) {
            waits[next] = last;
            next = (next + 1) % TICKS;
        }
        latest[nextLatest] = last;
        nextLatest = (nextLatest + 1) % IN_A_ROW;
        long inARow = last;
        for (long wait : latest) {
            inARow = Math.min(inARow, wait);
        }
        return Math.max(inARow, lowerQuartile());
    }

    private long lowerQuartile() {
        int onTime = 0;
        for (long wait : waits) {
            onTime += wait == 0 ? 1 : 0;
        }
        if (onTime > TICKS_ON_TIME) {
            return 0;
        }
        long[] sorted = waits.clone();
        Arrays.sort(sorted);
        return sorted[TICKS_ON_TIME];
    }
}
