package io.lhstore.backup;

import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * An errand lasts while somebody keeps asking about it. A director asks its workers only while it is asked itself, so
 * their time runs together with its own. With a sweep each second, all end within ten seconds of the command.
 */
final class Lease {
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LASTS_NANOS = TimeUnit.SECONDS.toNanos(8);
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LongSupplier nanos;
    private volatile long askedAt;

    Lease(LongSupplier nanos) {
        this.nanos = nanos;
        askedAt = nanos.getAsLong();
    }

    /** Gives false if it is too late, since the errand may have seen its end. */
    synchronized boolean renew() {
        if (hasEnded()) {
            return false;
        }
        askedAt = nanos.getAsLong();
        return true;
    }

    synchronized boolean hasEnded() {
        return nanos.getAsLong() - askedAt > LASTS_NANOS;
    }

    /** Returns once the errand has just been asked about, and throws if the lease ends first. */
    void awaitAsking() {
        while (nanos.getAsLong() - askedAt > QUIET_NANOS) {
            if (hasEnded()) {
                throw new CancellationException();
            }
            LockSupport.parkNanos(LOOK_NANOS);
        }
    }
}
