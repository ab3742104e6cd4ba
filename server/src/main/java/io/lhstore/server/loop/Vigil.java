package io.lhstore.server.loop;

import java.util.function.LongSupplier;

/**
 * Keeps a loop awake during a commit on an otherwise quiet node, where waking a sleeping core takes longer than the work
 * that it is woken for. It uses only a core that nobody else wants. See journal/lone-commit.md.
 */
final class Vigil {
    /** A commit's next step comes within this of the last, or is too far away for a wake-up to matter. */
    static final long POLL_NANOS = 500_000;

    /** A commit is under way for this long after a leader has logged an entry. */
    static final long COMMIT_NANOS = 6_000_000;

    /** A leader's own entry can wait so long for other leaders' entries, which would else wait for its whole sync. */
    static final long LINGER_NANOS = 100_000;

    /** A poll that takes longer has lost the core to somebody, and there is none for so many times as long. */
    private static final long LONGEST_POLL_NANOS = 200_000;

    private static final int SHYNESS = 20;
    private static final long LONGEST_SHY_NANOS = 1_000_000_000;

    private final LongSupplier nanos;
    private final Runnable offerCore;
    private long commitUntil;
    private long pollUntil;
    private long shyUntil;
    private long lingerUntil;
    private boolean lingering;
    private long polledAt;
    private volatile long polledNanos;

    Vigil(LongSupplier nanos, Runnable offerCore) {
        this.nanos = nanos;
        this.offerCore = offerCore;
        commitUntil = nanos.getAsLong();
        pollUntil = commitUntil;
        shyUntil = commitUntil;
    }

    /** How long a sync should still wait. It is {@code own} if only this node's leaders wait for it. */
    long untilSync(boolean own) {
        long now = nanos.getAsLong();
        if (own && !lingering) {
            commitUntil = now + COMMIT_NANOS;
            lingerUntil = now + LINGER_NANOS;
        }
        lingering = own && lingerUntil - now > 0 && now - shyUntil >= 0;
        return lingering ? lingerUntil - now : 0;
    }

    void turnEnded() {
        long now = nanos.getAsLong();
        pollUntil = commitUntil - now > 0 && now - shyUntil >= 0 ? now + POLL_NANOS : now;
        polledAt = now;
    }

    /** From any thread. */
    long polledNanos() {
        return polledNanos;
    }

    /** Whether the loop should look for work once more, and not sleep. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Other threads only read.
    boolean polls() {
        long now = nanos.getAsLong();
        if (pollUntil - now <= 0) {
            return false;
        }
        polledNanos += now - polledAt;
        polledAt = now;
        offerCore.run();
        long took = nanos.getAsLong() - now;
        if (took > LONGEST_POLL_NANOS) {
            shyUntil = now + Math.min(SHYNESS * took, LONGEST_SHY_NANOS);
            pollUntil = now;
        }
        return true;
    }
}
