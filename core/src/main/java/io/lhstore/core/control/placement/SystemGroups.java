package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.control.members.Roster;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Chooses the hosts of the control group and of the oracle. */
public final class SystemGroups {
    private static final int LARGE = 5;
    private static final int SMALL = 3;

    /**
     * In times that it takes to count as down. However soon buckets are repaired, a slow restart costs no seat. It is no
     * less than their usual wait, since the move may change the leader, and a new one begins that wait again.
     */
    private static final int SEAT_PATIENCE = 11;

    private final Plan plan;
    private final Roster roster;
    private final Settings settings;
    /** For each group, since when it has been moving to its present target. */
    private final Map<Integer, Long> movingSince = new HashMap<>();

    public SystemGroups(Plan plan, Roster roster, Settings settings) {
        this.settings = settings;
        this.plan = plan;
        this.roster = roster;
    }

    static boolean mayHost(NodeLoad host) {
        return !host.retired() && host.member.getRole() != Member.Role.RELAY;
    }

    private static boolean dedicated(NodeLoad host) {
        return host.member.getRole() == Member.Role.CONTROL;
    }

    /**
     * Silent nodes count towards the size. Three hosts are chosen over five, and then a storage node over a dedicated
     * one, where only that keeps a majority out of one zone or machine.
     */
    public static List<NodeLoad> choose(
            List<NodeLoad> all, List<NodeLoad> fixed, List<NodeLoad> current, int replicas) {
        List<NodeLoad> candidates =
                new ArrayList<>(all.stream().filter(SystemGroups::mayHost).toList());
        long dedicated = NodeLoad.onePerProcess(candidates.stream().filter(SystemGroups::dedicated))
                .size();
        int processes = NodeLoad.onePerProcess(candidates.stream()).size();
        long available = dedicated >= SMALL ? dedicated : processes;
        // No bucket is of use without them, so they bear as many failures as a bucket does.
        int failures = (Math.min(replicas, processes) - 1) / 2;
        long size = Math.max(available >= LARGE ? LARGE : Math.min(SMALL, available), 2L * failures + 1);
        if (current.size() == SMALL && current.stream().anyMatch(host -> !host.live)) {
            // A fourth vote would end the bench. The group grows once that host is back or replaced.
            size = Math.min(size, SMALL);
        }
        candidates.removeIf(host -> host.sharesProcessWith(fixed) || !(current.contains(host) || host.welcoming()));
        return Collections.min(
                List.of(
                        pick(size, candidates, fixed, current, true),
                        pick(Math.min(SMALL, size), candidates, fixed, current, true),
                        pick(Math.min(SMALL, size), candidates, fixed, current, false)),
                Comparator.comparing((List<NodeLoad> hosts) -> hasMajorityIn(hosts, NodeLoad::sharesMachine))
                        .thenComparing(hosts -> hasMajorityIn(hosts, NodeLoad::sharesZone)));
    }

    private static boolean hasMajorityIn(List<NodeLoad> hosts, BiPredicate<NodeLoad, NodeLoad> oneDomain) {
        return hosts.stream().anyMatch(host -> 2 * count(hosts, other -> oneDomain.test(host, other)) > hosts.size());
    }

    private static List<NodeLoad> pick(
            long size, List<NodeLoad> eligible, List<NodeLoad> fixed, List<NodeLoad> current, boolean dedicatedFirst) {
        List<NodeLoad> candidates = new ArrayList<>(eligible);
        List<NodeLoad> chosen = new ArrayList<>(fixed);
        // A lost zone keeps a seat that would give another a majority, since that may be the next to go once it is
        // back.
        boolean keepsSpread = eligible.stream().anyMatch(host -> host.inLostZone)
                && eligible.stream()
                                .map(host -> host.member.getZone())
                                .distinct()
                                .count()
                        >= SMALL;
        Comparator<NodeLoad> preference = Comparator.comparing((NodeLoad host) -> host.member.getLost())
                .thenComparing(host ->
                        host.inLostZone || (keepsSpread && 2 * (count(chosen, host::sharesZone) + 1) > size))
                .thenComparing(host -> dedicatedFirst && !dedicated(host))
                .thenComparingLong(host -> count(chosen, host::sharesMachine))
                .thenComparingLong(host -> count(chosen, host::sharesZone))
                .thenComparing(host -> !dedicated(host))
                .thenComparing(host -> !current.contains(host))
                .thenComparing(host -> !host.live)
                .thenComparingInt(host -> current.indexOf(host));
        while (chosen.size() < size && !candidates.isEmpty()) {
            NodeLoad best = Collections.min(candidates, preference);
            chosen.add(best);
            candidates.removeIf(host -> host.process.equals(best.process));
        }
        return chosen;
    }

