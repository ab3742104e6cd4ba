package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.load.Workload;
import io.lhstore.simulator.world.Wires;
import java.util.HashSet;
import java.util.Set;

/** Waits for the jobs that clients have begun. Each call has a timeout, but a job may have many calls. */
final class LastJobs implements Wires.Tap {
    /** A page that is asked for again keeps its id. */
    private record Page(int client, long id) {}

    private final Cluster cluster;
    private final long began;
    private final Set<Page> pages = new HashSet<>();
    private long pagedAt;

    private LastJobs(Cluster cluster) {
        this.cluster = cluster;
        began = cluster.world.now();
    }

    static void await(Cluster cluster, Workload workload) {
        LastJobs jobs = new LastJobs(cluster);
        cluster.wires.tap(jobs);
        cluster.world.await(jobs::patience, workload::unfinished);
        cluster.wires.untap(jobs);
    }

    /** A scan of all keys or changes may have thousands of tiny pages. Beside a lost bucket, one call after another times out. */
    private long patience() {
        long usual = Math.clamp(pagedAt + 5 * SECOND - began, Cluster.PATIENCE, 10 * Cluster.PATIENCE);
        return cluster.world.now() - began >= usual && new Health(cluster).hasLostMajority()
                ? usual + Cluster.PATIENCE
                : usual;
    }

    @Override
    public Frame pass(Wires.Port from, Wires.Port to, Frame frame) {
        for (Request request : frame.getRequestsList()) {
            if (from.endpoint() instanceof Client
                    && (request.hasScan() || request.hasChanges())
                    && request.getScan().getPrefix().isEmpty()
                    && pages.add(new Page(from.number(), request.getId()))) {
                pagedAt = cluster.world.now();
            }
        }
        return frame;
    }
}
