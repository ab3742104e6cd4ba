package io.lhstore.bench.chaos;

import io.lhstore.client.SnapshotTooOldException;
import java.time.Duration;

/** Whether a new snapshot must still be readable: it must if its client has reached the oracle in every retention time. */
final class Contact {
    private static final long LONGEST_GAP_NANOS =
            ChaosCommand.RETENTION.minusSeconds(1).toNanos();

    private long askedAt = System.nanoTime();
    private boolean lapsed;

    /** Runs something that gets a timestamp, or throws. */
    void renew(Runnable ask) {
        long now = System.nanoTime();
        ask.run();
        lapsed = hasLapsed();
        askedAt = now;
    }

    /** Returns what to throw. */
    RuntimeException judge(RuntimeException error) {
        return error instanceof SnapshotTooOldException && !hasLapsed()
                ? new IllegalStateException(
                        "an open snapshot was too old, though its client had reached the oracle %d ms before"
                                .formatted(Duration.ofNanos(System.nanoTime() - askedAt)
                                        .toMillis()),
                        error)
                : error;
    }

    private boolean hasLapsed() {
        return lapsed || System.nanoTime() - askedAt > LONGEST_GAP_NANOS;
    }
}
