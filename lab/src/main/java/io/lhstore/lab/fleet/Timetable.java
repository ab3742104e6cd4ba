package io.lhstore.lab.fleet;

import java.time.Duration;
import java.time.Instant;

/**
 * When things happen, in seconds after the clients wake. The first half of the run has no fault but dying workers.
 *
 * @param wakeMillis Unix time, so the machines' clocks must agree
 */
record Timetable(long wakeMillis, int seconds) {
    static final int LEAST_SECONDS = 40;

    /** After the wake and after each fault, p99 may be over its limit for this long. */
    static final int GRACE = 5;

    /** Costs and round trips are measured from here until {@link #calmEnds}. */
    int calmBegins() {
        return seconds / 4;
    }

    int calmEnds() {
        return oracleDies() - GRACE;
    }

    int oracleDies() {
        return seconds / 2;
    }

    int machineIsLost() {
        return seconds * 3 / 4;
    }

    boolean reached(int second) {
        return !until(second).isPositive();
    }

    void await(int second) throws InterruptedException {
        Thread.sleep(until(second));
    }

    private Duration until(int second) {
        return Duration.between(Instant.now(), Instant.ofEpochMilli(wakeMillis).plusSeconds(second));
    }
}
