package io.lhstore.storage.erase;

/**
 * Shares out one step's reading among the calls that are left for it. It aims at half of the step's time, since the
 * compaction may need the rest. Work that the estimate has missed comes at the highest pace, once that half is over.
 */
final class StepPace {
    private static final long LEAST_YIELDING_BYTES = 2 << 20;
    private static final long LEAST_BYTES = 8 << 20;

    /** Clean-up waits while a call lasts. */
    private static final long MOST_BYTES = 64 << 20;

    private final long dueMillis;
    private long bytesLeft;

    StepPace(long beganMillis, long stepMillis, long bytes) {
        dueMillis = beganMillis + stepMillis / 2;
        bytesLeft = bytes;
    }

    /**
     * The bytes that this call may pass.
     *
     * @param yields whether transactions run
     */
    long take(long now, long millisBetweenCalls, boolean yields) {
        long calls = Math.ceilDiv(dueMillis - now, Math.max(1, millisBetweenCalls));
        long needed = calls > 0 ? bytesLeft / calls : MOST_BYTES;
        long bytes = Math.clamp(needed, yields ? LEAST_YIELDING_BYTES : LEAST_BYTES, MOST_BYTES);
        bytesLeft -= bytes;
        return bytes;
    }
}
