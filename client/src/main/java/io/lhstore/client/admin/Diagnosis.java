package io.lhstore.client.admin;

import io.lhstore.client.admin.survey.Losses;
import io.lhstore.client.admin.survey.NodeTrouble;
import io.lhstore.client.admin.survey.Outages;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.client.admin.survey.Voters;
import io.lhstore.client.backup.BackupStatus;
import io.lhstore.client.feed.FeedHealth;
import io.lhstore.client.standby.StandbyStatus;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.TableEntry;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns a survey into a {@link Status}. Groups with the same trouble share one sentence. */
final class Diagnosis {
    private static final int GROUPS_NAMED = 4;

    private final Survey survey;
    private final Layout layout;
    private final Voters replicas;
    private final Outages causes;
    private final Map<Integer, Integer> placedBuckets = new HashMap<>();
    private final Map<String, List<Integer>> outages = new LinkedHashMap<>();
    private final Map<String, List<Integer>> weaknesses = new LinkedHashMap<>();
    private final Set<Integer> stopping;
    private final Set<Integer> late;
    private final Map<String, List<Integer>> objections = new LinkedHashMap<>();
    private int underReplicated;
    private int leaderless;
    private int moving;
    private int resizing;
    private int exposed;
    private int mayFail = Integer.MAX_VALUE;
    private int zonesMayFail = Integer.MAX_VALUE;
    private boolean rebuilding;

    private Diagnosis(Survey survey, Set<Integer> stopping, Collection<Integer> lost) {
        this.stopping = stopping;
        this.survey = survey;
        this.layout = survey.layout();
        this.late = survey.late().stream().map(Member::getId).collect(Collectors.toSet());
        this.replicas = new Voters(survey);
        this.causes = new Outages(survey, replicas, late, lost);
    }

    /** What groups would still wait for once these loops are given up. */
    static Outages outages(Survey survey, Collection<Integer> lost) {
        Diagnosis diagnosis = new Diagnosis(survey, Set.of(), lost);
        diagnosis.status(Admin.DEFAULT_OBSERVER_LAG);
        return diagnosis.causes;
    }

    static Status of(Survey survey, Duration observerLag) {
        return new Diagnosis(survey, Set.of(), Set.of()).status(observerLag);
    }

    static List<String> reasonsNotToStop(Survey survey, Collection<Integer> nodes) {
        Diagnosis diagnosis = new Diagnosis(survey, Set.copyOf(nodes), Set.of());
        diagnosis.status(Admin.DEFAULT_OBSERVER_LAG);
        List<String> reasons = new ArrayList<>();
        diagnosis.objections.forEach((objection, groups) -> reasons.add(name(groups) + ": " + objection));
        return reasons;
    }

