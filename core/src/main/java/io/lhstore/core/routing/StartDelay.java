package io.lhstore.core.routing;

/**
 * How long clients should hold a new transaction that needs this node. The delay is a queue that the node keeps at its
 * clients, where waiting costs nothing and holds no snapshot or lock. While it grows by half a second each second, half
 * as many transactions start, however many clients there are. So the node's own queue sets how fast the delay changes.
 */
final class StartDelay {
    /** A queue counts only if it lasts through a window, so a pause and the long turn after it do not. */
    private static final int WINDOW_MILLIS = 100;

    private static final int LEAST_SAMPLES = 3;
    /** A node that is late with fewer requests in a window is late for some other reason. */
    private static final int LEAST_REQUESTS = 10;

    /** The delay's growth with a queue of twice the target. */
    private static final double GAIN = 0.5;
    /** Each such time without a queue makes the delay fall faster. */
    private static final double CALM_MILLIS = 250;

    private static final int LONGEST_MILLIS = 60_000;

    private final long targetMillis;
    private long sampledAt;
    private long windowStart;
    private long queuedAt;
    private int samples;
    private int requests;
    private long shortest = Long.MAX_VALUE;
    private long standingMillis;
    private double growth;
    private double millis;

    StartDelay(long targetMillis) {
        this.targetMillis = targetMillis;
    }

    /** A request has come that a longer delay would have put off. */
    void countRequest() {
        requests++;
    }

    /** @param queueMillis how long work now waits in this node */
    void sample(long now, long queueMillis) {
        millis = Math.clamp(millis + growth * (now - sampledAt), 0, LONGEST_MILLIS);
        sampledAt = now;
        shortest = Math.min(shortest, queueMillis);
        if (++samples < LEAST_SAMPLES || now - windowStart < WINDOW_MILLIS) {
            return;
        }
        standingMillis = shortest;
        double excess = requests < LEAST_REQUESTS ? -1 : (double) standingMillis / targetMillis - 1;
        if (excess > -0.5) {
            queuedAt = now;
        }
        growth = Math.min(1, GAIN * excess * (1 + (now - queuedAt) / CALM_MILLIS));
        windowStart = now;
        samples = 0;
        requests = 0;
        shortest = Long.MAX_VALUE;
    }

    int millis() {
        return (int) millis;
    }

    /** The shortest queue of the last window. */
    int standingMillis() {
        return (int) standingMillis;
    }
}
