package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.runtime.Health;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which replica leads each bucket. A node that is short of time gives leaders to those with headroom, and a slow one gives
 * up all. Idle nodes get even shares, by the number of buckets and by the share of the hash space: the two
 * differ because a bucket that has not split yet is twice as busy as one that has.
 *
 * <p>Every hand-over is a target in the table, behind the view barrier, so none costs a request a third forward.
 */
public final class LeaderBalancer {
    /** Of the mean share. A node that is busy even with this has another reason, such as one hot bucket. */
    private static final double LEAST_SHARE = 1.0 / 7;
    /** A node with much more would be swamped whenever its processor faltered. */
    private static final double MOST_SHARE = 1.5;
    /** A node with less, as after its probation, must not stand idle while the others also carry a slow one's load. */
    private static final double FAR_UNDER = 0.9;

    /** Of a node's leaders. Takers may put hand-overs off, and the giver must not go on shedding because it is still busy. */
    private static final double MOST_PENDING = 0.1;

    private static final int SAMPLE = 64;
    private static final int HANDOVERS_PER_NODE = 2;
    /** Every node and client is sent each changed entry twice. */
    private static final int HANDOVERS_PER_PASS = 128;

    private static final int EVACUATION_SAMPLE = 2048;
    /** Below this, a gain is a rounding error, and its reverse could look like a gain too. */
    private static final double LEAST_GAIN = 1e-9;

    /** For a new leader. */
    static final Comparator<NodeLoad> MOST_HEADROOM_FIRST = NodeLoad.FITTEST_FIRST
            .thenComparing(host -> host.health() != Health.SOUND)
            .thenComparingDouble(host -> host.headroom.pressure());

    private static final Comparator<NodeLoad> LEAST_LOADED_FIRST =
            MOST_HEADROOM_FIRST.thenComparingDouble(host -> host.leaderShare);

    private record HandOver(Placement placement, NodeLoad taker) {}

    private final Plan plan;
    private final Ring ring;
    private final Placer placer;
    private final Splitter splitter;
    private final DoubleSupplier tolerance;
    private double meanCount;
    private double meanShare;

    public LeaderBalancer(Plan plan, Ring ring, Placer placer, Splitter splitter, DoubleSupplier tolerance) {
        this.plan = plan;
        this.ring = ring;
        this.placer = placer;
        this.splitter = splitter;
        this.tolerance = tolerance;
    }

    /** Takes all leaders off the slow nodes, and a part off the overloaded ones if others have room for it, at once. */
    public void evacuate(List<NodeLoad> hosts) {
        double even = 1.0 / Math.max(1, ring.hosts().size());
        for (NodeLoad giver : hosts) {
            double kept = giver.isSlow() ? 0 : Math.max(giver.bearableShare, LEAST_SHARE * even);
            if (!giver.needsRelief() || giver.leaderShare <= kept) {
                continue;
            }
            for (Placement placement : placer.sample(giver, EVACUATION_SAMPLE)) {
                if (giver.leaderShare > kept && placement.getReplicas(0) == giver.id && plan.settled(placement)) {
                    plan.hosts(placement).stream()
                            .filter(host -> host.health().isFit()
                                    && (giver.isSlow()
                                            || (placement.getGroup() != giver.hotBucket
                                                    && hasRoom(host, placement, even))))
                            .min(LEAST_LOADED_FIRST)
                            .ifPresent(taker -> order(giver, new HandOver(placement, taker)));
                }
            }
        }
    }

    private static boolean hasRoom(NodeLoad taker, Placement placement, double even) {
        return taker.health() != Health.OVERLOADED
                && taker.leaderShare < MOST_SHARE * even
                && taker.headroom.hasRoomFor(Plan.share(placement));
    }

    public void order(List<NodeLoad> live) {
        meanCount = live.stream().mapToInt(host -> host.leaders).average().orElse(0);
        meanShare =
                live.stream().mapToDouble(host -> host.leaderShare).average().orElse(0);
        if (meanCount == 0) {
            return;
        }
        int left = HANDOVERS_PER_PASS;
        for (NodeLoad giver : live.stream()
                .sorted(Comparator.comparingDouble(host -> -host.headroom.pressure()))
                .toList()) {
            for (int given = 0; given < HANDOVERS_PER_NODE && left > 0; given++, left--) {
                HandOver next = forHeadroom(giver);
                next = next != null ? next : forEvenness(giver);
                if (next == null) {
                    break;
                }
                order(giver, next);
            }
        }
    }

