package io.lhstore.client.admin.survey;

import io.lhstore.client.RefusedException;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Grants;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.TornTables;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out from one look at the nodes what giving up some nodes' disks costs, and the plan that does it. */
public final class Losses {
    private static final String LAGS = " has yet to get the newest table";

    private record Copy(int node, NodeInfo.Replica replica) {
        boolean isOfPair() {
            Configuration members = replica.getConfiguration();
            return replica.getProven()
                    && members.getBench().getPhase() == Bench.Phase.BENCHED
                    && members.getBench().getPairList().contains(node)
                    && members.getSharedVotesCount() == 0;
        }
    }

    private static final Comparator<Copy> BY_HISTORY = Comparator.comparingLong(
                    (Copy copy) -> copy.replica.getLastTerm())
            .thenComparingLong(copy -> copy.replica.getLastIndex());

    private final Layout layout;
    private final Layout before;
    private final NavigableSet<Integer> lost;
    private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
    private final Map<Integer, List<Copy>> copies = new HashMap<>();
    private final Set<Integer> led = new HashSet<>();
    private final Map<Integer, Copy> survivors = new HashMap<>();
    private final List<LostGroup> losses = new ArrayList<>();

    /** What a recovery that is under way is to rebuild. */
    private final Map<Integer, LostGroup> unfinished = new HashMap<>();

    /** Why it can't be told yet what is lost. */
    private final Set<String> obstacles = new LinkedHashSet<>();

    private Lineage lineage;
    private int generation;

    public Losses(ClusterView view, Collection<Integer> lost) {
        this(view, lost, view.layout());
    }

    /** @param before the table of an earlier look */
    public Losses(ClusterView view, Collection<Integer> lost, Layout before) {
        this.before = before;
        this.lost = new TreeSet<>(lost);
        layout = view.layout();
        lineage = layout.recovery().getLineage().toBuilder()
                .setCluster(layout.parameters().getCluster())
                .build();
        if (RecoveryPlans.isRunning(layout.recovery())) {
            layout.recovery().getGroupsList().stream()
                    .filter(planned -> planned.getHost() != 0)
                    .forEach(planned -> unfinished.put(planned.getGroup(), planned));
        }
        for (NodeInfo info : view.nodes()) {
            nodes.put(info.getMember().getId(), info);
            led.addAll(info.getLeadsList());
            if (info.getLineage().getGenerationsCount() > lineage.getGenerationsCount()) {
                lineage = info.getLineage();
            }
            for (NodeInfo.Replica replica : info.getReplicasList()) {
                generation = Math.max(generation, Generations.of(replica.getLastIndex()));
                copies.computeIfAbsent(replica.getGroup(), group -> new ArrayList<>())
                        .add(new Copy(info.getMember().getId(), replica));
            }
        }
        // A generation whose table went with its only host may still be known to a client.
        int recorded = Survey.placements(layout).stream()
                .mapToInt(placement -> Generations.of(placement.getConfigIndex()))
                .reduce(
                        Generations.of(
                                Math.max(layout.version(), layout.recovery().getFirstIndex())),
                        Math::max);
        int unrecorded =
                lineage.getGenerationsCount() - layout.recovery().getLineage().getGenerationsCount();
        generation = Math.max(generation, Math.max(lineage.getGenerationsCount(), recorded + unrecorded));
        NavigableMap<Integer, Placement> groups = new TreeMap<>();
        TornTables.mend(Survey.placements(layout)).forEach(placement -> groups.put(placement.getGroup(), placement));
        while (!groups.isEmpty()) {
            examine(groups.pollFirstEntry().getValue(), groups);
        }
    }

    /** In the order of their groups. */
    public List<LostGroup> all() {
        return losses;
    }

    /** Whether all that stands in the way is news that is still spreading. */
    public boolean isOnlyEarly() {
        return obstacles.stream().allMatch(obstacle -> obstacle.endsWith(LAGS));
    }

    /** Why it can't be told what is lost, if it can't. That may pass by itself. */
    public Optional<String> obstacle() {
        return obstacles.stream().findFirst();
    }

