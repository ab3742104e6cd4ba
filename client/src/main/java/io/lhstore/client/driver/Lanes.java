package io.lhstore.client.driver;

import io.lhstore.client.Statistics;
import io.lhstore.client.engine.calls.KnownCluster;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.process.Threads;
import io.lhstore.transport.Address;
import io.lhstore.transport.ThreadNeed;
import io.lhstore.transport.Tls;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store's engines. One engine sends the fewest frames, so the others are used only while its thread can't keep up. A
 * transaction stays in the lane where it began.
 */
public final class Lanes {
    /** The patience of callers that have no deadline but the store's. */
    public static final LongSupplier PATIENT = () -> Errand.UNWATCHED;

    private static final int MOST = Math.min(4, ClientLoop.COUNT);
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final KnownCluster cluster;
    private final @Nullable Tls tls;
    private final @Nullable Address agent;
    private final Options options;
    private final LongSupplier patience;
    private volatile List<Lane> all;
    private volatile int inUse = 1;
    private volatile long reviewedAt = System.nanoTime();
    private long busyNanos;
    private boolean closed;

    public Lanes(List<Address> addresses, @Nullable Tls tls, @Nullable Address agent, Options options) {
        this(addresses, 0, tls, agent, options, PATIENT);
    }

    /** @param generation that of the cluster which is wanted, or 0 for the first that answers */
    public Lanes(
            List<Address> addresses,
            long generation,
            @Nullable Tls tls,
            @Nullable Address agent,
            Options options,
            LongSupplier patience) {
        this.patience = patience;
        this.cluster =
                new KnownCluster(addresses.stream().map(Address::toString).toList(), generation);
        this.tls = tls;
        this.agent = agent;
        this.options = options;
        this.all = List.of(new Lane(cluster, tls, agent, options, patience));
        Threads.countStores(1);
    }

    public Driver first() {
        return all.get(0);
    }

    /** The lane for a new transaction. */
    public Driver next() {
        if (System.nanoTime() - reviewedAt >= REVIEW_NANOS) {
            review();
        }
        int lanes = inUse;
        return all.get(lanes == 1 ? 0 : ThreadLocalRandom.current().nextInt(lanes));
    }

    private synchronized void review() {
        long elapsed = System.nanoTime() - reviewedAt;
        if (elapsed < REVIEW_NANOS || closed) {
            return;
        }
        reviewedAt += elapsed;
        long busyBefore = busyNanos;
        busyNanos = all.stream().mapToLong(lane -> lane.busyNanos.get()).sum();
        double threads = (double) (busyNanos - busyBefore) / elapsed;
        int lanes = ThreadNeed.wanted(inUse, threads, Math.min(MOST, options.maxTransactions()));
        if (lanes != inUse) {
            use(lanes);
        }
    }

    private void use(int lanes) {
        if (all.size() < lanes) {
            all = Stream.concat(all.stream(), Stream.of(new Lane(cluster, tls, agent, options, patience)))
                    .toList();
        }
        all.forEach(lane -> lane.shareAmong(lanes));
        inUse = lanes;
    }

    /** The cluster's id, or that of its last recovery. 0 until a node has answered. */
    public long generation() {
        return cluster.id();
    }

    public Statistics statistics() {
        return all.stream().map(Lane::statistics).reduce(Statistics::plus).orElseThrow();
    }

    public void close() {
        synchronized (this) {
            if (!closed) {
                Threads.countStores(-1);
            }
            closed = true;
        }
        all.stream().map(Lane::close).toList().forEach(Runnable::run);
    }
}
