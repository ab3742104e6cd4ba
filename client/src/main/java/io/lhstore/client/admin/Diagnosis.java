package io.lhstore.client.admin;

import io.lhstore.client.admin.survey.Survey;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns a survey into a {@link Status}. Groups with the same trouble share one sentence. */
final class Diagnosis {
    private static final int GROUPS_NAMED = 4;

    private static final String IF_GONE = " If that can never be, see `lhstore recover`.";

    private record ReplicaOf(int group, int node) {}

    private final Survey survey;
    private final Layout layout;
    private final Map<Integer, Integer> leaders = new HashMap<>();
    private final Map<ReplicaOf, NodeInfo.Replica> reported = new HashMap<>();
    private final Map<Integer, Integer> placedBuckets = new HashMap<>();
    private final Map<String, List<Integer>> outages = new LinkedHashMap<>();
    private final Map<String, List<Integer>> weaknesses = new LinkedHashMap<>();
    private final Set<Integer> stopping;
    private final Set<Integer> late;
    private final Map<String, List<Integer>> objections = new LinkedHashMap<>();
    private int underReplicated;
    private int leaderless;
    private int moving;
    private int mayFail = Integer.MAX_VALUE;
    private int zonesMayFail = Integer.MAX_VALUE;
    private boolean majorityLost;
    private boolean refillWaits;

    private Diagnosis(Survey survey, Set<Integer> stopping) {
        this.stopping = stopping;
        this.survey = survey;
        this.layout = survey.layout();
        this.late = survey.late().stream().map(Member::getId).collect(Collectors.toSet());
    }

    static Status of(Survey survey, Duration observerLag) {
        return new Diagnosis(survey, Set.of()).status(observerLag);
    }

    static List<String> reasonsNotToStop(Survey survey, Collection<Integer> nodes) {
        Diagnosis diagnosis = new Diagnosis(survey, Set.copyOf(nodes));
        diagnosis.status(Admin.DEFAULT_OBSERVER_LAG);
        List<String> reasons = new ArrayList<>();
        diagnosis.objections.forEach((objection, groups) -> reasons.add(name(groups) + ": " + objection));
        return reasons;
    }

    private Status status(Duration observerLag) {
        Map<String, Long> counters = new TreeMap<>();
        long locks = 0;
        for (NodeInfo info : survey.infos()) {
            int id = info.getMember().getId();
            info.getLeadsList().forEach(group -> leaders.put(group, id));
            info.getReplicasList().forEach(replica -> reported.put(new ReplicaOf(replica.getGroup(), id), replica));
            info.getCountersMap().forEach((name, count) -> counters.merge(name, count, Long::sum));
            locks += info.getLockCount();
        }
        Survey.placements(layout).forEach(this::examine);
        unlistedChildren().forEach(this::examine);
        List<Integer> refilling = survey.infos().stream()
                .filter(NodeInfo::getRefilling)
                .map(info -> info.getMember().getId())
                .toList();
        NodeHealth health = new NodeHealth(survey, late, placedBuckets, leaderless > 0);
        List<Status.Node> nodes = health.nodes();

        List<String> closed = RestoreReport.problems(survey);
        List<String> problems = new ArrayList<>(closed);
        boolean recovering = RecoveryPlans.isRunning(layout.recovery());
        if (recovering) {
            problems.add(
                    0,
                    RecoveryPlans.describe(layout.recovery())
                            + ". It goes on by itself, as long as the groups that do not wait for it have leaders.");
        }
        outages.forEach((trouble, groups) -> problems.add(name(groups) + ": " + trouble));
        problems.addAll(health.problems());
        weaknesses.forEach((trouble, groups) -> problems.add(name(groups) + ": " + trouble));
        if (!refilling.isEmpty() && !majorityLost && !refillWaits) {
            problems.add(
                    nodes(refilling) + " started with an empty disk, which is being filled. This needs no action.");
        }
        List<ObserverHealth> observers = ObserverHealth.of(survey.infos(), observerLag);
        observers.stream().filter(ObserverHealth::behind).forEach(observer -> problems.add(observer.problem()));
        return new Status(
                nodes.stream().allMatch(Status.Node::up)
                        && survey.infos().stream()
                                .noneMatch(info -> hasBadDisk(info.getMember().getId())
                                        || info.getCondition().getErasureLate()
                                        || info.getCondition().getHoles() > 0)
                        && refilling.isEmpty()
                        && closed.isEmpty()
                        && !recovering
                        && observers.stream().noneMatch(ObserverHealth::behind)
                        && underReplicated == 0
                        && leaderless == 0,
                layout.buckets(),
                Lh.level(layout.buckets()),
                Lh.splitPointer(layout.buckets()),
                layout.parameters().getReplicas(),
                locks,
                underReplicated,
                leaderless,
                moving,
                mayFail,
                zonesMayFail,
                layout.safePoint(),
                Loops.nodeOf(leaders.getOrDefault(Groups.ORACLE, 0), layout),
                Loops.nodeOf(leaders.getOrDefault(Groups.CONTROL, 0), layout),
                new Status.Forwards(
                        counters.getOrDefault("forwards_one", 0L),
                        counters.getOrDefault("forwards_two", 0L),
                        counters.getOrDefault("forwards_refused_third", 0L)),
                nodes,
                observers,
                layout.jobs().stream()
                        .filter(SweepPlans::isRunning)
                        .map(Sweep::of)
                        .toList(),
                problems,
                holdups(),
                warnings(),
                layout.parameters().getMaintenanceMillis(),
                layout.featureLevel(),
                counters);
    }

