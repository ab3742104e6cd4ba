package io.lhstore.protocol;

/** A timestamp is Unix milliseconds above a 20-bit counter. Only its order is promised, not its time of day. */
public final class Timestamps {

    private static final int COUNTER_BITS = 20;

    /** Two spans of this size still add up in a long. */
    private static final long MOST_MILLIS = (1L << (62 - COUNTER_BITS)) - 1;

    /** In the year 2100. A clock or a request that says more is broken, and to follow it would use up the timestamps. */
    public static final long LATEST_BELIEVED = ofMillis(4_102_444_800_000L);

    /** Leaves the oracle a century of room. */
    public static final long LARGEST = 1L << 62;

    private Timestamps() {}

    public static boolean isValid(long timestamp) {
        return timestamp > 0 && timestamp < LARGEST;
    }

    /** Of a time or a span. One that is too long for a timestamp, above 139 years, counts as the longest. */
    public static long ofMillis(long millis) {
        return Math.max(-MOST_MILLIS, Math.min(millis, MOST_MILLIS)) << COUNTER_BITS;
    }

    /** The Unix time that was recorded with a timestamp. If that is 0, as from earlier releases, it is a guess. */
    public static long timeOf(long timestamp, long recordedMillis) {
        return recordedMillis != 0 ? recordedMillis : millis(timestamp);
    }

    /** Not its time of day, but that or any later one. */
    public static long millis(long timestamp) {
        return timestamp >>> COUNTER_BITS;
    }
}
