package io.lhstore.core.admission;

/**
 * A ration in the words of Java clients of 0.4.0, which ask for no permits. While their delay grows by half a second in
 * each second, half as many of their transactions start. Today's clients ignore it.
 */
final class StartDelay {
    /** The growth with twice a long queue. */
    private static final double GAIN = 0.5;

    private static final int LONGEST_STEP_MILLIS = 500;
    private static final int LONGEST_MILLIS = 60_000;
    private static final int FORGET_MILLIS = 2000;

    private double millis;
    private long calmMillis;

    /** @param queues see {@link NodeQueue#length} */
    void tick(long sinceLastMillis, double queues, boolean rationing) {
        long step = Math.min(sinceLastMillis, LONGEST_STEP_MILLIS);
        calmMillis = rationing ? 0 : calmMillis + step;
        double growth = GAIN * (rationing ? queues - 1 : -1);
        millis = calmMillis > FORGET_MILLIS ? 0 : Math.clamp(millis + growth * step, 0, LONGEST_MILLIS);
    }

    int millis() {
        return (int) millis;
    }
}
