package io.lhstore.client.engine;

/**
 * Tells when the cluster has more work than it can do, from how long its answers take. More transactions would then
 * only make each one slower, until locks need renewing, requests are resent and the useful work falls. So each client
 * halves its calls in progress while most answers are late, as a TCP sender does, and new transactions wait at home.
 */
final class Congestion {
    /** Beyond the fastest answer, which stands for the distance. A busy network that keeps up stays well below. */
    static final int LATE_MILLIS = 100;
    /** So many may always run, so that a few large or blocked transactions don't stop all others. */
    static final int FEWEST_TRANSACTIONS = 2;

    private static final int FEWEST_CALLS = 8;
    private static final int SMALLEST_SAMPLE = 16;
    private static final int UNLIMITED = 1 << 20;

    private long fastestMillis = Long.MAX_VALUE;
    private int window = UNLIMITED;
    private int answers;
    private int late;

    /** The window changes about once a round trip. */
    void answered(long millis, int callsInProgress) {
        fastestMillis = Math.min(fastestMillis, millis);
        late += millis - fastestMillis > LATE_MILLIS ? 1 : 0;
        if (++answers < Math.max(SMALLEST_SAMPLE, callsInProgress)) {
            return;
        }
        window = 2 * late > answers
                ? Math.max(FEWEST_CALLS, Math.min(window, callsInProgress) / 2)
                : Math.min(UNLIMITED, window + window / 2);
        answers = 0;
        late = 0;
    }

    boolean hasRoom(int transactionsInProgress, int callsInProgress) {
        return transactionsInProgress < FEWEST_TRANSACTIONS || callsInProgress < window;
    }
}
