package io.lhstore.core.relay;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who relays for whom, from the table alone. A loop asks its process's first. Processes are listed with the dedicated relays
 * first, and the head of that list relays for the rest. If those are many, the first few are <em>hubs</em> for the others.
 *
 * <p>A node only ever asks one that comes before it, so nothing goes in circles, even between different tables.
 */
public final class RelayTree {
    /** If a relay fails, its nodes all turn to the same next one, and then to a third. */
    static final int CHOICES = 3;

    /** A relay asks far more often than a node, so the oracle bears this many times fewer of them. */
    private static final int NODES_PER_HUB = 4;

    private RelayTree() {}

    /** Whether the oracle can't bear all who might ask it, by the cluster's size or by its operator's word. */
    public static boolean hasRelays(Layout layout, int nodesPerRelay) {
        return members(layout).count() > nodesPerRelay || members(layout).anyMatch(RelayTree::isDedicated);
    }

    /** Whom that node may ask, the best first. None if it should ask the leaders themselves. */
    static List<Integer> uplinks(Member self, Layout layout, int nodesPerRelay) {
        List<Integer> system = new ArrayList<>(layout.replicas(Groups.ORACLE));
        system.addAll(layout.replicas(Groups.CONTROL));
        if (members(layout).count() <= nodesPerRelay || system.contains(self.getId())) {
            return List.of();
        }
        List<Member> siblings = Loops.of(self, layout);
        int head = siblings.stream()
                .filter(loop -> loop.getId() == self.getId() || mayRelay(loop, system))
                .findFirst()
                .orElse(self)
                .getId();
        List<Integer> processes = layout.members().stream()
                .filter(member ->
                        member.getId() == head || (Loops.index(member.getAddress()) == 0 && mayRelay(member, system)))
                .sorted(Comparator.comparing(member -> !isDedicated(member)))
                .map(Member::getId)
                .toList();
        int dedicated = (int) layout.members().stream()
                .filter(member -> isDedicated(member) && mayRelay(member, system))
                .count();
        // Not by who is up, or one failure could give every node another relay.
        int size = (int) members(layout)
                .filter(member -> Loops.index(member.getAddress()) == 0)
                .count();
        int relays = Math.max(dedicated, size <= nodesPerRelay ? 0 : Math.ceilDiv(size, nodesPerRelay));
        int hubs = Math.ceilDiv(nodesPerRelay, NODES_PER_HUB);
        int place = processes.indexOf(head);
        IntStream places = IntStream.concat(before(place, relays), before(place, Math.min(relays, hubs)));
        return IntStream.concat(
                        IntStream.of(head).filter(id -> id != self.getId()),
                        places.distinct().limit(CHOICES).map(processes::get))
                .boxed()
                .toList();
    }

    /** With the list dealt out into so many piles: the places before that one in its pile. */
    private static IntStream before(int place, int piles) {
        return piles == 0
                ? IntStream.empty()
                : IntStream.iterate(place % piles, other -> other < place, other -> other + piles);
    }

    private static Stream<Member> members(Layout layout) {
        return layout.members().stream().filter(member -> member.getState() != Member.State.REMOVED);
    }

    private static boolean isDedicated(Member member) {
        return member.getRole() == Member.Role.RELAY;
    }

    private static boolean mayRelay(Member member, List<Integer> system) {
        return member.getState() == Member.State.UP
                && member.getImpairment() == Impairment.UNIMPAIRED
                && !system.contains(member.getId());
    }
}
