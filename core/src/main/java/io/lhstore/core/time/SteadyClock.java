package io.lhstore.core.time;

/** Time from any origin. It never steps, and runs as fast as the slower of this node's clock and other nodes'. */
public final class SteadyClock {
    /** Above the gaps between readings of the others' time, so that they cost a right clock no time. */
    private static final long MOST_CREDIT_MILLIS = 2000;

    private long millis;
    private long advancedAt;
    private long wall;

    /** How far the others' time has gone on beyond {@link #millis}. A reading that ran ahead and fell back leaves a debt. */
    private long credit;

    public SteadyClock(long now) {
        advancedAt = now;
    }

    /** Takes this node's own time, and the others' time of day or 0 if that is unknown. Returns how much has passed. */
    public long advance(long now, long wallMillis) {
        credit = wall == 0 || wallMillis == 0
                ? credit
                : Math.clamp(credit + wallMillis - wall, -MOST_CREDIT_MILLIS, MOST_CREDIT_MILLIS);
        wall = wallMillis;
        long passed = wall == 0 ? now - advancedAt : Math.min(now - advancedAt, Math.max(0, credit));
        credit -= Math.clamp(credit, 0, passed);
        millis += passed;
        advancedAt = now;
        return passed;
    }

    public long millis() {
        return millis;
    }
}
