package io.lhstore.client.engine;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** What all engines of one store share: the cluster that answered first, and its newest list of nodes. Thread-safe. */
public final class KnownCluster {
    /** The addresses of the members, and those of removed members, as of a version of the table. */
    record Nodes(long version, List<String> members, List<String> retired) {}

    private final List<String> seeds;
    private final AtomicLong id = new AtomicLong();
    private volatile Nodes nodes = new Nodes(0, List.of(), List.of());

    /** @param seeds the addresses that the user gave */
    public KnownCluster(List<String> seeds) {
        this.seeds = List.copyOf(seeds);
    }

    public List<String> seeds() {
        return seeds;
    }

    /** 0 until a member has answered. */
    long id() {
        return id.get();
    }

    /** Whether a frame with this id may be believed. A node that is in no cluster yet sends 0. */
    boolean accepts(long cluster) {
        return cluster == 0 || cluster == id.get() || id.compareAndSet(0, cluster) || cluster == id.get();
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