    /** Whether the table's recovery is still under way, and is going to rebuild all of these from the same copies. */
    public boolean arePlanned() {
        RecoveryPlan plan = layout.recovery();
        return RecoveryPlans.isRunning(plan)
                && RecoveryPlans.id(plan) == Lineages.current(lineage)
                && plan.getLostList().containsAll(silentLost())
                && losses.stream()
                        .allMatch(loss -> planned(loss.getGroup())
                                .filter(planned -> isStillAhead(plan, planned) && isSame(planned, loss))
                                .isPresent());
    }

    public static boolean isStillAhead(RecoveryPlan plan, LostGroup planned) {
        Stage last = Groups.isBucket(planned.getGroup()) ? Stage.REBUILDING : Stage.TIMING;
        return planned.getGroup() != Groups.CONTROL && plan.getStageValue() <= last.getNumber();
    }

    private boolean isSame(LostGroup planned, LostGroup now) {
        Copy survivor = survivors.get(now.getGroup());
        return planned.getSurvivor() == now.getSurvivor()
                && (planned.getStalled() || !now.getStalled())
                && planned.getLevel() >= now.getLevel()
                && nodes.containsKey(planned.getHost())
                && Generations.of(planned.getIndex()) == Generations.of(now.getIndex())
                && (survivor == null
                        // Its host takes later voters for a sign of life, and would wait for ever.
                        ? now.getIndex() <= planned.getIndex()
                        : survivor.replica.getLastIndex() >= planned.getIndex());
    }

    /**
     * It takes over the groups of an unfinished one, so that the report is whole.
     *
     * @param askedMillis the caller's Unix time just before its look at the nodes
     */
    public RecoveryPlan plan(long id, long askedMillis) {
        refuseUnfit();
        refuseOlderReleases();
        int lastMember = layout.members().stream().mapToInt(Member::getId).max().orElseThrow();
        RecoveryPlan.Builder plan = RecoveryPlan.newBuilder()
                .setLineage(Lineages.extend(lineage, id, silentLost(), lastMember))
                .addAllLost(lost)
                .setFirstIndex(Generations.first(generation + 1))
                .setTableVersion(layout.version())
                .setPlannerLevel(FeatureLevel.SUPPORTED);
        List<LostGroup> groups = new ArrayList<>();
        losses.forEach(loss -> groups.add(
                loss.toBuilder().setSinceMillis(doubtBegins(loss, askedMillis)).build()));
        RecoveryPlan last = layout.recovery();
        if (RecoveryPlans.isRunning(last)) {
            last.getGroupsList().stream()
                    .filter(earlier -> losses.stream()
                            .noneMatch(loss -> loss.getGroup() == earlier.getGroup()
                                    && !Generations.isReplaced(earlier.getIndex(), loss.getIndex())))
                    .forEach(earlier ->
                            groups.add(earlier.toBuilder().clearHost().build()));
        }
        groups.sort(Comparator.comparingInt(LostGroup::getGroup));
        plan.getLineageBuilder()
                .getGenerationsBuilder(lineage.getGenerationsCount())
                .setKeepsOracle(groups.stream().noneMatch(group -> group.getGroup() == Groups.ORACLE));
        return plan.addAllGroups(groups).build();
    }

    private void refuseUnfit() {
        for (Member member : Survey.members(layout)) {
            NodeInfo info = nodes.get(member.getId());
            if (lost.contains(member.getId())
                    && info != null
                    && info.getEmptiedCount() == 0
                    && !layout.recovery().getLostList().contains(member.getId())) {
                throw new RefusedException(Loops.name(member.getId(), layout)
                        + " answers and has its disk, so it is not lost: leave it out");
            }
        }
    }

