package io.lhstore.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that works in turns, as every loop of a node and of a client does. A turn reads every ready socket,
 * runs the timers and tasks, and sends what that has gathered. Its {@link FlushPolicy} says what waits, and how long.
 */
public abstract class PacedLoop extends SingleThreadIoEventLoop {
    private final FlushPolicy policy = new FlushPolicy(System::nanoTime, CoreWaits::nanos, this::turnAfter);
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
            policy.beginTurn(busySince);
        }
    }

    /** From this loop's thread, which then has a turn to end. */
    public final FlushPolicy policy() {
        beginTurn();
        return policy;
    }

    /** From any thread. See {@link FlushPolicy#pressure}. */
    public final double pressure() {
        return policy.pressure();
    }

    /** How many clients it serves, or runs. */
    protected abstract int clients();

    /** Queues what the turn has gathered. */
    protected abstract void endTurn();

    /** Returns how long to rest at least. */
    protected long turnTook(long nanos) {
        return 0;
    }

    private void turnAfter(long nanos) {
        var unused = schedule(this::beginTurn, nanos, TimeUnit.NANOSECONDS);
    }

    @Override
    protected final int runIo() {
        if (busy) {
            endTurn();
            policy.writeDue();
            busy = false;
            long rest = turnTook(System.nanoTime() - busySince);
            LockSupport.parkNanos(Math.max(rest, policy.restAfterTurn(clients())));
        }
        return super.runIo();
    }
}
