package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.Seating;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds each node's peers. Storage nodes sit on a ring, and the replicas of a bucket sit near each other. The seats
 * follow from the {@link Seating}.
 */
public final class Ring {
    /** A replica is placed at most this many seats from the others, which gives a node 28 peers. */
    static final int REACH = 14;

    /** Joins push replicas apart. They may stay up to this far, which gives a node 32 peers. */
    static final int STRETCH = 16;

    /** A step towards balance counts this much if it leaves a bucket's heir on no mate. It is taken if no other helps. */
    static final double WORTH_WITHOUT_MATE = 0.1;

    private final List<NodeLoad> seats = new ArrayList<>();
    private Seating seating = new Seating(List.of());

    /** Returns whether the seats changed. */
    public boolean review(List<NodeLoad> hosts) {
        if (hosts.stream().allMatch(host -> host.keepsBuckets() == (host.seat >= 0))) {
            return false;
        }
        seats.clear();
        for (NodeLoad host : hosts) {
            host.seat = -1;
            if (host.keepsBuckets()) {
                seats.add(host);
            }
        }
        seating = new Seating(seats.stream().map(host -> host.member).toList());
        seats.sort(Comparator.comparingDouble(host -> seating.position(host.member)));
        for (int seat = 0; seat < seats.size(); seat++) {
            seats.get(seat).seat = seat;
        }
        return true;
    }

    public List<NodeLoad> hosts() {
        return seats;
    }

    int distance(NodeLoad one, NodeLoad other) {
        int apart = Math.abs(one.seat - other.seat);
        return Math.min(apart, seats.size() - apart);
    }

    /** Whether the host could lead a bucket of these with a mate for its heir. */
    boolean hasMate(NodeLoad host, List<NodeLoad> hosts) {
        for (NodeLoad other : hosts) {
            if (other.id != host.id && seating.areMates(host.id, other.id)) {
                return true;
            }
        }
        return false;
    }

    /** The hosts as the table lists them: that one first, and then its mates. */
    List<NodeLoad> ledBy(NodeLoad leader, List<NodeLoad> hosts) {
        List<NodeLoad> listed = NodeLoad.without(hosts, leader);
        listed.sort(Comparator.comparing(host -> !seating.areMates(leader.id, host.id)));
        listed.addFirst(leader);
        return listed;
    }

    boolean hasMates(List<NodeLoad> hosts) {
        return hosts.stream().anyMatch(host -> hasMate(host, hosts));
    }

    /** Loops of one index that keep to themselves have fewer peers, and so larger batches. Unequal processes can't do that. */
    boolean crossesLoops(NodeLoad one, NodeLoad other) {
        return one.loop != other.loop && seating.isUniform() && seats.size() <= (REACH + 1) * Loops.count(one.member);
    }

    /** The hosts within reach of a seated one, itself included. */
    List<NodeLoad> near(NodeLoad host) {
        if (seats.size() <= 2 * REACH + 1) {
            return seats;
        }
        List<NodeLoad> near = new ArrayList<>(2 * REACH + 1);
        for (int offset = -REACH; offset <= REACH; offset++) {
            near.add(seats.get(Math.floorMod(host.seat + offset, seats.size())));
        }
        return near;
    }
}
