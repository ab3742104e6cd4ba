package io.lhstore.protocol;

/** A timestamp is Unix milliseconds above a 20-bit counter. Only its order is promised, not its time of day. */
public final class Timestamps {
    private static final int COUNTER_BITS = 20;

    private Timestamps() {}

    public static long ofMillis(long millis) {
        return millis << COUNTER_BITS;
    }

    public static long millis(long timestamp) {
        return timestamp >>> COUNTER_BITS;
    }
}