    /** The table can't have heard of an upgrade since the control group was lost, so a node's own word comes first. */
    private void refuseOlderReleases() {
        List<Integer> givenUp = silentLost();
        List<String> older = layout.members().stream()
                .filter(member -> !isRemoved(member.getId()) && !givenUp.contains(member.getId()))
                .map(member -> nodes.containsKey(member.getId())
                        ? nodes.get(member.getId()).getMember()
                        : member)
                .filter(member -> member.getFeatureLevel() < FeatureLevel.SUPPORTED)
                .map(member -> "node " + Loops.nodeOf(member.getId(), layout))
                .distinct()
                .toList();
        if (!older.isEmpty()) {
            throw new RefusedException(
                    "nothing was changed: bring a lost node or disk back if you can. A recovery needs"
                            + " every node that is left to run the same release as this command, so first upgrade "
                            + String.join(", ", older));
        }
    }

    private List<Integer> silentLost() {
        return lost.stream()
                .filter(id -> !nodes.containsKey(id) && !isRemoved(id))
                .toList();
    }

    /** A lost bucket's move never ends, and gets one target after another. No node needs to have heard of the latest. */
    private long versionOfVoters(Placement placement) {
        Placement old = Objects.requireNonNullElse(before.placement(placement.getGroup()), placement);
        boolean same = old.getLevel() == placement.getLevel()
                && old.getConfigIndex() == placement.getConfigIndex()
                && old.getReplicasList().equals(placement.getReplicasList());
        return (same ? old : placement).getVersion();
    }

    private boolean isRemoved(int node) {
        Member member = layout.member(node);
        return member == null || member.getState() == Member.State.REMOVED;
    }

    /**
     * Every node has the table, so the control group needs no survivor. Its host follows from who answers, and with which
     * release, so two commands that see the same nodes can't choose different ones.
     */
    private int host(int group, @Nullable Copy survivor, List<Integer> emptied) {
        if (survivor != null && group != Groups.CONTROL) {
            return survivor.node;
        }
        Optional<Integer> planned = plannedHost(group).filter(nodes::containsKey);
        if (planned.isPresent() && group != Groups.CONTROL) {
            return planned.get();
        }
        Comparator<NodeInfo> preference = group == Groups.CONTROL
                ? Comparator.comparing(info -> info.getMember().getRole() == Member.Role.ANY)
                : Comparator.comparing(this::isLeaving)
                        .thenComparing(
                                info -> !emptied.contains(info.getMember().getId()))
                        .thenComparingLong(NodeInfo::getBytes);
        return nodes.values().stream()
                .filter(info -> info.getMember().getRole() == Member.Role.ANY
                        || (info.getMember().getRole() == Member.Role.CONTROL && !Groups.isBucket(group)))
                .min(preference)
                .map(info -> info.getMember().getId())
                .orElseGet(() -> {
                    obstacles.add("no node that answers can hold " + Groups.name(group) + ": add one first");
                    return 0;
                });
    }

    private boolean isLeaving(NodeInfo info) {
        Member member = layout.member(info.getMember().getId());
        return member != null && (member.getLeaving() || member.getState() == Member.State.DRAINING);
    }

    /** It may rebuild the group at any moment, so no other node must be told to. */
    private Optional<Integer> plannedHost(int group) {
        return planned(group).map(LostGroup::getHost);
    }

    private boolean isPlannedSurvivor(int group, Copy copy) {
        return planned(group)
                .filter(planned -> planned.getSurvivor() == copy.node
                        && Generations.of(planned.getIndex()) == Generations.of(copy.replica.getLastIndex())
                        && planned.getIndex() <= copy.replica.getLastIndex())
                .isPresent();
    }

    private Optional<LostGroup> planned(int group) {
        return Optional.ofNullable(unfinished.get(group));
    }

