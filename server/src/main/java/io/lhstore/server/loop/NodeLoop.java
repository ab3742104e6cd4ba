package io.lhstore.server.loop;

import io.lhstore.storage.os.ThreadPriority;
import io.lhstore.transport.Transport;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * The thread that owns a node and its sockets. Each turn reads every ready socket, runs the timers and the workers'
 * completions, and then flushes once, so a busier node makes larger batches by itself.
 *
 * <p>Netty logs an exception and carries on, which a node must never do. So every call into the node goes through
 * {@link #guard}, and after the first failure nothing does.
 */
public final class NodeLoop extends SingleThreadIoEventLoop {
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private Runnable flush = () -> {};
    private LongConsumer turnNanos = nanos -> {};
    private final Pace pace = new Pace();
    private BooleanSupplier hurried = () -> false;
    private boolean busy;
    private long busySince;

    public NodeLoop() {
        super(
                null,
                ThreadPriority.LOOP.threads(new DefaultThreadFactory("lhstore-loop", true)),
                Transport.ioHandlers());
    }

    /** From this loop's thread: what ends each turn that did something, and who is told how long the turn took. */
    public void endTurnsWith(Runnable flush, LongConsumer turnNanos) {
        this.flush = flush;
        this.turnNanos = turnNanos;
    }

    /** From this loop's thread: says when turns must follow each other with no rest. */
    public void hurryWhile(BooleanSupplier hurried) {
        this.hurried = hurried;
    }

    /** From this loop's thread. */
    public void guard(Runnable call) {
        if (stopped.isDone()) {
            return;
        }
        if (!busy) {
            busy = true;
            busySince = System.nanoTime();
        }
        try {
            call.run();
        } catch (Throwable failure) {
            stopped.completeExceptionally(failure);
        }
    }

    /** Complete it, from any thread, to stop the node. */
    public CompletableFuture<Void> stopped() {
        return stopped;
    }

    @Override
    protected int runIo() {
        if (busy) {
            guard(flush);
            busy = false;
            long now = System.nanoTime();
            turnNanos.accept(now - busySince);
            long rest = pace.restAfterTurn(busySince, now);
            if (!hurried.getAsBoolean()) {
                LockSupport.parkNanos(rest);
            }
        }
        return super.runIo();
    }
}
