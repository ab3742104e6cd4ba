package io.lhstore.server.net;

import io.lhstore.core.settings.Counters;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.wire.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all of a node's connections hold and have refused. */
final class Traffic {
    private static final Logger LOG = LoggerFactory.getLogger(Traffic.class);
    private static final int WARNINGS_PER_SWEEP = 5;

    /** The limit of each of {@link #unfinishedBytes}, {@link #queuedForPeers} and {@link #queuedForClients}. */
    final long limitBytes;

    final AtomicLong unfinishedBytes = new AtomicLong();

    /** The unfinished frame of one client, which counts apart, since a small node's limit is less than a frame's. */
    final AtomicLong longFrameBytes = new AtomicLong();

    final LongAdder queuedForPeers = new LongAdder();
    final LongAdder queuedForClients = new LongAdder();
    final LongAdder framesDropped = new LongAdder();
    private long connectionsRefused;
    private long connectionsMisled;
    private final Map<String, Long> refusals = new HashMap<>();
    private int warnings;

    Traffic(long bufferBytes) {
        limitBytes = bufferBytes / 2;
    }

    /** Strangers choose how often this happens, so the log gets only a few lines a second. */
    synchronized void refused(Object remote, String reason) {
        connectionsRefused++;
        if (warnings++ < WARNINGS_PER_SWEEP) {
            LOG.warn("closed the connection with {}: {}", remote, reason);
        }
    }

    synchronized void misled(String how) {
        connectionsMisled++;
        if (warnings++ == 0) {
            LOG.warn("{}: calling again", how);
        }
    }

    /** Counts a refusal that the node never sees, and gives the answer that tells of it. */
    synchronized Response.Builder refuse(long id, Refusal refusal) {
        refusals.merge(Counters.nameOf(refusal.reason()), 1L, Long::sum);
        return refusal.toResponse().setId(id);
    }

    synchronized void sweep() {
        warnings = 0;
    }

    synchronized Map<String, Long> metrics(long connections, long socketThreads, double flushPressure) {
        Map<String, Long> figures = new HashMap<>(Map.of(
                "connections",
                connections,
                "socket_threads",
                socketThreads,
                "flush_pressure_percent",
                Math.round(100 * flushPressure),
                "connections_refused_total",
                connectionsRefused,
                "connections_misled_total",
                connectionsMisled,
                "frames_dropped_total",
                framesDropped.sum(),
                "network_queued_bytes",
                queuedForPeers.sum() + queuedForClients.sum(),
                "network_unfinished_bytes",
                unfinishedBytes.get() + longFrameBytes.get()));
        figures.putAll(refusals);
        return figures;
    }
}
