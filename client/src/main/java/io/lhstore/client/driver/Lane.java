package io.lhstore.client.driver;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.Statistics;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.KnownCluster;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.link.Linked;
import io.lhstore.client.process.StackRoom;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One of a store's engines, for as long as the store is open: when its {@link Session} is lost, the next call opens another. */
final class Lane extends Driver {
    /** The time spent in steps so far. */
    final AtomicLong busyNanos = new AtomicLong();

    /** Made while there is memory, for a commit that finds none to say that it may have happened. */
    final CommitUnknownException unknownWithoutHandle =
            new CommitUnknownException("", new UnavailableException("there was no memory left, even for its handle"));

    /** By {@link System#nanoTime}. From then on, a large value is packed only after an answer from a node. */
    volatile long compressionKnownUntil = System.nanoTime();

    /** See {@code Store.Builder.patience}. */
    final LongSupplier patience;

    final KnownCluster cluster;
    private final @Nullable Tls tls;
    private final @Nullable Address agent;
    private final Options options;
    private volatile Session current;
    private volatile boolean closed;
    private int lanes = 1;

    /** Of the sessions that are over. */
    private volatile Statistics earlier = new Statistics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1);

    Lane(KnownCluster cluster, @Nullable Tls tls, @Nullable Address agent, Options options, LongSupplier patience) {
        this.patience = patience;
        this.cluster = cluster;
        this.tls = tls;
        this.agent = agent;
        this.options = options;
        current = Session.open(this);
    }

    Engine newEngine(ClientLoop loop, Consumer<Consumer<Engine>> events, BooleanSupplier mayStart) {
        Connections direct = new Connections(loop, tls, events, mayStart);
        Engine engine = new Engine(
                cluster,
                options,
                ThreadLocalRandom.current().nextLong(),
                agent == null ? direct : new Linked(direct, new AgentAccess(agent, loop, tls, events)));
        engine.shareAmong(lanes);
        return engine;
    }

    @Override
    public List<String> addresses() {
        return cluster.seeds();
    }

    @Override
    public long timeoutMillis() {
        return options.timeoutMillis();
    }

    @Override
    Session session() {
        Session session = current;
        return session.isLost() ? renewed() : session;
    }

    private synchronized Session renewed() {
        if (current.isLost() && !closed) {
            current = Session.open(this);
        }
        return current;
    }

    synchronized void shareAmong(int lanes) {
        this.lanes = lanes;
        current.post(engine -> engine.shareAmong(lanes));
    }

    Statistics statistics() {
        StackRoom.require();
        Errand.Awaited<Statistics> asked = session()
                .beginAnyway(
                        engine -> CompletableFuture.completedFuture(
                                engine.statistics().plus(earlier)),
                        Errand.UNWATCHED);
        return asked.isAbandoned() ? earlier : asked.result();
    }

    /** What describes the present counts only from the last session. */
    synchronized void count(Statistics ended) {
        earlier = earlier.plus(
                closed
                        ? ended
                        : new Statistics(
                                ended.image(),
                                ended.requests(),
                                ended.frames(),
                                ended.forwardsOne(),
                                ended.forwardsTwo(),
                                ended.maxForwards(),
                                ended.refusedThird(),
                                ended.adjustments(),
                                ended.retries(),
                                ended.conflicts(),
                                ended.turns(),
                                ended.queuedMillis(),
                                ended.delayedMillis(),
                                0,
                                1));
    }

    boolean isClosed() {
        return closed;
    }

    /** Gives what waits for the end. */
    synchronized Runnable close() {
        closed = true;
        Errand.Awaited<Void> closing = current.close();
        return () -> {
            var unused = closing.isAbandoned();
            closing.session.awaitThread();
        };
    }
}
