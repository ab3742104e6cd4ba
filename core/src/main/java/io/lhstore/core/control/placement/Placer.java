package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.runtime.Health;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Judges sets of replicas, and finds hosts to complete them. */
public final class Placer {
    // Each kind of flaw outweighs any number of the next.
    private static final int ZONE_MAJORITY = 1 << 24;
    static final int SAME_MACHINE = 1 << 16;
    private static final int SAME_ZONE = 1 << 8;
    private static final int TOO_FAR = 1;

    /** An empty bucket still draws requests, so it weighs this much of a full one. */
    private static final double EMPTY_WEIGHT = 1.0 / 16;

    private final Plan plan;
    private final Ring ring;
    private final RandomGenerator random;
    private final LongSupplier movesPerNode;

    public Placer(Plan plan, Ring ring, LongSupplier movesPerNode, RandomGenerator random) {
        this.plan = plan;
        this.ring = ring;
        this.random = random;
        this.movesPerNode = movesPerNode;
    }

    double load(NodeLoad host) {
        return weigh(host.bytes, host.share);
    }

    double weight(Placement placement) {
        return weigh(plan.countedBytes(placement.getGroup()), Plan.share(placement));
    }

    void discountHugeBuckets() {
        plan.discountHugeBuckets(weigh(0, 1));
    }

    private double weigh(long bytes, double share) {
        return bytes + share * plan.image() * plan.parameters().getBucketBytes() * EMPTY_WEIGHT;
    }

    boolean canReceive(NodeLoad host) {
        return host.takesBuckets() && canReceiveIfNeeded(host);
    }

    boolean canReceiveIfNeeded(NodeLoad host) {
        return host.canHoldMore() && host.movesIn < movesPerNode.getAsLong() && !host.shunned;
    }

    /** That host, unless it would give its zone a majority, and one of the flapping ones would not. */
    NodeLoad orFlapping(NodeLoad host, List<NodeLoad> others, List<NodeLoad> flapping) {
        return flaws(host, others, Ring.REACH) < ZONE_MAJORITY
                ? host
                : flapping.stream()
                        .filter(other ->
                                !other.sharesProcessWith(others) && flaws(other, others, Ring.REACH) < ZONE_MAJORITY)
                        .min(Comparator.comparing((NodeLoad other) -> !canReceiveIfNeeded(other))
                                .thenComparingDouble(this::load))
                        .orElse(host);
    }

    boolean canSend(List<NodeLoad> holders) {
        return Plan.sender(holders).movesOut < movesPerNode.getAsLong();
    }

    /** A dead node's mates lead two thirds of its buckets. They hand some to the third replicas, so that all neighbours copy. */
    void changeSender(Placement placement, List<NodeLoad> holders) {
        NodeLoad sender = Plan.sender(holders);
        for (NodeLoad other : holders) {
            if (sender.handingOver < movesPerNode.getAsLong()
                    && other.movesOut < movesPerNode.getAsLong()
                    && other.keepsBuckets()
                    && other.health() == Health.SOUND
                    && !other.equals(sender)
                    && !ring.hasMate(other, List.of(sender))) {
                plan.move(placement, ring.ledBy(other, holders));
                return;
            }
        }
    }

    /** How badly a host goes with the other replicas of a bucket. */
    int flaws(NodeLoad host, List<NodeLoad> others, int reach) {
        int flaws = 0;
        int inItsZone = 0;
        for (NodeLoad other : others) {
            flaws += host.sharesMachine(other) ? SAME_MACHINE : 0;
            inItsZone += host.sharesZone(other) ? 1 : 0;
            flaws += ring.distance(host, other) > reach ? TOO_FAR : 0;
        }
        return flaws + zoneFlaws(inItsZone, plan.replicas());
    }

    /** Of a replica that has so many others in its zone. */
    static int zoneFlaws(int others, int replicas) {
        return others * SAME_ZONE + (others >= replicas / 2 ? ZONE_MAJORITY : 0);
    }

    int flaws(List<NodeLoad> hosts, int reach) {
        int flaws = 0;
        for (int count = 1; count < hosts.size(); count++) {
            flaws += flaws(hosts.get(count), hosts.subList(0, count), reach);
        }
        return flaws;
    }

    /** The host with the fewest flaws, then one that can receive at once, then a like loop, a mate, and the emptiest. */
    @Nullable
    NodeLoad companion(List<NodeLoad> kept, Predicate<NodeLoad> allowed) {
        List<NodeLoad> near = new ArrayList<>();
        kept.stream().filter(host -> host.seat >= 0).forEach(host -> near.addAll(ring.near(host)));
        NodeLoad best = best(near, kept, allowed);
        return best != null ? best : best(ring.hosts(), kept, allowed);
    }

