package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * Evens out the nodes' bytes. A move is ordered only if it lowers the sum of the squared loads by a margin, so the
 * balancer cannot oscillate, and only if a node is outside the tolerance, so a quiet cluster is left alone.
 */
public final class Balancer {
    private static final int SAMPLE = 32;
    /** Giver and taker must differ by this many times the bucket, or drift in its size could send it back. */
    private static final double MARGIN = 1.25;

    /** Only a node this far above the mean gives whole buckets away, since that takes three copies to shed one. */
    private static final double CROWDED = 1.1;

    private final Plan plan;
    private final Ring ring;
    private final Placer placer;
    private final Splitter splitter;
    private final DoubleSupplier tolerance;
    private double low;
    private double high;

    public Balancer(Plan plan, Ring ring, Placer placer, Splitter splitter, DoubleSupplier tolerance) {
        this.plan = plan;
        this.ring = ring;
        this.placer = placer;
        this.splitter = splitter;
        this.tolerance = tolerance;
    }

    public void order(List<NodeLoad> live) {
        placer.discountHugeBuckets();
        double mean = live.stream().mapToDouble(placer::load).average().orElse(0);
        low = mean * (1 - tolerance.getAsDouble());
        high = mean * (1 + tolerance.getAsDouble());
        List<NodeLoad> emptiestFirst = new ArrayList<>(live);
        emptiestFirst.sort(Comparator.comparingDouble(placer::load));
        Deque<NodeLoad> hungry = new ArrayDeque<>(emptiestFirst.stream()
                .filter(host -> placer.load(host) < mean && placer.canReceive(host))
                .toList());
        // While the crowded have more to shed, a node below the mean would only be given back what it gave.
        boolean crowded = live.stream().anyMatch(host -> placer.load(host) > CROWDED * mean);
        for (NodeLoad giver : emptiestFirst.reversed()) {
            if (crowded && placer.load(giver) < mean) {
                continue;
            }
            if (!giveToNeighbour(giver, mean) && placer.load(giver) > high) {
                NodeLoad far = placer.load(giver) > CROWDED * mean ? hungry.poll() : null;
                if (far == null || !giveAway(giver, far)) {
                    giveToNeighbour(giver, placer.load(giver));
                }
            }
        }
    }

    private boolean giveToNeighbour(NodeLoad giver, double below) {
        double load = placer.load(giver);
        double limit = load > high ? below : Math.min(load, low);
        List<NodeLoad> takers = ring.near(giver).stream()
                .filter(host -> placer.load(host) < limit && placer.canReceive(host))
                .sorted(Comparator.comparingDouble(placer::load))
                .toList();
        if (takers.isEmpty()) {
            return false;
        }
        Placement best = null;
        List<NodeLoad> bestTarget = List.of();
        double bestGain = 0;
        for (Placement placement : movable(giver)) {
            double weight = placer.weight(placement);
            List<NodeLoad> others = NodeLoad.without(plan.hosts(placement), giver);
            int flaws = placer.flaws(giver, others, Ring.STRETCH);
            for (NodeLoad taker : takers) {
                double gain = weight * (load - placer.load(taker) - MARGIN * weight);
                if (gain <= bestGain) {
                    break;
                }
                if (!taker.sharesProcessWith(others) && placer.flaws(taker, others, Ring.REACH) <= flaws) {
                    List<NodeLoad> target = new ArrayList<>(others);
                    target.add(taker);
                    boolean suits = ring.hasMates(target) && !ring.crossesLoops(taker, target.getFirst());
                    double worth = suits ? gain : gain * Ring.WORTH_WITHOUT_MATE;
                    if (worth > bestGain) {
                        best = placement;
                        bestTarget = target;
                        bestGain = worth;
                    }
                }
            }
        }
        if (best != null) {
            placer.move(best, bestTarget);
        }
        return best != null;
    }

    /** Moves all replicas of a bucket to another part of the ring, where passing load along would take many moves. */
    private boolean giveAway(NodeLoad giver, NodeLoad taker) {
        if (ring.distance(giver, taker) <= Ring.REACH || !placer.canReceive(taker)) {
            return false;
        }
        List<NodeLoad> target = placer.complete(List.of(taker), placer::canReceive);
        for (Placement placement : movable(giver)) {
            List<NodeLoad> holders = plan.hosts(placement);
            if (target.size() == holders.size()
                    && load(holders) - load(target) > MARGIN * placer.weight(placement) * holders.size()
                    && placer.flaws(target, Ring.REACH) <= placer.flaws(holders, Ring.STRETCH)) {
                placer.move(placement, target);
                return true;
            }
        }
        return false;
    }

    private double load(List<NodeLoad> hosts) {
        return hosts.stream().mapToDouble(placer::load).sum();
    }

    private List<Placement> movable(NodeLoad giver) {
        List<Placement> sample = placer.sample(giver, SAMPLE);
        sample.removeIf(placement -> {
            List<NodeLoad> holders = plan.hosts(placement);
            return !splitter.leavesAlone(placement) || !NodeLoad.allStaying(holders) || !placer.canSend(holders);
        });
        return sample;
    }
}
