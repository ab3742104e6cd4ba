package io.lhstore.protocol.request;

import io.lhstore.protocol.wire.Crew;
import io.lhstore.protocol.wire.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** How an observer's workers share out the nodes at which they wait for work. */
public final class Crews {
    /** A worker waits at this many nodes at least, and each node has this many workers if there are so many. */
    private static final int FEWEST_NODES = 8;

    private static final int WORKERS_PER_NODE = 3;

    private Crews() {}

    /** One worker's share of the members that may lead buckets. */
    public static List<Member> sources(Collection<Member> members, Crew crew) {
        return share(
                members.stream()
                        .filter(member ->
                                member.getRole() == Member.Role.ANY && member.getState() != Member.State.REMOVED)
                        .toList(),
                crew);
    }

    /** The nodes of one worker: a stretch of all, which begins further on with each rank. Takes any numbers. */
    public static <T> List<T> share(List<T> nodes, Crew crew) {
        long size = Math.max(1, crew.getSize());
        long count = Math.min(
                nodes.size(), Math.max(FEWEST_NODES, ((long) WORKERS_PER_NODE * nodes.size() + size - 1) / size));
        long first = (long) crew.getRank() * nodes.size() / size;
        List<T> share = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            share.add(nodes.get(Math.floorMod(first + i, nodes.size())));
        }
        return share;
    }
}
