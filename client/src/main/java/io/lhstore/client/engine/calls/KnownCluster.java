package io.lhstore.client.engine.calls;

import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.RequestOrBuilder;
import io.lhstore.protocol.wire.Response;
import java.util.List;

/**
 * What all engines of one store share: the cluster that answered first, its newest generation, its compression, and its
 * newest list of nodes. Thread-safe.
 */
public final class KnownCluster {
    /** The addresses of the members, and those of removed members, as of a version of the table. */
    record Nodes(long version, List<String> members, List<String> retired) {}

    private final List<String> seeds;
    private volatile long id;
    private volatile Lineage lineage = Lineage.getDefaultInstance();
    private volatile boolean zstd;
    private volatile Nodes nodes = new Nodes(0, List.of(), List.of());

    /** Of the timestamps that the store was issued: the lowest of this generation, and the highest of all. */
    private long lowestIssued = Long.MAX_VALUE;

    private long highestIssued;

    /** The highest from earlier generations, whose oracle may have been ahead of this one's. */
    private long highestEnded;

    /** @param seeds the addresses that the user gave */
    public KnownCluster(List<String> seeds) {
        this(seeds, 0);
    }

    /** @param generation if not 0, no cluster is believed but that, and what recoveries have made of it */
    public KnownCluster(List<String> seeds, long generation) {
        this.seeds = List.copyOf(seeds);
        id = generation;
    }

    public List<String> seeds() {
        return seeds;
    }

    /** The id of the generation. 0 until a member has answered. */
    public long id() {
        return id;
    }

    Lineage lineage() {
        return lineage;
    }

    /** Whether the frame may be believed. One from a later generation makes that the only one. */
    boolean accepts(Frame frame) {
        if (frame.getCluster() == 0) {
            // The node is in no cluster yet.
            return true;
        }
        if (id == 0 || frame.hasLineage()) {
            follow(frame.getCluster(), frame.getLineage());
        }
        if (frame.getCluster() != id) {
            return false;
        }
        // Written only if it changes, since all engines read it.
        if (frame.getTableVersion() > 0 && zstd != frame.getZstd()) {
            zstd = frame.getZstd();
        }
        return true;
    }

    /** Whether large values are to be written with zstd, as the last node to answer had it. */
    public boolean usesZstd() {
        return zstd;
    }

    private synchronized void follow(long generation, Lineage itsLineage) {
        if (id == 0 || Lineages.includes(itsLineage, id)) {
            if (generation != id) {
                lowestIssued = Long.MAX_VALUE;
                highestEnded = highestIssued;
            }
            lineage = itsLineage;
            id = generation;
        }
    }

    /** Whether a recovery has ended that generation. */
    public boolean isEarlier(long generation) {
        return !Lineages.after(lineage, generation).isEmpty();
    }

    /** Every answer passes here, so that the store knows of each timestamp that its caller can come by. */
    void learn(long generation, RequestOrBuilder request, Response answer) {
        long told = answer.getTimestamp();
        if (answer.getCode() != Response.Code.OK || told == 0) {
            return;
        }
        switch (request.getOperationCase()) {
            case TIMESTAMPS ->
                noteIssued(generation, told, told + request.getTimestamps().getCount() - 1);
            // Only a new start is surely of this generation. An outcome may be an earlier one's.
            case COORDINATE, COMMIT, CHECK, TURN -> {
                boolean isStart = request.getCoordinate().hasRead() && request.getTimestamp() == 0;
                noteIssued(generation, isStart ? told : Long.MAX_VALUE, told);
            }
            default -> {}
        }
    }

    synchronized void noteIssued(long generation, long first, long last) {
        if (generation == id) {
            lowestIssued = Math.min(lowestIssued, first);
        } else {
            // Another engine has learned of a recovery meanwhile.
            highestEnded = Math.max(highestEnded, last);
        }
        highestIssued = Math.max(highestIssued, last);
    }

    /** Nodes that a recovery gave up go on issuing the same timestamps as the cluster, for other data. */
    public synchronized boolean mayBeGivenUp(long timestamp) {
        return lineage.getGenerationsCount() > 0 && (timestamp < lowestIssued || timestamp <= highestEnded);
    }

    Nodes nodes() {
        return nodes;
    }

    synchronized void learn(Nodes newer) {
        if (newer.version() > nodes.version()) {
            nodes = newer;
        }
    }
}
