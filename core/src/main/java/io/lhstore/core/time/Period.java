package io.lhstore.core.time;

/** Something that is done at most once in a period, and first at once. */
public final class Period {
    private final Clock clock;
    private final long millis;
    private long next;

    public Period(Clock clock, long millis) {
        this.clock = clock;
        this.millis = millis;
    }

    /** If true, the next period starts. */
    public boolean isDue() {
        if (clock.now() < next) {
            return false;
        }
        next = clock.now() + millis;
        return true;
    }

    /** After {@link #isDue}: this period ends on a whole multiple of the process's clock, as it does in all its loops. */
    public void keepInStep() {
        next -= Math.floorMod(clock.monotonic(), millis);
    }

    public void makeDue() {
        next = 0;
    }
}
