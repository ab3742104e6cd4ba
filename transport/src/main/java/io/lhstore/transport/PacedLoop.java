package io.lhstore.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that works in turns, as every loop of a node and of a client does. A turn reads every ready socket,
 * runs the timers and tasks, and sends what that has gathered. Its {@link Pacing} says when the next turn begins,
 * and its {@link FlushPolicy} which sockets wait for a later one.
 */
public abstract class PacedLoop extends SingleThreadIoEventLoop {
    private final FlushPolicy policy = new FlushPolicy(System::nanoTime, CoreWaits::nanos, this::turnAfter);
    private final Pacing pacing;
    private boolean busy;
    private long busySince;

    protected PacedLoop(ThreadFactory threads) {
        this(threads, false);
    }

    /** Makes one that is {@code ofNode} wait longer while cores are short, since a node's many thin threads can fill them. */
    protected PacedLoop(ThreadFactory threads, boolean ofNode) {
        super(null, threads, Transport.ioHandlers());
        pacing = new Pacing(System::nanoTime, ofNode ? CoreWaits::nanos : () -> 0);
    }

    /** From this loop's thread: this turn has work, and so must be ended. */
    public final void beginTurn() {
        if (!busy) {
            busy = true;
            busySince = System.nanoTime();
            policy.beginTurn(busySince);
            pacing.beginTurn(busySince);
        }
    }

    /** From this loop's thread, which then has a turn to end. */
    public final FlushPolicy policy() {
        beginTurn();
        return policy;
    }

    /** Only its pressure is for other threads. */
    public final Pacing pacing() {
        return pacing;
    }

    /** From any thread. See {@link FlushPolicy#pressure}. */
    public final double pressure() {
        return policy.pressure();
    }

    /** How many clients it serves, or runs. */
    protected abstract int clients();

    /** Queues what the turn has gathered. */
    protected abstract void endTurn();

    /** Comes after the turn's last writes. */
    protected void turnTook(long nanos) {}

    private void turnAfter(long nanos) {
        var unused = schedule(this::beginTurn, nanos, TimeUnit.NANOSECONDS);
    }

    @Override
    protected final int runIo() {
        if (busy) {
            endTurn();
            policy.writeDue();
            busy = false;
            turnTook(System.nanoTime() - busySince);
            policy.endTurn();
            LockSupport.parkNanos(pacing.restAfterTurn(clients()));
        }
        return super.runIo();
    }
}
