package io.lhstore.server.loop;

import java.util.function.LongSupplier;
import org.jspecify.annotations.NullMarked;

/**
 * Lets a loaded loop sync only once in a <em>bar</em>. Bars go by the time of day, so a leader and its followers sync
 * together. Clocks that disagree cost each sync at most a bar's wait. See journal/cadence.md.
 */
@NullMarked
final class Cadence {
    /** Of a busy loop. One that is short of a core has bars of twice that, so the two stay in step. */
    static final long BAR_NANOS = 4_000_000;

    /** Bars lighten the load that they are for, so they outlast it by this long. */
    static final long LASTING_NANOS = 400_000_000;

    private final LongSupplier nanos;
    private final LongSupplier wallNanos;
    private long busyUntil;
    private long shortUntil;
    private long syncedAt;
    private boolean syncsInThisTurn;

    Cadence(LongSupplier nanos, LongSupplier wallNanos) {
        this.nanos = nanos;
        this.wallNanos = wallNanos;
        busyUntil = nanos.getAsLong();
        shortUntil = busyUntil;
    }

    /** How long a sync should still wait. If that is 0, it is taken to begin, and so may all others of this turn. */
    long untilSync() {
        long now = nanos.getAsLong();
        long bar = shortUntil - now > 0 ? 2 * BAR_NANOS : busyUntil - now > 0 ? BAR_NANOS : 0;
        if (bar == 0 || syncsInThisTurn) {
            return 0;
        }
        long wall = wallNanos.getAsLong();
        if (Math.floorDiv(wall, bar) == Math.floorDiv(syncedAt, bar)) {
            return bar - Math.floorMod(wall, bar);
        }
        syncedAt = wall;
        syncsInThisTurn = true;
        return 0;
    }

    void endTurn(boolean busy, boolean shortOfCores) {
        long until = nanos.getAsLong() + LASTING_NANOS;
        busyUntil = busy ? until : busyUntil;
        shortUntil = shortOfCores ? until : shortUntil;
        syncsInThisTurn = false;
    }
}
