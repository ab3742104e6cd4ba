package io.lhstore.lab.fleet;

import java.time.Instant;

/** The seconds that are measured. */
record Window(Instant from, Instant to) {
    static Window of(Instant from, int seconds) {
        return new Window(from, from.plusSeconds(seconds));
    }

    boolean contains(Instant time) {
        return !time.isBefore(from) && time.isBefore(to);
    }
}
