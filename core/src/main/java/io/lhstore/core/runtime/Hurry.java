package io.lhstore.core.runtime;

/**
 * Notices when a hot row limits this node's throughput. A queue for such a row moves only as fast as one transaction
 * goes round, so latency then matters more than large batches. A queue that few transactions join changes nothing.
 */
public final class Hurry {
    private static final long WINDOW_MILLIS = 250;
    private static final int COMMITS_PER_QUEUED = 50;

    private final Period window;
    private long commits;
    private long queued;
    private boolean on;

    Hurry(Clock clock) {
        window = new Period(clock, WINDOW_MILLIS);
    }

    public void committed() {
        commits++;
    }

    /** A turn was granted, and others still wait. */
    public void queued() {
        queued++;
    }

    public boolean isOn() {
        if (window.isDue()) {
            on = queued * COMMITS_PER_QUEUED > commits;
            queued = 0;
            commits = 0;
        }
        return on;
    }
}
