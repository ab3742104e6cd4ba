package io.lhstore.client.admin.survey;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Grants;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a survey shows of each group's replicas. */
public final class Voters {
    private record ReplicaOf(int group, int node) {}

    private final Survey survey;
    private final Layout layout;
    private final Map<Integer, Grant> grants = new HashMap<>();
    private final Map<Integer, Integer> leaders = new HashMap<>();
    private final Map<ReplicaOf, NodeInfo.Replica> reported = new HashMap<>();

    public Voters(Survey survey) {
        this.survey = survey;
        layout = survey.layout();
        for (NodeInfo info : survey.infos()) {
            int id = info.getMember().getId();
            info.getLeadsList().forEach(group -> leaders.put(group, id));
            if (info.getLeadsList().contains(Groups.CONTROL)) {
                info.getGrantsList().forEach(grant -> grants.put(grant.getGroup(), grant));
            }
            info.getReplicasList().forEach(replica -> reported.put(new ReplicaOf(replica.getGroup(), id), replica));
        }
    }

    /** 0 if no node says that it leads. */
    public int leaderOf(int group) {
        return leaders.getOrDefault(group, 0);
    }

    /** Whether some leader has yet to end a bench of that node. */
    public boolean isBenchedAnywhere(int node) {
        return leaders.entrySet().stream()
                .map(leader -> replica(leader.getKey(), leader.getValue()))
                .filter(Objects::nonNull)
                .map(NodeInfo.Replica::getConfiguration)
                .anyMatch(members -> members.hasBench()
                        && members.getVotersList().contains(node)
                        && !members.getBench().getPairList().contains(node));
    }

    public NodeInfo.@Nullable Replica replica(int group, int node) {
        return reported.get(new ReplicaOf(group, node));
    }

    /** In a move or a recovery, the replicas know the voters before the table does. Only the newest log can win. */
    public Configuration configurationOf(Placement placement) {
        int group = placement.getGroup();
        Stream<NodeInfo.Replica> listed = Stream.concat(
                        placement.getReplicasList().stream(), placement.getTargetList().stream())
                .map(id -> replica(group, id))
                .filter(Objects::nonNull)
                .flatMap(this::withItsVoters);
        Stream<NodeInfo.Replica> rebuilt = leaders.containsKey(group)
                ? Stream.empty()
                : layout.members().stream()
                        .map(member -> reported.get(new ReplicaOf(group, member.getId())))
                        .filter(replica -> replica != null
                                && Generations.isReplaced(placement.getConfigIndex(), replica.getLastIndex()));
        return Stream.concat(listed, rebuilt)
                .filter(replica -> replica.getConfiguration().getVotersCount() > 0
                        && replica.getLastIndex() >= placement.getConfigIndex())
                .max(Comparator.comparingLong(NodeInfo.Replica::getLastTerm)
                        .thenComparingLong(NodeInfo.Replica::getLastIndex))
                .map(NodeInfo.Replica::getConfiguration)
                .orElse(Configuration.newBuilder()
                        .addAllVoters(placement.getReplicasList())
                        .build());
    }

    /** A move that was given up may have added a voter which the table no longer names. */
    private Stream<NodeInfo.Replica> withItsVoters(NodeInfo.Replica named) {
        return Stream.concat(
                Stream.of(named),
                named.getConfiguration().getVotersList().stream()
                        .map(id -> replica(named.getGroup(), id))
                        .filter(Objects::nonNull));
    }

    /** The group's last grant, if none of these voters has a log that has got so far. */
    Optional<Grant> grantAbove(int group, List<Integer> voters) {
        return Optional.ofNullable(grants.get(group))
                .filter(grant -> voters.stream()
                        .map(id -> replica(group, id))
                        .filter(Objects::nonNull)
                        .allMatch(
                                log -> Grants.overrules(grant, Generations.of(log.getLastIndex()), log.getLastTerm())));
    }

    public boolean isUnproven(int group, int node) {
        NodeInfo.Replica replica = reported.get(new ReplicaOf(group, node));
        NodeInfo info = survey.info(node);
        return replica != null
                ? !replica.getProven()
                : info != null && !info.getCondition().getCopyingOrDefault(group, !isArrivingWithoutRows(group, node));
    }

    boolean isSureOfBench(int group, int node) {
        NodeInfo.Replica replica = replica(group, node);
        return replica != null && !replica.getUnsureOfBench();
    }

    boolean isCopying(int group, int node) {
        NodeInfo info = survey.info(node);
        return info != null && (info.getCondition().containsCopying(group) || isArrivingWithoutRows(group, node));
    }

    /** A voter that needs a snapshot says so only once the table lists it. It may well be unproven. */
    private boolean isArrivingWithoutRows(int group, int node) {
        return survey.asked().getAllReplicas()
                && !leaders.containsKey(group)
                && (layout.placement(group) == null || !layout.replicas(group).contains(node))
                && !reported.containsKey(new ReplicaOf(group, node))
                && !isEmptied(group, node);
    }

    /** It is up, and has nothing of the group: its disk was replaced, or it is too old to say that it takes a snapshot. */
    boolean isBlank(int group, int node) {
        return survey.info(node) != null
                && survey.asked().getAllReplicas()
                && !isCopying(group, node)
                && !reported.containsKey(new ReplicaOf(group, node));
    }

    /** It answers, but its disk does not. */
    boolean hangs(int node) {
        NodeInfo info = survey.info(node);
        return info != null && info.getCondition().getDiskStuck();
    }

    /** As {@link #hangs}, and not just for reads or while its memory lasts. */
    boolean takesNoEntries(int node) {
        NodeInfo info = survey.info(node);
        return info != null && info.getCondition().getTakesNoEntries();
    }

    /** Whether it is known to lack entries that another of these voters has applied. */
    boolean isBehind(int group, int node, List<Integer> voters) {
        NodeInfo.Replica own = replica(group, node);
        return isCopying(group, node)
                || voters.stream()
                        .map(id -> replica(group, id))
                        .filter(Objects::nonNull)
                        .anyMatch(other -> own != null
                                ? own.getLastIndex() < other.getApplied()
                                : other.getAilingList().contains(node));
    }

    public boolean isEmptied(int group, int node) {
        NodeInfo info = survey.info(node);
        return info != null && info.getEmptiedList().contains(group);
    }

    /** A split reaches the table a moment after its nodes, and the child can be in trouble before that. */
    public Collection<Placement> unlistedChildren() {
        Map<Integer, Placement> children = new TreeMap<>();
        reported.values().stream()
                .filter(replica -> layout.placement(replica.getGroup()) == null)
                .forEach(replica -> children.put(
                        replica.getGroup(),
                        Placement.newBuilder()
                                .setGroup(replica.getGroup())
                                .addAllReplicas(replica.getConfiguration().getVotersList())
                                .build()));
        return children.values();
    }

    Stream<Integer> ofUsers(List<Integer> loops) {
        return Loops.nodesOf(loops, layout).stream();
    }

    public String nodes(List<Integer> ids) {
        return ofUsers(ids).map(id -> "node " + id).collect(Collectors.joining(" and "));
    }
}