    private @Nullable NodeLoad best(List<NodeLoad> candidates, List<NodeLoad> kept, Predicate<NodeLoad> allowed) {
        NodeLoad best = null;
        long bestRank = Long.MAX_VALUE;
        boolean wantsMate = !kept.isEmpty() && !ring.hasMates(kept);
        // A random start breaks ties, so that a node's buckets are scattered over all its neighbours.
        int start = random.nextInt(Math.max(1, candidates.size()));
        for (int i = 0; i < candidates.size(); i++) {
            NodeLoad host = candidates.get((start + i) % candidates.size());
            if (!host.takesBuckets() || host.sharesProcessWith(kept) || !allowed.test(host)) {
                continue;
            }
            long rank = 8L * flaws(host, kept, Ring.REACH)
                    + (canReceive(host) ? 0 : 4)
                    + (!kept.isEmpty() && ring.crossesLoops(host, kept.getFirst()) ? 2 : 0)
                    + (wantsMate && !ring.hasMate(host, kept.subList(0, 1)) ? 1 : 0);
            if (best == null || rank < bestRank || (rank == bestRank && load(host) < load(best))) {
                best = host;
                bestRank = rank;
            }
        }
        return best;
    }

    /** The mates that go with a leader as well as any of its neighbours does. None if all of those are mates. */
    public List<NodeLoad> mates(NodeLoad leader) {
        List<NodeLoad> kept = List.of(leader);
        List<NodeLoad> near = ring.near(leader).stream()
                .filter(host -> !host.sharesProcessWith(kept) && !ring.crossesLoops(host, leader))
                .toList();
        int fewest = near.stream()
                .mapToInt(host -> flaws(host, kept, Ring.REACH))
                .min()
                .orElse(0);
        return near.stream().allMatch(host -> ring.hasMate(host, kept))
                ? List.of()
                : near.stream()
                        .filter(host -> ring.hasMate(host, kept) && flaws(host, kept, Ring.REACH) == fewest)
                        .toList();
    }

    /** The kept hosts and then their best companions: a full set of replicas, if there are enough hosts. */
    public List<NodeLoad> complete(List<NodeLoad> kept, Predicate<NodeLoad> allowed) {
        List<NodeLoad> hosts = new ArrayList<>(kept);
        while (hosts.size() < plan.replicas()) {
            NodeLoad companion = companion(hosts, allowed);
            if (companion == null) {
                break;
            }
            hosts.add(companion);
        }
        return hosts;
    }

    /** At most a full set: the first, and those that go best with it. Any other choice would cost a copy later. */
    List<NodeLoad> narrow(List<NodeLoad> holders) {
        if (holders.size() <= plan.replicas()) {
            return holders;
        }
        List<NodeLoad> rest = new ArrayList<>(holders);
        List<NodeLoad> kept = new ArrayList<>(List.of(rest.removeFirst()));
        Comparator<NodeLoad> bestFirst = Comparator.comparing((NodeLoad host) -> !host.live)
                .thenComparingInt(host -> flaws(host, kept, Ring.STRETCH))
                .thenComparing(host -> !ring.hasMates(kept) && !ring.hasMate(host, kept.subList(0, 1)))
                .thenComparingDouble(this::load);
        while (kept.size() < plan.replicas()) {
            kept.add(Collections.min(rest, bestFirst));
            rest.remove(kept.getLast());
        }
        return kept;
    }

    /** Orders a move. The leader stays if it can, as every handover costs a stall and a forward for each client. */
    void move(Placement placement, List<NodeLoad> hosts) {
        NodeLoad leader = plan.hosts(placement).getFirst();
        if (!leader.health().isFit() || !hosts.contains(leader)) {
            leader = Collections.min(
                    hosts,
                    LeaderBalancer.MOST_HEADROOM_FIRST
                            .thenComparing(host -> !ring.hasMate(host, hosts))
                            .thenComparingDouble(host -> host.leaderShare));
        }
        plan.move(placement, ring.ledBy(leader, hosts));
    }

    /** Up to that many of a host's buckets, from a random start. */
    List<Placement> sample(NodeLoad host, int count) {
        int size = host.buckets.size();
        int start = random.nextInt(Math.max(1, size));
        List<Placement> sample = new ArrayList<>();
        for (int i = 0; i < Math.min(count, size); i++) {
            sample.add(plan.get(host.buckets.getInt((start + i) % size)));
        }
        return sample;
    }
}
