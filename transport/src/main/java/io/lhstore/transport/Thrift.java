package io.lhstore.transport;

import java.util.function.LongSupplier;

/**
 * Spaces a node's turns while its thread is short of a core. Each costs about the same however little it carries,
 * and many thin loops would fill a machine with them. See journal/thrift.md.
 */
public final class Thrift {
    /** At full pressure, a turn begins this long after the last one did. Whoever has work for it meanwhile need not wake it. */
    static final long TURN_NANOS = 1_500_000;

    /** Enough for an urgent frame's sync to end. */
    static final long HURRY_NANOS = 3_000_000;

    /** Cores are short if the thread waits for one this much of the time, and this much beside its work. */
    private static final double LOST_OF_ALL = 0.04;

    private static final double LOST_OF_WORK = 0.25;

    /** An idle loop takes fewer in a window, and so does not even ask what it has lost. */
    private static final int LEAST_TURNS = 12;

    private static final long WINDOW_NANOS = 50_000_000;
    private static final int STEPS = 10;

    private final LongSupplier nanos;
    private final LongSupplier lostNanos;
    private volatile int steps;
    private long hurriedUntil;

    // Of the present window.
    private long windowStart;
    private long busyNanos;
    private int turns;

    /** What {@link #lostNanos} gave when the window began, or 0 if it was not asked. */
    private long lostBefore;

    /** For the thread that will call it. */
    public Thrift() {
        this(System::nanoTime, CoreWaits::nanos);
    }

    /** @param lostNanos the time that the thread has lost so far in waiting for a core, or 0 if that is unknown */
    public Thrift(LongSupplier nanos, LongSupplier lostNanos) {
        this.nanos = nanos;
        this.lostNanos = lostNanos;
        windowStart = nanos.getAsLong();
        hurriedUntil = windowStart;
    }

    /** From any thread: from 0 to 1. */
    public double pressure() {
        return (double) steps / STEPS;
    }

    /** An {@linkplain FlushPolicy#isUrgent urgent} frame has come. Nothing waits until its sync has had time to end. */
    public void hurry() {
        hurriedUntil = nanos.getAsLong() + HURRY_NANOS;
    }

    public boolean isHurried() {
        return nanos.getAsLong() - hurriedUntil < 0;
    }

    /**
     * Call when a turn has ended. Returns how long to rest before the next, which may be negative.
     *
     * @param clients a few of them make large batches by themselves, and would only be slowed
     */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Other threads only read.
    public long restAfterTurn(long turnNanos, int clients) {
        long now = nanos.getAsLong();
        busyNanos += turnNanos;
        turns++;
        long window = now - windowStart;
        if (window >= WINDOW_NANOS) {
            long before = lostBefore;
            lostBefore = clients >= FlushPolicy.CROWD && turns >= LEAST_TURNS ? lostNanos.getAsLong() : 0;
            boolean isShort =
                    before > 0 && lostBefore - before > Math.max(LOST_OF_ALL * window, LOST_OF_WORK * busyNanos);
            steps = (int) (isShort ? Math.min(steps + 1, STEPS) : Math.max(steps - window / WINDOW_NANOS, 0));
            windowStart = now;
            busyNanos = 0;
            turns = 0;
        }
        return (isHurried() ? 0 : (long) (TURN_NANOS * pressure())) - turnNanos;
    }
}
