package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The order of the storage processes in a circle. It follows from their ids, by the golden ratio, so those that join
 * together (often one machine's) land evenly spaced.
 *
 * <p>A process's <em>mates</em> are the two on each side that have as many loops. Its buckets' heirs are there if possible,
 * so that its replication shares packets.
 */
public final class Seating {
    /** Four mates each lead a quarter more when the process dies. Two would lead half as much again. */
    private static final int MATES_EACH_WAY = 2;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** The rank is the process's, among those with so many loops. */
    private record Seat(int process, int loops, int rank) {}

    private final Map<Integer, Seat> byId = new HashMap<>();
    private final Map<Integer, Integer> processesByLoops = new HashMap<>();

    private final int processes;

    /** Takes them in the order of their ids. */
    public Seating(Collection<Member> members) {
        List<Member> seated = members.stream().filter(Seating::keepsBuckets).toList();
        Map<String, Member> firsts = new LinkedHashMap<>();
        seated.forEach(member -> firsts.putIfAbsent(Loops.process(member), member));
        processes = firsts.size();
        Map<String, Seat> seats = new HashMap<>();
        firsts.values().stream()
                .sorted(Comparator.comparingLong(first -> first.getId() * GOLDEN_RATIO))
                .forEachOrdered(first -> {
                    int rank = processesByLoops.merge(Loops.count(first), 1, Integer::sum);
                    seats.put(Loops.process(first), new Seat(first.getId(), Loops.count(first), rank));
                });
        seated.forEach(member -> byId.put(member.getId(), seats.get(Loops.process(member))));
    }

    /** Whether bucket replicas may stay there. */
    public static boolean keepsBuckets(Member member) {
        return member.getRole() == Member.Role.ANY
                && member.getState() != Member.State.REMOVED
                && member.getState() != Member.State.DRAINING
                && !member.getLeaving()
                && !member.getLost();
    }

    /** From 0 to 1. A process's loops are evenly spaced, so each sits among the other processes' loops of its index. */
    public double position(Member member) {
        Seat seat = byId.get(member.getId());
        return seat == null
                ? 0
                : (Loops.index(member.getAddress()) + 0.5 + Math.scalb((double) (seat.process * GOLDEN_RATIO), -64))
                        / seat.loops;
    }

    /** Among so few processes that no choice would share more packets, all are. */
    public boolean areMates(int one, int other) {
        Seat first = byId.get(one);
        Seat second = byId.get(other);
        if (processes <= 2 * MATES_EACH_WAY + 1) {
            return true;
        } else if (first == null || second == null || first.loops != second.loops) {
            return false;
        }
        int apart = Math.abs(first.rank - second.rank);
        return Math.min(apart, processesByLoops.getOrDefault(first.loops, 0) - apart) <= MATES_EACH_WAY;
    }

    /** Whether all processes have equally many loops. */
    public boolean isUniform() {
        return processesByLoops.size() == 1;
    }
}
