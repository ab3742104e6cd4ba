package io.lhstore.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that works in turns, as every loop of a node and of a client does. A turn reads every ready socket,
 * runs the timers and tasks, and sends what that has gathered. Then the loop rests as its {@link Pace} says.
 */
public abstract class PacedLoop extends SingleThreadIoEventLoop {
    /** About as long as an answer takes. */
    private static final long HURRY_NANOS = 1_000_000;

    private final Pace pace = new Pace(System.nanoTime());
    private boolean busy;
    private long busySince;
    private long hurriedUntil = System.nanoTime();

    protected PacedLoop(ThreadFactory threads) {
        super(null, threads, Transport.ioHandlers());
    }

    /** From this loop's thread: this turn has work, and so must be ended. */
    public final void beginTurn() {
        if (!busy) {
            busy = true;
            busySince = System.nanoTime();
        }
    }

    /** From this loop's thread: a queue for a hot row waits for this turn, so the loop takes no rest for a moment. */
    public final void hurry() {
        hurriedUntil = System.nanoTime() + HURRY_NANOS;
    }

    /** Sends what the turn has gathered. */
    protected abstract void endTurn();

    protected void turnTook(long nanos) {}

    @Override
    protected final int runIo() {
        if (busy) {
            endTurn();
            busy = false;
            long now = System.nanoTime();
            turnTook(now - busySince);
            long rest = pace.restAfterTurn(busySince, now);
            if (now - hurriedUntil >= 0) {
                LockSupport.parkNanos(rest);
            }
        }
        return super.runIo();
    }
}
