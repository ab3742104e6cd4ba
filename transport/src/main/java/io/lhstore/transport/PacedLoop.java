package io.lhstore.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that works in turns, as every loop of a node and of a client does. A turn reads every ready socket,
 * runs the timers and tasks, and sends what that has gathered. A loop that serves a crowd then rests as its {@link
 * Pace} says. With a few senders, their own batches do as much, and a rest would only add to every hop.
 */
public abstract class PacedLoop extends SingleThreadIoEventLoop {
    /** From this many clients on, frames carry so little that their system calls and wake-ups cost the most. */
    public static final int CROWD = 32;

    private final Pace pace = new Pace(System.nanoTime());
    private boolean busy;
    private long busySince;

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

    /** From this loop's thread: whether a crowd keeps it busy. */
    public final boolean isPaced() {
        return pace.isOn() && servesCrowd();
    }

    protected abstract boolean servesCrowd();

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
            if (servesCrowd()) {
                LockSupport.parkNanos(pace.restAfterTurn(busySince, now));
            }
        }
        return super.runIo();
    }
}
