package io.lhstore.server.monitor;

import io.lhstore.core.io.Surroundings.Segments;
import io.lhstore.protocol.wire.Activity;
import io.lhstore.server.net.NettyNetwork;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.SortedMap;
import java.util.TreeMap;

/** Lends a node its process's metrics and its clients' addresses. For the node's own thread. */
public final class LiveProcess {
    /** How often {@link #mark} is to be called. */
    public static final int MARK_SECONDS = 2;

    private record Mark(long nanos, double busySeconds) {}

    private final Metrics metrics;
    private final NettyNetwork network;
    private Mark last;
    private Mark beforeLast;

    public LiveProcess(Metrics metrics, NettyNetwork network) {
        this.metrics = metrics;
        this.network = network;
        last = new Mark(System.nanoTime(), metrics.busySeconds());
        beforeLast = last;
    }

    public void mark() {
        beforeLast = last;
        last = new Mark(System.nanoTime(), metrics.busySeconds());
    }

    public Activity.Load load() {
        SortedMap<Double, Long> counts = new TreeMap<>();
        for (var operation : metrics.requestTimes().getDataPoints()) {
            for (ClassicHistogramBucket bin : operation.getClassicBuckets()) {
                counts.merge(bin.getUpperBound(), bin.getCount(), Long::sum);
            }
        }
        double seconds = Unit.nanosToSeconds(System.nanoTime() - beforeLast.nanos);
        return Activity.Load.newBuilder()
                .setBusy((float) Math.min(1, (metrics.busySeconds() - beforeLast.busySeconds) / seconds))
                .addAllLatencyBounds(counts.headMap(Double.POSITIVE_INFINITY).keySet())
                .addAllLatencyCounts(counts.values())
                .build();
    }

    public long busyMicros() {
        return (long) (metrics.busySeconds() * 1e6);
    }

    public long socketQueueMillis() {
        return network.socketQueueMillis();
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
