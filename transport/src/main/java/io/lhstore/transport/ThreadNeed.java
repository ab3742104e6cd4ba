package io.lhstore.transport;

/** How many network threads to use. Work that is spread thinly costs a wake-up for each frame, so each should be fairly busy. */
public final class ThreadNeed {
    /** The share of its time that a thread is at work, above which another is added. */
    private static final double BUSY = 0.65;

    /** One is given up if the others would be less busy than this. */
    private static final double EASY = 0.55;

    private ThreadNeed() {}

    /** From 1 to {@code most}, whatever was measured. {@code threads} is how many have been kept at work. */
    public static int wanted(int inUse, double threads, int most) {
        if (threads > BUSY * inUse) {
            return Math.min(inUse + 1, most);
        }
        return threads < EASY * (inUse - 1) ? Math.max(inUse - 1, 1) : inUse;
    }
}