    private static long count(List<NodeLoad> hosts, Predicate<NodeLoad> test) {
        return hosts.stream().filter(test).count();
    }

    public void order() {
        order(Groups.CONTROL, Groups.ORACLE);
        order(Groups.ORACLE, Groups.CONTROL);
    }

    /** A drain may last for hours. If nobody can take the node's seat, the group shrinks only once its buckets have left. */
    private boolean keepsSeatsForDrain(List<NodeLoad> seats) {
        List<NodeLoad> leaving = seats.stream().filter(host -> !mayHost(host)).toList();
        return seats.size() >= LARGE
                && !leaving.isEmpty()
                && leaving.stream()
                        .allMatch(host -> host.member.getState() == Member.State.DRAINING
                                && !host.member.getLeaving()
                                && roster.loopsOf(host).stream().anyMatch(plan::hasBucketsOn));
    }

    /**
     * If several restart together, these groups need all their voters. So one that is dead is left out, even while
     * its buckets wait for it, until it returns or a spare takes the seat. The other four bear one more failure with it
     * or without it. A zone that is waited for keeps its seat, which would else give another zone a majority.
     */
    private void dropDeadSeat(List<NodeLoad> seats) {
        long since = plan.now() - SEAT_PATIENCE * settings.get(Setting.DOWN_MILLIS);
        if (seats.size() == LARGE && count(seats, host -> !host.live) == 1) {
            seats.removeIf(host -> host.isSilentSince(since) && (host.member.getLost() || !host.inLostZone));
        }
    }

    private void order(int group, int otherGroup) {
        Placement placement = plan.get(group);
        List<NodeLoad> current = plan.hosts(placement);
        List<NodeLoad> holders = roster.get(placement.getReplicasList());
        long patienceMillis = settings.get(Setting.MOVE_PATIENCE_MILLIS);
        boolean moving = placement.getTargetCount() > 0;
        if (!moving) {
            movingSince.remove(group);
        } else if (plan.now() - movingSince.computeIfAbsent(group, _ -> plan.now())
                > patienceMillis + NodeLoad.moveAllowance(current, holders)) {
            movingSince.remove(group);
            // The table shows no step of a move. A silent holder may have been voted out since, and can't be voted in.
            List<NodeLoad> left = current.stream().filter(host -> host.live).toList();
            if (left.size() < current.size() && left.size() >= SMALL) {
                plan.move(placement, left);
                return;
            }
            current.stream()
                    .filter(host -> !holders.contains(host))
                    .forEach(host -> host.shun(plan.now() + 2 * patienceMillis));
        }
        // A newcomer gets no grace period, since it may hold nothing. The holders that it was to replace come back.
        List<NodeLoad> incumbents = new ArrayList<>(current);
        if (incumbents.removeIf(host -> !holders.contains(host) && !host.welcoming())) {
            holders.stream().filter(host -> !current.contains(host)).forEach(incumbents::add);
        }
        List<NodeLoad> chosen = choose(roster.all(), List.of(), incumbents, plan.replicas());
        if (chosen.size() < Math.min(SMALL, current.size())) {
            // There is nobody to go back to, and what holds the move up may be an old member that is leaving.
            chosen = choose(roster.all(), List.of(), current, plan.replicas());
        }
        if (chosen.size() < current.size() && keepsSeatsForDrain(current)) {
            chosen = new ArrayList<>(current);
        }
        dropDeadSeat(chosen);
        boolean same = chosen.size() == current.size() && current.containsAll(chosen);
        if ((same && (!moving || current.getFirst().health().isFit()))
                || chosen.size() < Math.min(SMALL, current.size())) {
            return;
        }
        NodeLoad otherLeader = plan.hosts(plan.get(otherGroup)).getFirst();
        chosen.sort(NodeLoad.FITTEST_FIRST
                .thenComparing(host -> !host.equals(current.getFirst()))
                .thenComparing(host -> host.equals(otherLeader)));
        if (!chosen.equals(current)) {
            movingSince.remove(group);
            plan.move(placement, chosen);
        }
    }
}
