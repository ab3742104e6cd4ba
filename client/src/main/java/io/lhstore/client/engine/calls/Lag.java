package io.lhstore.client.engine.calls;

import io.lhstore.client.engine.waiting.Timers;

/**
 * How late all answers reach this store, because of its own threads or its network. A node is silent only if it is later
 * than that: pings and second copies would make a store that is behind fall further behind.
 *
 * <p>As in TCP's loss detection, only the newest request that has been answered counts. So one slow node adds nothing
 * while others answer, and one prompt answer ends it.
 */
final class Lag {
    private static final int MOST_MILLIS = 3000;
    /** Answers on a slow way vary by about as much as they take. */
    private static final int MARGIN = 2;

    private final Timers timers;
    private long newestId;
    private long millis;
    private long until = Long.MIN_VALUE;

    Lag(Timers timers) {
        this.timers = timers;
    }

    void answered(long id, long sentAt) {
        if (id > newestId) {
            newestId = id;
            millis = Math.min(MARGIN * (timers.now() - sentAt), MOST_MILLIS);
            until = timers.now() + 2 * millis;
        }
    }

    /** What every node is given on top of the usual time. */
    long allowanceMillis() {
        return timers.now() < until ? millis : 0;
    }
}
