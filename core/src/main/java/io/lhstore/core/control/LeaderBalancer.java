package io.lhstore.core.control;

import io.lhstore.protocol.wire.Placement;
import java.util.List;

/**
 * Evens out the preferred leaders, by their number and by their share of the hash space, which is their share of the
 * requests. The two differ because a bucket that has not split yet is twice as busy as one that has.
 */
final class LeaderBalancer {
    private static final int SAMPLE = 64;
    private static final int HANDOVERS_PER_PASS = 2;
    /** Below this, a gain is a rounding error, and its reverse could look like a gain too. */
    private static final double LEAST_GAIN = 1e-9;

    private final Plan plan;
    private final Ring ring;
    private final Placer placer;
    private final Splitter splitter;
    private final double tolerance;
    private double meanCount;
    private double meanShare;

    LeaderBalancer(Plan plan, Ring ring, Placer placer, Splitter splitter, double tolerance) {
        this.plan = plan;
        this.ring = ring;
        this.placer = placer;
        this.splitter = splitter;
        this.tolerance = tolerance;
    }

    void order(List<NodeLoad> live) {
        meanCount = live.stream().mapToInt(host -> host.leaders).average().orElse(0);
        meanShare =
                live.stream().mapToDouble(host -> host.leaderShare).average().orElse(0);
        if (meanCount == 0) {
            return;
        }
        for (NodeLoad giver : live) {
            if (over(giver) || ring.near(giver).stream().anyMatch(this::under)) {
                int given = 0;
                while (given < HANDOVERS_PER_PASS && handOver(giver)) {
                    given++;
                }
            }
        }
    }

    private boolean over(NodeLoad host) {
        return Math.max(host.leaders / meanCount, host.leaderShare / meanShare) > 1 + tolerance;
    }

    private boolean under(NodeLoad host) {
        return host.fit() && Math.min(host.leaders / meanCount, host.leaderShare / meanShare) < 1 - tolerance;
    }

    private boolean handOver(NodeLoad giver) {
        Placement.Builder best = null;
        double bestGain = LEAST_GAIN;
        for (Placement placement : placer.sample(giver, SAMPLE)) {
            if (placement.getReplicas(0) != giver.id || !splitter.leavesAlone(placement)) {
                continue;
            }
            List<NodeLoad> holders = plan.hosts(placement);
            for (NodeLoad taker : holders) {
                double gain = gain(giver, taker, placement);
                if (gain > bestGain && taker.fit() && (over(giver) || under(taker)) && NodeLoad.allStaying(holders)) {
                    // As a target: routing to the taker before it leads would cost a forward there and one back.
                    best = placement.toBuilder()
                            .addTarget(taker.id)
                            .addAllTarget(NodeLoad.ids(NodeLoad.without(holders, taker)));
                    bestGain = gain;
                }
            }
        }
        if (best != null) {
            plan.put(best);
        }
        return best != null;
    }

    /** Half of the fall in the sum of the squares of both measures. */
    private double gain(NodeLoad giver, NodeLoad taker, Placement placement) {
        double share = Plan.share(placement);
        return (giver.leaders - taker.leaders - 1) / (meanCount * meanCount)
                + share * (giver.leaderShare - taker.leaderShare - share) / (meanShare * meanShare);
    }
}
