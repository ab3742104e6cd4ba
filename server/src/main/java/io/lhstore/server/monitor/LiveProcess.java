package io.lhstore.server.monitor;

import io.lhstore.core.io.Surroundings.Segments;
import io.lhstore.protocol.wire.Activity;
import io.lhstore.server.net.LoopNetwork;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Lends a node its process's metrics and its clients' addresses. For the node's own thread. */
public final class LiveProcess {
    /** How often {@link #mark} is to be called. */
    public static final int MARK_SECONDS = 2;

    private record Mark(long nanos, long busyNanos) {}

    private final Metrics metrics;
    private final LoopNetwork network;
    private final boolean first;
    private long busyNanos;
    private Mark last;
    private Mark beforeLast;

    public LiveProcess(Metrics metrics, LoopNetwork network, boolean first) {
        this.first = first;
        this.metrics = metrics;
        this.network = network;
        last = new Mark(System.nanoTime(), busyNanos);
        beforeLast = last;
    }

    public void turnTook(long nanos) {
        busyNanos += nanos;
        metrics.turnTook(nanos);
    }

    public void mark() {
        beforeLast = last;
        last = new Mark(System.nanoTime(), busyNanos);
    }

    public Activity.Load load() {
        SortedMap<Double, Long> counts = new TreeMap<>();
        // They are those of the whole process, so only one of its loops tells them.
        for (var operation : first ? metrics.requestTimes().getDataPoints() : List.<HistogramDataPointSnapshot>of()) {
            for (ClassicHistogramBucket bin : operation.getClassicBuckets()) {
                counts.merge(bin.getUpperBound(), bin.getCount(), Long::sum);
            }
        }
        double elapsed = (double) (System.nanoTime() - beforeLast.nanos);
        return Activity.Load.newBuilder()
                .setBusy((float) Math.min(1, (busyNanos - beforeLast.busyNanos) / elapsed))
                .addAllLatencyBounds(counts.headMap(Double.POSITIVE_INFINITY).keySet())
                .addAllLatencyCounts(counts.values())
                .build();
    }

    public long busyMicros() {
        return busyNanos / 1000;
    }

    public long socketQueueMillis() {
        return network.socketQueueMillis();
    }

    public int linkAgents() {
        return network.linkAgents();
    }

    public int clients() {
        return network.clients();
    }

    public Segments segments() {
        return network.segments();
    }

    public String caller(long connection) {
        return network.caller(connection);
    }
}
