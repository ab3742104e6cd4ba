package io.lhstore.lab.fleet;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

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

    Window calm() {
        return window(calmBegins(), calmEnds());
    }

    Window window(int from, int to) {
        return Window.of(Instant.ofEpochMilli(wakeMillis).plusSeconds(from), to - from);
    }

    /** The wake and the faults, by their seconds. */
    NavigableMap<Integer, String> events(boolean faults) {
        var events = new TreeMap<>(Map.of(0, "the wake"));
        if (faults) {
            events.putAll(Map.of(oracleDies(), "the oracle's death", machineIsLost(), "the lost machine"));
        }
        return events;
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