    /** Buckets that have been in place for longer go first, so a hot one is not passed on and on. */
    private @Nullable HandOver forHeadroom(NodeLoad giver) {
        if (!giver.headroom.isShort()
                || giver.handingOver > giver.leaders * MOST_PENDING
                || !anyNear(giver, host -> canHelp(host, giver, 0))) {
            return null;
        }
        List<HandOver> possible = new ArrayList<>();
        for (Placement placement : movable(giver)) {
            double share = Plan.share(placement);
            if (giver.leaderShare - share >= LEAST_SHARE * meanShare) {
                plan.hosts(placement).stream()
                        .filter(host -> canHelp(host, giver, share))
                        .forEach(taker -> possible.add(new HandOver(placement, taker)));
            }
        }
        return possible.stream()
                .sorted(Comparator.comparingLong(handOver -> handOver.placement.getVersion()))
                .limit((possible.size() + 1) / 2)
                .min(Comparator.comparing(HandOver::taker, LEAST_LOADED_FIRST))
                .orElse(null);
    }

    private boolean canHelp(NodeLoad taker, NodeLoad giver, double share) {
        return taker.health() == Health.SOUND
                && (taker.headroom.hasRoomFor(share) || taker.headroom.canRescue(giver.headroom, share))
                && taker.leaderShare + share <= MOST_SHARE * meanShare;
    }

    /** Not of what a slow node has lent, which will soon go back or move for good, except to a node that leads far too little. */
    private @Nullable HandOver forEvenness(NodeLoad giver) {
        Predicate<NodeLoad> mayTake = anyNear(giver, host -> host.live && host.isSlow())
                ? host -> host.leaders + 1 < FAR_UNDER * meanCount
                : host -> over(giver) || under(host);
        if (!anyNear(giver, host -> isIdle(host, 0) && mayTake.test(host))) {
            return null;
        }
        HandOver best = null;
        double bestGain = LEAST_GAIN;
        for (Placement placement : movable(giver)) {
            for (NodeLoad taker : plan.hosts(placement)) {
                double gain = gain(giver, taker, placement)
                        * (ring.hasMate(taker, plan.hosts(placement)) ? 1 : Ring.WORTH_WITHOUT_MATE);
                if (gain > bestGain && isIdle(taker, Plan.share(placement)) && mayTake.test(taker)) {
                    best = new HandOver(placement, taker);
                    bestGain = gain;
                }
            }
        }
        return best;
    }

    private static boolean isIdle(NodeLoad taker, double share) {
        return taker.health() == Health.SOUND && taker.headroom.staysIdleWith(share);
    }

    private boolean over(NodeLoad host) {
        return Math.max(host.leaders / meanCount, host.leaderShare / meanShare) > 1 + tolerance.getAsDouble();
    }

    private boolean under(NodeLoad host) {
        return Math.min(host.leaders / meanCount, host.leaderShare / meanShare) < 1 - tolerance.getAsDouble();
    }

    /** Half of the fall in the sum of the squares of both measures. */
    private double gain(NodeLoad giver, NodeLoad taker, Placement placement) {
        double share = Plan.share(placement);
        return (giver.leaders - taker.leaders - 1) / (meanCount * meanCount)
                + share * (giver.leaderShare - taker.leaderShare - share) / (meanShare * meanShare);
    }

    private boolean anyNear(NodeLoad host, Predicate<NodeLoad> test) {
        return ring.near(host).stream().anyMatch(test);
    }

    private List<Placement> movable(NodeLoad giver) {
        List<Placement> sample = placer.sample(giver, SAMPLE);
        sample.removeIf(placement -> placement.getReplicas(0) != giver.id
                || placement.getGroup() == giver.hotBucket
                || !splitter.leavesAlone(placement)
                || !NodeLoad.allStaying(plan.hosts(placement)));
        return sample;
    }

    /** As a target: routing to the taker before it leads would cost a forward there and one back. */
    private void order(NodeLoad giver, HandOver handOver) {
        double share = Plan.share(handOver.placement);
        List<NodeLoad> target = ring.ledBy(handOver.taker, plan.hosts(handOver.placement));
        if ((giver.headroom.isShort() || giver.needsRelief())
                && !ring.hasMate(target.getLast(), List.of(handOver.taker))) {
            // Or it would be the heir, which is much of a leader's work.
            target.remove(giver);
            target.addLast(giver);
        }
        giver.headroom.expect(-share);
        handOver.taker.headroom.expect(share);
        plan.move(handOver.placement, target);
    }
}
