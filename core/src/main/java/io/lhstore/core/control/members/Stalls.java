package io.lhstore.core.control.members;

import io.lhstore.protocol.wire.Vitals;
import org.jspecify.annotations.NullMarked;

/**
 * A loop's own word on its latest ticks. Under load, a starved one answers too few probes for its peers to tell, and
 * holds them up so much that they look no better.
 */
@NullMarked
final class Stalls {
    /** Of a report's time. One pause counts for less than this, however long it is. */
    private static final double MOSTLY = 0.5;

    /** A loop that runs for more of the time may only have long turns. */
    private static final double SELDOM = 0.25;

    private final long reportMillis;
    private Effort latest = new Effort(0, 0, 0);
    private int inARow;
    private long heardAt;

    Stalls(long reportMillis) {
        this.reportMillis = reportMillis;
    }

    void hear(Vitals vitals, long now) {
        latest = new Effort(
                vitals.getBusy(),
                vitals.getBusy() - vitals.getKeptWaiting(),
                (double) vitals.getStalledMillis() / reportMillis);
        inARow = latest.stalled() >= MOSTLY ? inARow + 1 : 0;
        heardAt = now;
    }

    Effort latest() {
        return latest;
    }

    /** Whether it has stood still for most of two reports, the last of which has only just come. */
    boolean persist(long now) {
        return inARow >= 2 && latest.running() <= SELDOM && now - heardAt <= reportMillis;
    }
}
