package io.lhstore.server.loop;

import io.lhstore.storage.os.ThreadPriority;
import io.lhstore.transport.PacedLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * The thread that owns a node and its sockets. Each turn reads every ready socket, runs the timers and the workers'
 * completions, and then flushes once, so a busier node makes larger batches by itself.
 *
 * <p>Netty logs an exception and carries on, which a node must never do. So every call into the node goes through
 * {@link #guard}, and after the first failure nothing does.
 */
public final class NodeLoop extends PacedLoop {
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private Runnable flush = () -> {};
    private LongConsumer turnNanos = nanos -> {};
    private IntSupplier clients = () -> 0;

    public NodeLoop() {
        super(ThreadPriority.LOOP.threads(new DefaultThreadFactory("lhstore-loop", true)));
    }

    /** From this loop's thread: what ends each turn that did something, and who is told how long the turn took. */
    public void endTurnsWith(Runnable flush, LongConsumer turnNanos) {
        this.flush = flush;
        this.turnNanos = turnNanos;
    }

    /** From this loop's thread. */
    public void guard(Runnable call) {
        if (stopped.isDone()) {
            return;
        }
        beginTurn();
        try {
            call.run();
        } catch (Throwable failure) {
            stopped.completeExceptionally(failure);
        }
    }

    /** Before the first turn. */
    public void countClientsWith(IntSupplier clients) {
        this.clients = clients;
    }

    /** Complete it, from any thread, to stop the node. */
    public CompletableFuture<Void> stopped() {
        return stopped;
    }

    @Override
    protected int clients() {
        return clients.getAsInt();
    }

    @Override
    protected void endTurn() {
        guard(flush);
    }

    @Override
    protected void turnTook(long nanos) {
        turnNanos.accept(nanos);
    }
}
