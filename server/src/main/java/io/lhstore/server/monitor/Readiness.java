package io.lhstore.server.monitor;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The verdict of {@code /ready}. One thread takes a look each second, and any may ask. */
final class Readiness {
    /** A look may hang with the disk. */
    private static final long VALID_NANOS = Duration.ofSeconds(15).toNanos();

    /** A process that stood still for so long has been left behind, and sees no sign of that itself. */
    private static final long AWAY_NANOS = Duration.ofSeconds(3).toNanos();

    private final LongSupplier nanos;
    private volatile boolean isBack;
    private volatile long lookedAt;

    Readiness(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** @param othersAgree asks every node, so it is called once for each return */
    void looked(boolean doesItsShare, BooleanSupplier othersAgree) {
        isBack = isBack && doesItsShare && nanos.getAsLong() - lookedAt < AWAY_NANOS;
        isBack = isBack || (doesItsShare && othersAgree.getAsBoolean());
        lookedAt = nanos.getAsLong();
    }

    boolean isReady() {
        return isBack && nanos.getAsLong() - lookedAt < VALID_NANOS;
    }
}