    /** Adds the children that the table does not list yet to those still to be examined. */
    private void examine(Placement placement, Map<Integer, Placement> later) {
        int group = placement.getGroup();
        generation = Math.max(generation, Generations.of(placement.getConfigIndex()));
        Copy best = copies.getOrDefault(group, List.of()).stream()
                .filter(copy -> !Generations.isReplaced(copy.replica.getLastIndex(), placement.getConfigIndex()))
                .max(Comparator.comparingInt((Copy copy) -> Generations.of(copy.replica.getLastIndex()))
                        .thenComparing(copy -> isPlannedSurvivor(group, copy))
                        .thenComparing(BY_HISTORY)
                        // A stalled group may keep or elect a leader, and a host that follows one never rebuilds it.
                        .thenComparing(copy -> copy.replica.getLeader() == copy.node)
                        .thenComparing(copy ->
                                copy.replica.getConfiguration().getVotersList().contains(copy.node)))
                .orElse(null);
        boolean knowsMore = best != null && best.replica.getLastIndex() >= placement.getConfigIndex();
        Configuration members = best != null && knowsMore ? best.replica.getConfiguration() : Votes.listedIn(placement);
        List<Integer> voters = members.getVotersList();
        int level = Math.max(placement.getLevel(), best == null ? 0 : best.replica.getLevel());
        for (int split = placement.getLevel(); split < level; split++) {
            later.putIfAbsent(Lh.child(group, split), TornTables.child(placement, split, voters));
        }
        List<Integer> down =
                voters.stream().filter(id -> !nodes.containsKey(id)).toList();
        List<Integer> emptied = voters.stream()
                .filter(id ->
                        nodes.containsKey(id) && nodes.get(id).getEmptiedList().contains(group))
                .toList();
        Predicate<Integer> intact = id -> !down.contains(id) && !emptied.contains(id);
        // An emptied node knows of a group only once the table or another replica has told it.
        boolean mayElect = Votes.areMajority(members, intact) && best != null;
        // Its other voters can't take a snapshot while they wait for their lost parent to split.
        boolean orphan = layout.placement(group) == null && survivors.containsKey(Lh.parent(group));
        if (led.contains(group) && !Votes.areMajority(members, intact.or(id -> !lost.contains(id)))) {
            obstacles.add(Groups.name(group)
                    + " has a leader, which hears from nodes that are named as lost, or has yet to miss them");
        }
        List<Integer> waiting = voters.stream()
                .filter(id -> !emptied.contains(id) && awaitsLostAncestor(id, group))
                .toList();
        // It may keep its leader, but commits nothing, not even the end of its old transactions that a recovery waits
        // for.
        boolean stalled = mayElect && !orphan && !Votes.areMajority(members, intact.and(id -> !waiting.contains(id)));
        if (!stalled && (led.contains(group) || (mayElect && !orphan))) {
            return;
        }
        // Any node may have the newest table, or know of the highest timestamp.
        Stream<Integer> needed = Groups.isBucket(group)
                ? Stream.of(
                                voters,
                                placement.getReplicasList(),
                                placement.getTargetList(),
                                plannedHost(group).stream().toList())
                        .flatMap(List::stream)
                : layout.members().stream().map(Member::getId);
        needed.filter(id -> !nodes.containsKey(id) && !lost.contains(id) && !isRemoved(id))
                .forEach(id -> obstacles.add("%s does not answer, and %s needs it: bring it back, or add it to --lost"
                        .formatted(Loops.name(id, layout), Groups.name(group))));
        // Its answer may be older than the move or the rebuilding that the table shows. A table that came in pages
        // may have placements that are newer than itself, and with the control group lost, no node will get further.
        long version = Math.min(versionOfVoters(placement), layout.version());
        placement.getReplicasList().stream()
                .filter(id -> Groups.isBucket(group)
                        && nodes.containsKey(id)
                        && nodes.get(id).getTableVersion() < version)
                .forEach(id -> obstacles.add(Loops.name(id, layout) + LAGS));
        emptied.stream()
                .filter(id -> !lost.contains(id))
                .forEach(id -> obstacles.add("%s has lost its copy of %s: put its disk back, or add it to --lost"
                        .formatted(Loops.name(id, layout), Groups.name(group))));
        Copy survivor = best != null ? best : unsplitAncestor(placement);
        LostGroup.Builder loss = LostGroup.newBuilder()
                .setGroup(group)
                .setLevel(level)
                .setHost(host(group, survivor, emptied))
                .setIndex(placement.getConfigIndex())
                .setStalled(stalled)
                .addAllDown(down)
                .addAllEmptied(emptied);
        if (survivor != null) {
            survivors.put(group, survivor);
            NodeInfo.Replica replica = survivor.replica;
            loss.setSurvivor(survivor.node)
                    .setSince(replica.getFloor())
                    // A child goes on without a voter that has missed its split.
                    .setWhole(best != null && holdsEveryCommit(best))
                    .setIndex(holdsEveryCommit(survivor) ? replica.getLastIndex() : replica.getApplied())
                    .setTerm(holdsEveryCommit(survivor) ? replica.getLastTerm() : replica.getAppliedTerm());
        }
        losses.add(loss.build());
    }

