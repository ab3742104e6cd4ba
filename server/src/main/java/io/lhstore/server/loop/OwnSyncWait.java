package io.lhstore.server.loop;

import java.util.function.LongSupplier;

/**
 * On a quiet node, a leader's own entry waits a moment for those that its transaction gave other leaders, which would else
 * wait for its whole sync. See journal/lone-commit.md.
 */
final class OwnSyncWait {
    static final long NANOS = 100_000;

    private final LongSupplier nanos;
    private long until;
    private boolean waiting;

    OwnSyncWait(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** How long a sync should still wait. It is {@code own} if only this node's leaders wait for it. */
    long untilSync(boolean own) {
        long now = nanos.getAsLong();
        if (own && !waiting) {
            until = now + NANOS;
        }
        waiting = own && until - now > 0;
        return waiting ? until - now : 0;
    }
}
