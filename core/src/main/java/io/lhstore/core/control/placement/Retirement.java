package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.control.members.Roster;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** An operator's drain, undrain and remove, and the reasons to refuse them. Each is for all loops of a process. */
public final class Retirement {
    private final Plan plan;
    private final Roster roster;
    /**
     * By leaving node, the groups that were moving when the table stopped naming it. A move that was given another
     * target may still have it as a voter.
     */
    private final Map<Integer, Set<Integer>> unsettled = new HashMap<>();

    public Retirement(Plan plan, Roster roster) {
        this.plan = plan;
        this.roster = roster;
    }

    /** Returns why the request is refused, or null once it is granted. */
    public @Nullable String grant(AdminRequest request) {
        // The two that are not set read as 0.
        int id = request.getDrain() | request.getUndrain() | request.getRemove();
        NodeLoad host = roster.find(id);
        if (host == null) {
            return "there is no node " + Integer.toUnsignedString(id);
        }
        if (host.removed() || host.member.getLeaving()) {
            return request.hasRemove() ? null : "node " + id + " has been removed";
        }
        List<NodeLoad> loops = roster.loopsOf(host);
        if (request.hasUndrain()) {
            loops.forEach(loop -> roster.setState(loop, loop.live ? Member.State.UP : Member.State.DOWN));
            return null;
        }
        if (request.hasDrain() && host.retired()) {
            return null;
        }
        String objection = shortage(host, loops);
        if (objection == null && request.hasRemove()) {
            objection = needed(host, loops);
        }
        if (objection == null && request.hasDrain()) {
            loops.forEach(loop -> roster.setState(loop, Member.State.DRAINING));
        } else if (objection == null) {
            loops.forEach(roster::setLeaving);
        }
        return objection;
    }

    /**
     * A removed node can never return, and live nodes are not always a quorum: one may have restarted, or lost its
     * disk. So the only proof that a group can do without a node is that it has committed a configuration without it.
     */
    public void removeEmptied() {
        List<NodeLoad> emptied = new ArrayList<>();
        for (NodeLoad host : roster.all()) {
            if (!host.member.getLeaving()
                    || host.removed()
                    || !host.buckets.isEmpty()
                    || !held(host).isEmpty()) {
                unsettled.remove(host.id);
                continue;
            }
            Set<Integer> groups = unsettled.computeIfAbsent(host.id, _ -> changingGroups());
            groups.removeIf(group -> plan.settled(plan.get(group)));
            if (groups.isEmpty()) {
                emptied.add(host);
            }
        }
        // A process ends as soon as one of its loops is removed.
        emptied.stream()
                .filter(host -> emptied.containsAll(roster.loopsOf(host)))
                .toList()
                .forEach(host -> roster.setState(host, Member.State.REMOVED));
    }

    private @Nullable String shortage(NodeLoad leaving, List<NodeLoad> loops) {
        List<Placement> held = new ArrayList<>(held(loops));
        if (!leaving.retired()) {
            // Even if it is empty, or down for now, the drains under way count on it.
            roster.all().stream()
                    .filter(host -> host.retired() && !host.removed())
                    .forEach(host -> held.addAll(held(host)));
        }
        List<NodeLoad> rest = roster.all().stream()
                .filter(host -> host.live && SystemGroups.mayHost(host) && !loops.contains(host))
                .toList();
        int left = NodeLoad.onePerProcess(rest.stream()).size();
        int storage = NodeLoad.onePerProcess(rest.stream().filter(NodeLoad::keepsBuckets))
                .size();
        int replicas = plan.replicas();
        if (storage < replicas && held.stream().anyMatch(placement -> Groups.isBucket(placement.getGroup()))) {
            return "without node %d, only %d live storage nodes would be left for %d replicas; add a node first"
                    .formatted(leaving.id, storage, replicas);
        }
        // A group that is growing will not shrink again.
        Placement control = plan.get(Groups.CONTROL);
        int voters = Math.min(3, Math.max(control.getReplicasCount(), control.getTargetCount()));
        if (left < voters && !held.isEmpty()) {
            return "without node %d, only %d live nodes would be left for a control group of %d; add a node first"
                    .formatted(leaving.id, left, voters);
        }
        return null;
    }

    private @Nullable String needed(NodeLoad host, List<NodeLoad> loops) {
        List<Placement> held = held(loops);
        if (loops.stream().anyMatch(loop -> loop.live) && !held.isEmpty()) {
            return "node %d is alive and holds %d replicas; drain it first, or stop it".formatted(host.id, held.size());
        }
        for (Placement placement : held) {
            if (!NodeLoad.majorityLive(roster.get(placement.getReplicasList()))) {
                return "%s has no majority among its nodes %s; start one of them first"
                        .formatted(
                                Groups.name(placement.getGroup()),
                                roster.get(placement.getReplicasList()).stream()
                                        .map(roster::nodeOf)
                                        .toList());
            }
        }
        return null;
    }

    private Set<Integer> changingGroups() {
        Set<Integer> groups = new TreeSet<>(plan.moves().keySet());
        groups.add(Groups.CONTROL);
        groups.add(Groups.ORACLE);
        return groups;
    }

    private List<Placement> held(List<NodeLoad> loops) {
        return loops.stream().flatMap(loop -> held(loop).stream()).toList();
    }

    private List<Placement> held(NodeLoad host) {
        Set<Integer> groups = changingGroups();
        groups.addAll(host.buckets);
        return groups.stream()
                .map(plan::get)
                .filter(placement -> Layout.names(placement, host.id))
                .toList();
    }
}
