package io.lhstore.simulator.cluster;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.MemoryRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One look inside every node and disk, for whatever keeps the cluster from being at rest and whole. */
public final class Health {
    private final Cluster cluster;
    private final Layout layout;
    private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
    private final Map<Integer, Map<Integer, NodeInfo.Replica>> replicasByGroup = new HashMap<>();
    private final List<Placement> placements = new ArrayList<>();

    public Health(Cluster cluster) {
        this.cluster = cluster;
        this.layout = cluster.layout;
        for (Member member : layout.members()) {
            Host host = cluster.host(member.getId());
            if (host.isUp() && member.getState() != Member.State.REMOVED) {
                NodeInfo info = host.inspect();
                nodes.put(member.getId(), info);
                for (NodeInfo.Replica replica : info.getReplicasList()) {
                    replicasByGroup
                            .computeIfAbsent(replica.getGroup(), group -> new TreeMap<>())
                            .put(member.getId(), replica);
                }
            }
        }
        for (int group = Groups.ORACLE; group < layout.bucketLimit(); group++) {
            Placement placement = layout.placement(group);
            if (placement != null) {
                placements.add(placement);
            }
        }
    }

    /** The first reason why the cluster is not whole and at rest, if there is one. */
    public @Nullable String unrest() {
        String complaint = groups();
        complaint = complaint != null ? complaint : locks();
        return complaint != null ? complaint : rows();
    }

    private @Nullable String locks() {
        for (NodeInfo node : nodes.values()) {
            if (node.getLockCount() > 0) {
                return "node " + node.getMember().getId() + " has locks "
                        + node.getLocksList().stream().map(FrameText::of).toList();
            }
        }
        return null;
    }

    /** Every group has a leader and all its replicas, proven, where the table says, and nothing is under way. */
    public @Nullable String groups() {
        for (Host host : cluster.running()) {
            if (cluster.member(host).isEmpty()) {
                return host + " has not joined";
            }
        }
        for (Placement placement : placements) {
            String trouble = trouble(placement);
            if (trouble != null) {
                StringBuilder text = new StringBuilder(Groups.name(placement.getGroup()) + " " + trouble);
                text.append("\n  table: ").append(FrameText.of(placement));
                replicas(placement)
                        .forEach((id, replica) -> text.append("\n  node " + id + ": " + FrameText.of(replica)));
                return text.toString();
            }
        }
        return null;
    }

    /** The groups that nobody serves though all their nodes are up. */
    public List<Integer> leaderless() {
        return placements.stream()
                .filter(placement -> nodes.keySet().containsAll(placement.getReplicasList()))
                .map(Placement::getGroup)
                .filter(group -> nodes.values().stream()
                        .noneMatch(node -> node.getLeadsList().contains(group)))
                .toList();
    }

    private @Nullable String trouble(Placement placement) {
        Map<Integer, NodeInfo.Replica> replicas = replicas(placement);
        List<Integer> placed = placement.getReplicasList();
        if (placed.stream()
                .map(nodes::get)
                .noneMatch(node -> node != null && node.getLeadsList().contains(placement.getGroup()))) {
            return "has no leader";
        }
        if (placement.getTargetCount() > 0 || placement.getSplit() || placement.getConfigIndex() == 0) {
            return "is still changing";
        }
        if (!replicas.keySet().equals(new HashSet<>(placed))) {
            return "is not where the table says";
        }
        if (Groups.isBucket(placement.getGroup()) && placed.size() != layout.replicaCount()) {
            return "has the wrong number of replicas";
        }
        if (placed.stream().map(id -> cluster.host(id).loops()).distinct().count() < placed.size()) {
            return "has two replicas in one process";
        }
        if (placed.stream()
                .map(layout::member)
                .anyMatch(m -> Objects.requireNonNull(m).getState() != Member.State.UP)) {
            return "is on a node that is not up";
        }
        for (NodeInfo.Replica replica : replicas.values()) {
            if (!replica.getProven() || replica.getAilingCount() > 0 || replica.getLevel() != placement.getLevel()) {
                return "has a replica that is unproven or behind";
            }
        }
        return null;
    }

    /** All replicas of a bucket hold the same versions and markers, and no disk holds anything else. */
    private @Nullable String rows() {
        for (int id : nodes.keySet()) {
            if (rows(id).isDamagedIn(Span.of(Range.ALL))) {
                return "node " + id + " has damaged rows: " + rows(id).holes();
            }
        }
        long safePoint =
                nodes.values().stream().mapToLong(NodeInfo::getSafePoint).max().orElse(0);
        Map<Integer, Integer> placedRows = new HashMap<>();
        for (Placement placement : placements.subList(-Groups.ORACLE, placements.size())) {
            Range range = Range.of(placement.getGroup(), placement.getLevel());
            Set<RowChange> first = new HashSet<>(rows(placement.getReplicas(0)).contents(range, safePoint));
            for (int id : placement.getReplicasList()) {
                List<RowChange> contents = rows(id).contents(range, safePoint);
                if (!first.equals(new HashSet<>(contents))) {
                    return "the replicas of bucket %d differ: node %d has %s, node %d has %s"
                            .formatted(
                                    placement.getGroup(),
                                    placement.getReplicas(0),
                                    first.stream()
                                            .filter(row -> !contents.contains(row))
                                            .toList(),
                                    id,
                                    contents.stream()
                                            .filter(row -> !first.contains(row))
                                            .toList());
                }
                placedRows.merge(id, contents.size(), Integer::sum);
            }
        }
        for (int id : nodes.keySet()) {
            if (rows(id).contents(Range.ALL, safePoint).size() != placedRows.getOrDefault(id, 0)) {
                return "node " + id + " keeps rows of a bucket that it does not hold";
            }
            if (!rows(id).kept().list().isEmpty()) {
                return "node " + id + " keeps a copy of its old rows";
            }
            if (rows(id).openExports() > 0) {
                return "node " + id + " has left an export open";
            }
        }
        return null;
    }

    /** Whether every group that counts this node as a member, in any replica's view, has a proven replica on it. */
    boolean isProvenEverywhere(int id) {
        for (Placement placement : placements) {
            if (!replicasByGroup.containsKey(placement.getGroup())) {
                return false;
            }
        }
        for (Map<Integer, NodeInfo.Replica> replicas : replicasByGroup.values()) {
            NodeInfo.Replica own = replicas.get(id);
            boolean member = replicas.values().stream()
                    .map(NodeInfo.Replica::getConfiguration)
                    .anyMatch(members -> members.getVotersList().contains(id)
                            || members.getLearnersList().contains(id));
            if (member && (own == null || !own.getProven())) {
                return false;
            }
        }
        return true;
    }

    /** Whether, in the view of any replica or of the table, too few of some group's voters are intact. */
    public boolean hasLostMajority() {
        return placements.stream().anyMatch(placement -> isLost(placement.getGroup(), Votes.listedIn(placement)))
                || replicasByGroup.values().stream()
                        .flatMap(replicas -> replicas.values().stream())
                        .anyMatch(replica -> isLost(replica.getGroup(), replica.getConfiguration()));
    }

    private boolean isLost(int group, Configuration members) {
        return !Votes.areMajority(
                members,
                id -> nodes.containsKey(id) && !nodes.get(id).getEmptiedList().contains(group));
    }

    private Map<Integer, NodeInfo.Replica> replicas(Placement placement) {
        return replicasByGroup.getOrDefault(placement.getGroup(), new TreeMap<>());
    }

    private MemoryRows rows(int id) {
        return cluster.host(id).disk().rows();
    }
}
