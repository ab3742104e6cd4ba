package io.lhstore.core.admission;

/** Holds bulk work to a share of the time. The clock is too coarse to time a piece of it, so each tick takes a sample. */
public final class TimeShare {
    private static final int TICK = 1000;

    /** In thousandths of a tick. */
    private long ahead;

    public void tick(boolean limited, boolean working, double percent) {
        long share = Math.clamp(Math.round(percent * TICK / 100), 1, TICK);
        ahead = limited ? Math.clamp(ahead + (working ? TICK : 0) - share, 0, 10 * TICK) : 0;
    }

    public boolean isUsedUp() {
        return ahead > 0;
    }
}