    /** A split reaches the table a moment after its nodes, and the child can be in trouble before that. */
    private Collection<Placement> unlistedChildren() {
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

    private void examine(Placement placement) {
        int group = placement.getGroup();
        int leader = leaders.getOrDefault(group, 0);
        NodeInfo.Replica led =
                reported.getOrDefault(new ReplicaOf(group, leader), NodeInfo.Replica.getDefaultInstance());
        List<Integer> voters = led.hasConfiguration() ? led.getConfiguration().getVotersList() : votersOf(placement);
        List<Integer> down =
                voters.stream().filter(id -> survey.info(id) == null).toList();
        List<Integer> unproven =
                voters.stream().filter(id -> isUnproven(group, id)).sorted().toList();
        List<Integer> behind = voters.stream()
                .filter(id -> !down.contains(id)
                        && (unproven.contains(id) || led.getAilingList().contains(id)))
                .toList();
        List<Integer> soundVoters = voters.stream()
                .filter(id -> !down.contains(id) && !behind.contains(id) && !hasBadDisk(id))
                .toList();
        int sound = soundVoters.size();
        int majority = voters.size() / 2 + 1;
        boolean tooFew =
                Groups.isBucket(group) && voters.size() < layout.parameters().getReplicas();

        underReplicated += sound < voters.size() || tooFew ? 1 : 0;
        moving += placement.getTargetCount() > 0 ? 1 : 0;
        mayFail = Math.min(mayFail, leader == 0 ? 0 : toSpare(soundVoters, majority, Loops::process));
        zonesMayFail = Math.min(zonesMayFail, leader == 0 ? 0 : toSpare(soundVoters, majority, Member::getZone));
        if (Groups.isBucket(group)) {
            placement.getReplicasList().forEach(id -> placedBuckets.merge(id, 1, Integer::sum));
        }
        if (!stopping.isEmpty()) {
            examineStop(placement, leader, voters, soundVoters);
        }
        if (leader == 0) {
            leaderless++;
            note(outages, whyNoLeader(group, voters, down, unproven), group);

        } else if (Groups.isBucket(group) && sound < majority && voters.stream().anyMatch(this::hasFullDisk)) {
            note(
                    outages,
                    "taking only deletions, since too few replicas have room. Free some space or add nodes.",
                    group);
        } else if (behind.stream().anyMatch(id -> !hasBadDisk(id))) {
            // A replica that its leader can't reach looks just the same.
            note(
                    weaknesses,
                    "catching up on " + nodes(behind) + ". If this lasts, check its links to the other replicas.",
                    group);
        } else if (tooFew) {
            note(weaknesses, "too few replicas. Add a node if this lasts.", group);
        }
    }

    /** In a move or a recovery, the replicas know the voters before the table does. Only the newest log can win. */
    private List<Integer> votersOf(Placement placement) {
        int group = placement.getGroup();
        Stream<NodeInfo.Replica> listed = Stream.concat(
                        placement.getReplicasList().stream(), placement.getTargetList().stream())
                .map(id -> reported.get(new ReplicaOf(group, id)))
                .filter(Objects::nonNull);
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
                .map(replica -> replica.getConfiguration().getVotersList())
                .orElse(placement.getReplicasList());
    }

    private void examineStop(Placement placement, int leader, List<Integer> voters, List<Integer> sound) {
        int group = placement.getGroup();
        long arrivalsAway = placement.getTargetList().stream()
                .filter(id -> !voters.contains(id) && stopping.contains(id))
                .count();
        List<Integer> left = sound.stream().filter(id -> !stopping.contains(id)).toList();
        List<Integer> missing = voters.stream()
                .filter(id -> !left.contains(id) && !stopping.contains(id))
                .toList();
        if (left.size() <= voters.size() / 2) {
            note(
                    objections,
                    missing.isEmpty()
                            ? "no majority without these nodes."
                            : "no majority, since " + nodes(missing)
                                    + " can't count: down, catching up or with a bad disk.",
                    group);
        } else if (left.size() - arrivalsAway <= voters.size() / 2) {
            // Each may become a voter at any moment, and take the place of one that is left.
            note(objections, "no majority without these nodes once its move has gone on.", group);
        } else if (leader == 0) {
            note(objections, "no leader just now.", group);
        }
    }

    /** How many zones or processes may go, the fullest first, and leave a majority. */
    private int toSpare(List<Integer> voters, int majority, Function<Member, String> domain) {
        Map<String, Integer> byDomain = new HashMap<>();
        voters.forEach(id -> byDomain.merge(
                domain.apply(Objects.requireNonNull(survey.info(id)).getMember()), 1, Integer::sum));
        int spare = 0;
        int left = voters.size();
        for (int inOne :
                byDomain.values().stream().sorted(Comparator.reverseOrder()).toList()) {
            left -= inOne;
            spare += left >= majority ? 1 : 0;
        }
        return spare;
    }

    private boolean hasFullDisk(int node) {
        NodeInfo info = survey.info(node);
        return info != null && info.getDiskFull();
    }

    private boolean hasBadDisk(int node) {
        NodeInfo info = survey.info(node);
        return info != null && (info.getDiskFull() || info.getCondition().getDiskStuck());
    }

    /** Nodes share a certificate, so as a rule all of them say the same. */
    private List<String> warnings() {
        Map<String, Integer> firstToSay = new LinkedHashMap<>();
        survey.infos()
                .forEach(info -> info.getCondition()
                        .getWarningsList()
                        .forEach(warning ->
                                firstToSay.putIfAbsent(warning, info.getMember().getId())));
        return firstToSay.entrySet().stream()
                .map(warning ->
                        "node " + Loops.nodeOf(warning.getValue(), layout) + " says that " + warning.getKey() + ".")
                .toList();
    }

    private List<String> holdups() {
        return survey.infos().stream()
                .flatMap(info -> info.getCondition().getHoldupsList().stream())
                .map(holdup -> String.format(
                        Locale.ROOT,
                        "%s has stood still for %d s: %s.",
                        holdup.getWork().name().toLowerCase(Locale.ROOT).replace('_', '-'),
                        holdup.getMillis() / 1000,
                        holdup.getCause()))
                .toList();
    }

    private boolean isUnproven(int group, int node) {
        NodeInfo.Replica replica = reported.get(new ReplicaOf(group, node));
        NodeInfo info = survey.info(node);
        return replica != null
                ? !replica.getProven()
                : info != null && !info.getCondition().getCopyingOrDefault(group, !isArrivingWithoutRows(group, node));
    }

    private boolean isCopying(int group, int node) {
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
    private boolean isBlank(int group, int node) {
        return survey.info(node) != null
                && survey.asked().getAllReplicas()
                && !isCopying(group, node)
                && !reported.containsKey(new ReplicaOf(group, node));
    }

    private boolean isEmptied(int group, int node) {
        NodeInfo info = survey.info(node);
        return info != null && info.getEmptiedList().contains(group);
    }

    /** A recovery rebuilds a group once, on one node, and from the copy that its plan names. */
    private boolean isToBeRebuilt(LostGroup lost) {
        NodeInfo.Replica replica = reported.get(new ReplicaOf(lost.getGroup(), lost.getHost()));
        boolean restartedSince = replica != null
                && !replica.getProven()
                && Generations.isReplaced(lost.getIndex(), replica.getLastIndex());
        return Losses.isStillAhead(layout.recovery(), lost)
                && !restartedSince
                && survey.info(lost.getHost()) != null
                && !(lost.getSurvivor() != 0 && isEmptied(lost.getGroup(), lost.getSurvivor()));
    }

    private String whyNoLeader(int group, List<Integer> voters, List<Integer> down, List<Integer> unproven) {
        if (RecoveryPlans.find(layout.recovery(), group)
                .filter(this::isToBeRebuilt)
                .isPresent()) {
            majorityLost = true;
            return "waiting for the recovery.";
        }
        int majority = voters.size() / 2 + 1;
        int up = voters.size() - down.size();
        List<Integer> emptied =
                voters.stream().filter(id -> isEmptied(group, id)).toList();
        if (voters.size() - emptied.size() < majority) {
            majorityLost = true;
            return "a majority is lost, since " + nodes(emptied) + " came back empty. It waits rather than serve"
                    + " without commits that only they held. Keep the other disks. If the old disks still exist, put"
                    + " them back, one node at a time. Otherwise see `lhstore recover`.";
        }
        if (down.stream().anyMatch(late::contains)) {
            return "no node that answered is the leader. It may be one that did not answer in time.";
        }
        if (up < majority) {
            return "unavailable, with a majority of the replicas down. Start " + nodes(down) + "." + IF_GONE;
        }
        List<Integer> blank = voters.stream()
                .filter(id -> isBlank(group, id) || emptied.contains(id))
                .toList();
        List<Integer> doubted =
                unproven.stream().filter(id -> !blank.contains(id)).toList();
        if (needsConfirmedTable(voters, emptied, doubted) && down.isEmpty() && !leaders.containsKey(Groups.CONTROL)) {
            refillWaits = true;
            if (group != Groups.CONTROL && controlMayElect()) {
                return "waiting for the control group to elect a leader.";
            }
            if (emptied.isEmpty()) {
                return "waiting under the restart rule: " + nodes(doubted) + " restarted before the replicas that a"
                        + " recovery gave up were replaced, so the group may since have grown to nodes that an old"
                        + " disk would not know. Start any other nodes; or, only" + trust(doubted);
            }
            return "waiting under the restart rule: " + nodes(emptied) + " came back empty while " + nodes(doubted)
                    + " restarted, so the group may since have moved to nodes that these have forgotten. Start any"
                    + " other nodes; or, only" + trust(doubted);
        }
        if (up - emptied.size() > majority || down.isEmpty() || (blank.isEmpty() && doubted.isEmpty())) {
            List<Integer> copying =
                    voters.stream().filter(id -> isCopying(group, id)).toList();
            return (copying.isEmpty() ? "electing a leader" : "waiting for a snapshot to reach " + nodes(copying))
                    + ". If this lasts, check the disks and the network between the nodes.";
        }
        if (up - blank.size() < majority || doubted.isEmpty()) {
            return "waiting under the restart rule: " + nodes(blank) + " came back empty or needs a snapshot, so "
                    + nodes(down) + " may have the only copy of some commits. Start " + nodes(down)
                    + ", and keep that disk." + IF_GONE;
        }
        boolean givenUp = down.stream()
                .map(layout::member)
                .allMatch(member -> member == null || member.getState() == Member.State.REMOVED);
        return "waiting under the restart rule: " + nodes(doubted) + " restarted without " + nodes(down)
                + ", and a restarted disk could be an old copy. "
                + (givenUp ? "Only" : "Start " + nodes(down) + "; or, only")
                + trust(doubted);
    }

    /** Until then, an emptied replica counts as missing, and so does a restarted one among too few voters. */
    private boolean needsConfirmedTable(List<Integer> voters, List<Integer> emptied, List<Integer> doubted) {
        return !doubted.isEmpty()
                && (areTooFew(voters)
                        || (!emptied.isEmpty() && voters.size() - emptied.size() <= voters.size() / 2 + 1));
    }

    private boolean areTooFew(List<Integer> voters) {
        return Groups.areTooFew(voters.size(), layout.parameters().getReplicas());
    }

    /** Whether it has a quorum without an operator, so that no disk need be trusted for its sake. */
    private boolean controlMayElect() {
        List<Integer> voters = votersOf(Objects.requireNonNull(layout.placement(Groups.CONTROL)));
        List<Integer> intact = voters.stream()
                .filter(id -> survey.info(id) != null || late.contains(id))
                .filter(id -> !isEmptied(Groups.CONTROL, id) && !isBlank(Groups.CONTROL, id))
                .toList();
        int majority = voters.size() / 2 + 1;
        return intact.stream().filter(id -> !isUnproven(Groups.CONTROL, id)).count() >= majority
                || (!areTooFew(voters) && (intact.size() > majority || intact.size() == voters.size()));
    }

    private String trust(List<Integer> doubted) {
        return " if the restarted disk is surely current, run "
                + ofUsers(doubted).map(id -> "`lhstore node trust " + id + "`").collect(Collectors.joining(" and "))
                + ".";
    }

    private static void note(Map<String, List<Integer>> troubles, String trouble, int group) {
        troubles.computeIfAbsent(trouble, unused -> new ArrayList<>()).add(group);
    }

    private static String name(List<Integer> groups) {
        String named = groups.stream().limit(GROUPS_NAMED).map(Groups::name).collect(Collectors.joining(", "));
        return groups.size() <= GROUPS_NAMED ? named : named + " and " + (groups.size() - GROUPS_NAMED) + " more";
    }

    private Stream<Integer> ofUsers(List<Integer> loops) {
        return loops.stream().map(id -> Loops.nodeOf(id, layout)).distinct();
    }

    private String nodes(List<Integer> ids) {
        return ofUsers(ids).sorted().map(id -> "node " + id).collect(Collectors.joining(" and "));
    }
}
