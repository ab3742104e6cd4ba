package io.lhstore.lab.floor;

import java.util.Locale;

/** The parts of a transaction's time, one after the other. The floor never queues or reruns. */
public enum Leg {
    /** For a place among the client's transactions, or for an overloaded node. */
    QUEUE,
    /** Until it may read. */
    START,
    /** The slowest of its reads. */
    READ,
    /** Until its start is confirmed and its function has run. */
    FUNCTION,
    /** The slowest of its prewrites. */
    LOCK,
    /** What it then still waits for its commit timestamp. */
    STAMP,
    /** The primary's commit. */
    DECISION,
    /** The attempts that met a conflict, and the waits for turns. */
    RERUNS;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
