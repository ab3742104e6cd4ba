package io.lhstore.transport;

import java.util.function.LongSupplier;
import org.jspecify.annotations.NullMarked;

/**
 * How long a thread lets work gather: between its turns, and between its nodes' syncs. Each of those costs about the same
 * however little it carries. Both waits follow one <em>pressure</em>, which a crowd of clients raises to a half by keeping the
 * thread busy, and further by leaving it short of a core. With none, nothing waits. See journal/batching.md.
 */
@NullMarked
public final class Pacing {
    /** From this many clients on, frames carry so little that their system calls and wake-ups cost the most. */
    public static final int CROWD = 32;

    /** At full pressure, a turn begins this long after the last one did. Whoever has work for it meanwhile need not wake it. */
    static final long TURN_NANOS = 1_000_000;

    /** At full pressure, syncs are this far apart. */
    static final long SYNC_NANOS = 5_000_000;

    /** On a quiet node, a leader's entry waits for those that its transaction gave other leaders. See journal/lone-commit.md. */
    static final long OWN_ENTRY_NANOS = 100_000;

    /** Enough for an urgent frame's sync to begin. */
    static final long HURRY_NANOS = 1_000_000;

    /** One transaction at a time keeps a thread less busy than this. */
    private static final double BUSY_SHARE = 0.35;

    /** A node's loop is that busy with a light load already, since each of its turns costs so much. */
    private static final double BUSY_SHARE_OF_NODE = 0.6;

    /** Cores are short if the thread waits for one this much of the time, and this much beside its work. */
    private static final double LOST_OF_ALL = 0.04;

    private static final double LOST_OF_WORK = 0.25;

    /** An idle thread takes fewer in a window, and so does not even ask what it has lost. */
    private static final int LEAST_TURNS = 5;

    private static final long WINDOW_NANOS = 20_000_000;
    private static final int STEPS = 40;
    private static final int BUSY_STEPS = STEPS / 2;

    private final LongSupplier nanos;
    private final LongSupplier lostNanos;
    private volatile int steps;
    private volatile boolean crowd;
    private boolean runsNodes;
    private long turnStart;
    private long hurriedUntil;
    private long syncedAt;
    private boolean syncsInThisTurn;
    private long ownWaitsUntil;
    private boolean ownWaits;

    // Of the present window.
    private long windowStart;
    private long busyNanos;
    private int turns;

    /** What {@link #lostNanos} gave when the window began, or 0 if it was not asked. */
    private long lostBefore;

    /**
     * Both are called on the thread itself.
     *
     * @param lostNanos the time that it has lost so far in waiting for a core, or 0 if that is not to count
     */
    public Pacing(LongSupplier nanos, LongSupplier lostNanos) {
        this.nanos = nanos;
        this.lostNanos = lostNanos;
        windowStart = nanos.getAsLong();
        hurriedUntil = windowStart;
        syncedAt = windowStart - SYNC_NANOS;
    }

    /** From any thread, and from 0 to 1. */
    public double pressure() {
        return crowd ? (double) steps / STEPS : 0;
    }

    /** The thread is the loop of one node or more. */
    public void runNodes() {
        runsNodes = true;
    }

    public void beginTurn(long now) {
        turnStart = now;
    }

    /** An {@linkplain FlushPolicy#isUrgent urgent} frame has come. Nothing waits for a moment. */
    public void hurry() {
        hurriedUntil = nanos.getAsLong() + HURRY_NANOS;
    }

    /**
     * How long a sync should still wait. If that is 0, it is taken to begin, and so may all others of this turn.
     *
     * @param own only this node's leaders wait for it
     */
    public long untilSync(boolean own) {
        long now = nanos.getAsLong();
        boolean awaitsOthers = own && !crowd && steps <= BUSY_STEPS / 2;
        if (awaitsOthers && !ownWaits) {
            ownWaitsUntil = now + OWN_ENTRY_NANOS;
        }
        ownWaits = awaitsOthers && ownWaitsUntil - now > 0;
        if (ownWaits) {
            return ownWaitsUntil - now;
        } else if (syncsInThisTurn) {
            return 0;
        }
        long wait = syncedAt + syncSpacing() - now;
        if (wait > 0 && now - hurriedUntil >= 0) {
            return wait;
        }
        syncedAt = now;
        syncsInThisTurn = true;
        return 0;
    }

    /** It grows slowly at first, since a light load has the cores for its syncs, and would notice the wait. */
    private long syncSpacing() {
        double pressure = pressure();
        return (long) (SYNC_NANOS * pressure * Math.min(1, 2 * pressure));
    }

    /**
     * Call when a turn has ended. Returns how long to rest before the next, which may be negative.
     *
     * @param clients a few of them make large batches by themselves, and would only be slowed
     */
    public long restAfterTurn(int clients) {
        long now = nanos.getAsLong();
        if (crowd != clients >= CROWD) {
            crowd = clients >= CROWD;
        }
        syncsInThisTurn = false;
        busyNanos += now - turnStart;
        turns++;
        if (now - windowStart >= WINDOW_NANOS) {
            review(now - windowStart);
            windowStart = now;
            busyNanos = 0;
            turns = 0;
        }
        return (now - hurriedUntil < 0 ? 0 : (long) (TURN_NANOS * pressure())) - (now - turnStart);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Other threads only read.
    private void review(long window) {
        long before = lostBefore;
        lostBefore = crowd && turns >= LEAST_TURNS ? lostNanos.getAsLong() : 0;
        boolean isShort = before > 0 && lostBefore - before > Math.max(LOST_OF_ALL * window, LOST_OF_WORK * busyNanos);
        boolean isBusy = busyNanos > (crowd && runsNodes ? BUSY_SHARE_OF_NODE : BUSY_SHARE) * window;
        int aim = isShort ? STEPS : isBusy ? BUSY_STEPS : 0;
        steps = steps < aim ? steps + 1 : (int) Math.max(steps - window / WINDOW_NANOS, aim);
    }
}
