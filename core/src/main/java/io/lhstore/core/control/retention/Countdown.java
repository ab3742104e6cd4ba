package io.lhstore.core.control.retention;

/** How often the time that something has left goes into the table. The next leader goes on from there. */
public final class Countdown {
    private static final long SHORTEST_STEP_MILLIS = 250;
    private static final long LONGEST_STEP_MILLIS = 5000;

    private Countdown() {}

    /** Short in a young tenure, so that frequent changes of leader lose only a small share of the time. */
    public static long stepMillis(long tenureMillis) {
        return Math.clamp(tenureMillis / 8, SHORTEST_STEP_MILLIS, LONGEST_STEP_MILLIS);
    }
}
