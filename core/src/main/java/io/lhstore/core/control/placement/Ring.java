package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds each node's peers. Storage nodes sit on a ring, and the replicas of a bucket sit near each other. The seats
 * follow from the ids alone, by the golden ratio, so nodes that join together (often one machine's) land evenly spaced.
 */
public final class Ring {
    /** A replica is placed at most this many seats from the others, which gives a node 28 peers. */
    static final int REACH = 14;

    /** Joins push replicas apart. They may stay up to this far, which gives a node 32 peers. */
    static final int STRETCH = 16;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final List<NodeLoad> seats = new ArrayList<>();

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
        seats.sort(Comparator.comparingLong(host -> host.id * GOLDEN_RATIO));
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
