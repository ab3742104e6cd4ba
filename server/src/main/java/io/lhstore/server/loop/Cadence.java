package io.lhstore.server.loop;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.NullMarked;

/**
 * Lets a loop under pressure do something only once in a <em>bar</em>. Bars go by the time of day, so all leaders propose
 * together, and all nodes sync once those entries have come. Clocks that disagree cost a commit up to two bars, and
 * nothing else. See journal/cadence.md.
 */
@NullMarked
final class Cadence {
    /** At full pressure. Under less it is halved, so that nodes of unequal loads stay in step. */
    static final long BAR_NANOS = 5_000_000;

    /** How far into a bar its sync begins. */
    static final long SYNC_PERCENT = 25;

    private final LongSupplier wallNanos;
    private final LongConsumer turnAfter;
    private final boolean isSync;
    private long openedAt;
    private long alarmAt;
    private boolean open;

    /** @param turnAfter has the loop take a turn after that many nanoseconds */
    Cadence(boolean isSync, LongSupplier wallNanos, LongConsumer turnAfter) {
        this.isSync = isSync;
        this.wallNanos = wallNanos;
        this.turnAfter = turnAfter;
    }

    /** If so, that holds for the rest of the turn. If not, the loop gets a turn once it does. */
    boolean allows(double pressure) {
        long bar = pressure >= 0.75 ? BAR_NANOS : pressure >= 0.4 ? BAR_NANOS / 2 : 0;
        if (open || bar == 0) {
            return true;
        }
        long now = wallNanos.getAsLong();
        long began = now - Math.floorMod(now - (isSync ? bar * SYNC_PERCENT / 100 : 0), bar);
        open = openedAt < began || openedAt > now;
        if (open) {
            openedAt = now;
        } else if (alarmAt != began + bar) {
            alarmAt = began + bar;
            turnAfter.accept(alarmAt - now);
        }
        return open;
    }

    /** The turn that it asked for has come, though perhaps too soon by the time of day. */
    void rang() {
        alarmAt = 0;
    }

    void endTurn() {
        open = false;
    }
}