    private Status status(Duration observerLag) {
        Map<String, Long> counters = new TreeMap<>();
        long locks = 0;
        for (NodeInfo info : survey.infos()) {
            info.getCountersMap().forEach((name, count) -> counters.merge(name, count, Long::sum));
            locks += info.getLockCount();
        }
        Survey.placements(layout).forEach(this::examine);
        replicas.unlistedChildren().forEach(this::examine);
        List<Integer> refilling = survey.infos().stream()
                .filter(NodeInfo::getRefilling)
                .map(info -> info.getMember().getId())
                .toList();
        NodeHealth health = new NodeHealth(survey, late, placedBuckets, leaderless > 0);
        List<Status.Node> nodes = health.nodes();

        List<String> closed = RestoreReport.problems(survey);
        List<String> problems = new ArrayList<>(closed);
        boolean recovering = RecoveryPlans.hasWork(layout.recovery());
        if (recovering) {
            problems.add(
                    0,
                    RecoveryPlans.describe(layout.recovery(), layout)
                            + ". It goes on by itself, as long as the groups that do not wait for it have leaders.");
        } else if (survey.infos().stream().anyMatch(info -> info.getCondition().getHasDoubts())) {
            problems.add("A recovery has left keys in doubt, which reads refuse. `lhstore doubts` lists and settles"
                    + " them, and `lhstore doubts keep --all` ends this warning.");
        }
        outages.forEach((trouble, groups) -> problems.add(name(groups) + ": " + trouble));
        problems.addAll(health.problems());
        weaknesses.forEach((trouble, groups) -> problems.add(name(groups) + ": " + trouble));
        if (!refilling.isEmpty() && !rebuilding && !causes.holdUpRefills()) {
            problems.add(replicas.nodes(refilling)
                    + " started with an empty disk, which is being filled. This needs no action.");
        }
        List<ObserverHealth> observers = ObserverHealth.of(survey.infos(), observerLag);
        observers.stream().filter(ObserverHealth::behind).forEach(observer -> problems.add(observer.problem()));
        List<FeedHealth> feeds = FeedHealth.of(layout.feeds(), survey.nowMillis());
        Optional<BackupStatus> backup = BackupStatus.of(layout.jobs(), survey.nowMillis());
        backup.flatMap(BackupStatus::problem).ifPresent(problems::add);
        Optional.ofNullable(ContinuousPlans.advice(layout.jobs())).ifPresent(problems::add);
        return new Status(
                nodes.stream().allMatch(Status.Node::up)
                        && survey.infos().stream()
                                .noneMatch(info -> hasBadDisk(info.getMember().getId())
                                        || info.getCondition().getErasureLate()
                                        || info.getCondition().getLockStalled()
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
                layout.replicaCount(),
                resizing,
                locks,
                underReplicated,
                leaderless,
                moving,
                survey.infos().stream().mapToInt(NodeInfo::getBenchedCount).sum(),
                exposed,
                mayFail,
                zonesMayFail,
                layout.safePoint(),
                Loops.nodeOf(replicas.leaderOf(Groups.ORACLE), layout),
                Loops.nodeOf(replicas.leaderOf(Groups.CONTROL), layout),
                new Status.Forwards(
                        counters.getOrDefault("forwards_one", 0L),
                        counters.getOrDefault("forwards_two", 0L),
                        counters.getOrDefault("forwards_refused_third", 0L)),
                nodes,
                layout.catalog().existing().stream().map(TableEntry::getName).toList(),
                observers,
                layout.jobs().stream()
                        .filter(SweepPlans::isRunning)
                        .map(Sweep::of)
                        .toList(),
                feeds,
                Optional.ofNullable(StandbyPlans.running(layout.jobs()))
                        .map(job -> StandbyStatus.of(job, survey.nowMillis()))
                        .orElse(null),
                backup.orElse(null),
                problems,
                holdups(),
                Stream.of(
                                warnings().stream(),
                                feeds.stream().flatMap(feed -> feed.warning().stream()),
                                RestoreReport.pausedRules(layout))
                        .flatMap(Function.identity())
                        .toList(),
                layout.parameters().getMaintenanceMillis(),
                Configuration.of(layout.parameters()).settings(),
                layout.featureLevel(),
                Compression.of(layout.parameters()),
                counters);
    }

    private void examine(Placement placement) {
        int group = placement.getGroup();
        int leader = replicas.leaderOf(group);
        NodeInfo.Replica led =
                Objects.requireNonNullElse(replicas.replica(group, leader), NodeInfo.Replica.getDefaultInstance());
        var configuration = led.hasConfiguration() ? led.getConfiguration() : replicas.configurationOf(placement);
        List<Integer> voters = configuration.getVotersList();
        boolean frail = leader == 0 || configuration.hasBench();
        List<Integer> down =
                voters.stream().filter(id -> survey.info(id) == null).toList();
        List<Integer> unproven = voters.stream()
                .filter(id -> replicas.isUnproven(group, id))
                .sorted()
                .toList();
        List<Integer> behind = voters.stream()
                .filter(id -> !down.contains(id)
                        && (unproven.contains(id) || led.getAilingList().contains(id)))
                .toList();
        List<Integer> soundVoters = voters.stream()
                .filter(id -> !down.contains(id) && !behind.contains(id) && !hasBadDisk(id))
                .toList();
        List<List<Integer>> votes = Votes.of(configuration);
        List<List<Integer>> soundVotes =
                votes.stream().filter(soundVoters::containsAll).toList();
        int sound = soundVotes.size();
        int majority = votes.size() / 2 + 1;
        boolean tooFew = Groups.isBucket(group) && voters.size() < layout.replicaCount();

        underReplicated += sound < votes.size() || tooFew || configuration.hasBench() ? 1 : 0;
        boolean benched = configuration.getBench().getPhase() == Bench.Phase.BENCHED && sound >= majority;
        exposed += !down.isEmpty() && sound <= majority && !benched ? 1 : 0;
        moving += placement.getTargetCount() > 0 ? 1 : 0;
        mayFail = Math.min(mayFail, frail ? 0 : toSpare(soundVotes, majority, Loops::process));
        zonesMayFail = Math.min(zonesMayFail, frail ? 0 : toSpare(soundVotes, majority, Member::getZone));
        if (Groups.isBucket(group)) {
            resizing += placement.getReplicasCount() != layout.replicaCount() ? 1 : 0;
            placement.getReplicasList().forEach(id -> placedBuckets.merge(id, 1, Integer::sum));
        }
        if (!stopping.isEmpty()) {
            examineStop(
                    placement,
                    leader,
                    votes,
                    soundVoters,
                    configuration.getBench().getPairList());
        }
        if (leader == 0) {
            leaderless++;
            boolean rebuilt = RecoveryPlans.find(layout.recovery(), group)
                    .filter(this::isToBeRebuilt)
                    .isPresent();
            rebuilding |= rebuilt;
            note(
                    outages,
                    rebuilt ? "waiting for the recovery." : causes.whyNoLeader(group, configuration, down, unproven),
                    group);
            return;
        }
        Optional<String> outage =
                Groups.isBucket(group) && sound < majority && voters.stream().anyMatch(this::hasFullDisk)
                        ? Optional.of(
                                "taking only deletions, since too few replicas have room. Free some space or add nodes.")
                        : causes.whyNoCommit(led, down, unproven);
        List<Integer> pair = configuration.getBench().getPairList();
        List<Integer> returning = voters.stream()
                .filter(id -> benched && !pair.contains(id) && !down.contains(id) && !hasBadDisk(id))
                .toList();
        if (outage.isPresent()) {
            note(outages, outage.get(), group);
        } else if (!returning.isEmpty()) {
            note(
                    weaknesses,
                    "catching up on " + replicas.nodes(returning)
                            + ", which is benched until then, so every commit needs " + replicas.nodes(pair)
                            + ". If this lasts, check its disk and its links to the other replicas.",
                    group);
        } else if (behind.stream().anyMatch(id -> !hasBadDisk(id))) {
            // A replica that its leader can't reach looks just the same.
            note(
                    weaknesses,
                    "catching up on " + replicas.nodes(behind)
                            + ". If this lasts, check its links to the other replicas.",
                    group);
        } else if (tooFew) {
            note(weaknesses, "too few replicas. Add a node if this lasts.", group);
        }
    }

    private void examineStop(
            Placement placement, int leader, List<List<Integer>> votes, List<Integer> sound, List<Integer> pair) {
        int group = placement.getGroup();
        List<Integer> target = placement.getTargetList();
        // Of two that share a vote and both stay, either may yet get one of its own.
        List<Integer> seated = votes.stream()
                .filter(vote -> vote.stream().filter(target::contains).count() == 1)
                .flatMap(List::stream)
                .toList();
        long arrivalsAway = target.stream()
                .filter(id -> !seated.contains(id) && stopping.contains(id))
                .count();
        List<Integer> left = sound.stream().filter(id -> !stopping.contains(id)).toList();
        long votesLeft = votes.stream().filter(left::containsAll).count();
        List<Integer> missing = votes.stream()
                .flatMap(List::stream)
                .filter(id -> !left.contains(id) && !stopping.contains(id))
                .toList();
        if (votesLeft <= votes.size() / 2) {
            note(
                    objections,
                    missing.isEmpty()
                            ? "no majority without these nodes."
                            : "no majority, since " + replicas.nodes(missing)
                                    + " can't count: down, catching up or with a bad disk.",
                    group);
        } else if (votesLeft - arrivalsAway <= votes.size() / 2) {
            // Each may become a voter at any moment, and take the place of one that is left.
            note(objections, "no majority without these nodes once its move has gone on.", group);
        } else if (pair.stream().anyMatch(stopping::contains)) {
            note(objections, "every commit needs " + replicas.nodes(pair) + " until its bench has ended.", group);
        } else if (leader == 0) {
            note(objections, "no leader just now.", group);
        }
    }

    /** How many zones or processes may go, the fullest first, and leave a majority. A shared vote goes with any of its voters. */
    private int toSpare(List<List<Integer>> votes, int majority, Function<Member, String> domain) {
        Map<String, Integer> byDomain = new HashMap<>();
        votes.forEach(vote -> vote.stream()
                .map(id -> domain.apply(Objects.requireNonNull(survey.info(id)).getMember()))
                .distinct()
                .forEach(name -> byDomain.merge(name, 1, Integer::sum)));
        int spare = 0;
        int left = votes.size();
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
        Stream<String> said = firstToSay.entrySet().stream()
                .map(warning ->
                        "node " + Loops.nodeOf(warning.getValue(), layout) + " says that " + warning.getKey() + ".");
        return Stream.concat(said, NodeTrouble.overload(survey.infos()).stream())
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

    /** A recovery rebuilds a group once, on one node, and from the copy that its plan names. */
    private boolean isToBeRebuilt(LostGroup lost) {
        NodeInfo.Replica replica = replicas.replica(lost.getGroup(), lost.getHost());
        boolean restartedSince = replica != null
                && !replica.getProven()
                && Generations.isReplaced(lost.getIndex(), replica.getLastIndex());
        return Losses.isStillAhead(layout.recovery(), lost)
                && !restartedSince
                && survey.info(lost.getHost()) != null
                && !(lost.getSurvivor() != 0 && replicas.isEmptied(lost.getGroup(), lost.getSurvivor()));
    }

    private static void note(Map<String, List<Integer>> troubles, String trouble, int group) {
        troubles.computeIfAbsent(trouble, unused -> new ArrayList<>()).add(group);
    }

    private static String name(List<Integer> groups) {
        String named = groups.stream().limit(GROUPS_NAMED).map(Groups::name).collect(Collectors.joining(", "));
        return groups.size() <= GROUPS_NAMED ? named : named + " and " + (groups.size() - GROUPS_NAMED) + " more";
    }
}