    /**
     * Whether nothing can have been committed without it. No other leader can then have overruled the end of its log. Its
     * partner may have been released from it, and only a replica of the control group that lacks nothing can rule that out.
     */
    private boolean holdsEveryCommit(Copy copy) {
        NodeInfo.Replica replica = copy.replica;
        int registrar = replica.getConfiguration().getBench().getRegistrar();
        if (!copy.isOfPair() || registrar == 0 || Plants.isOn("recovery-overlooks-release")) {
            return copy.isOfPair();
        }
        List<NodeInfo> witnesses = copies.getOrDefault(Groups.CONTROL, List.of()).stream()
                .filter(control -> Grants.registrar(control.replica.getLastIndex()) == registrar)
                .filter(control -> control.replica.getServing() || control.isOfPair())
                .map(control -> Objects.requireNonNull(nodes.get(control.node)))
                .toList();
        return !witnesses.isEmpty()
                && witnesses.stream()
                        .flatMap(witness -> witness.getGrantsList().stream())
                        .filter(grant -> grant.getGroup() == replica.getGroup())
                        .noneMatch(grant ->
                                Grants.overrules(grant, Generations.of(replica.getLastIndex()), replica.getLastTerm()));
    }

    /** The earliest that any clocks say: those of the group's nodes, the oracle's, and the caller's. */
    private long doubtBegins(LostGroup loss, long askedMillis) {
        Copy survivor = survivors.get(loss.getGroup());
        long since = 0;
        if (loss.getGroup() == Groups.CONTROL) {
            long setBack = nodes.values().stream()
                    .mapToLong(NodeInfo::getSetBackMillis)
                    .max()
                    .orElse(0);
            since = layout.writtenMillis() - setBack - lead(loss.getHost(), askedMillis);
        } else if (survivor != null) {
            since = Math.min(
                    survivor.replica.getWrittenMillis() - lead(survivor.node, askedMillis),
                    Timestamps.millis(survivor.replica.getNewest()));
        }
        // A time that is still to come is by clocks that have been set back since, and nothing says how far.
        return since > askedMillis ? 0 : Math.max(0, since);
    }

    /** At most by so much is the node's time of day ahead. */
    private long lead(int node, long askedMillis) {
        return Math.max(
                0, nodes.getOrDefault(node, NodeInfo.getDefaultInstance()).getMillis() - askedMillis);
    }

    /** Whether the node has missed the bucket's split from a lost one. Until that is rebuilt, it takes no copy of this one. */
    private boolean awaitsLostAncestor(int node, int bucket) {
        for (int child = bucket; child > 0; child = Lh.parent(child)) {
            int parent = Lh.parent(child);
            int split = Lh.level(child);
            if (survivors.containsKey(parent)
                    && copies.getOrDefault(parent, List.of()).stream()
                            .anyMatch(copy -> copy.node == node && copy.replica.getLevel() <= split)) {
                return true;
            }
        }
        return false;
    }

    /** The lost parent's survivor, if that never heard of the split and so still has the bucket's rows. */
    private @Nullable Copy unsplitAncestor(Placement child) {
        Copy parent = child.getGroup() > 0 ? survivors.get(Lh.parent(child.getGroup())) : null;
        return parent != null
                        && parent.replica.getLevel() <= Lh.level(child.getGroup())
                        && !Generations.isReplaced(parent.replica.getLastIndex(), child.getConfigIndex())
                ? parent
                : null;
    }
}
