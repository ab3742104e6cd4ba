package io.lhstore.client.admin;

import io.lhstore.client.admin.survey.NodeTrouble;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.ScrubProgress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** What a survey shows of each node. Its loops' amounts add up, and it is as ill as the worst of them. */
final class NodeHealth {
    private final Survey survey;
    private final Layout layout;
    private final Set<Integer> late;
    private final Map<Integer, Integer> placedBuckets;
    private final boolean anyLeaderless;
    private final List<Status.Node> nodes = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();

    /** @param placedBuckets by member, as the table has them */
    NodeHealth(Survey survey, Set<Integer> late, Map<Integer, Integer> placedBuckets, boolean anyLeaderless) {
        this.survey = survey;
        this.layout = survey.layout();
        this.late = late;
        this.placedBuckets = placedBuckets;
        this.anyLeaderless = anyLeaderless;
        for (List<Member> loops : byProcess(Survey.members(layout))) {
            Member worst = loops.stream()
                    .min(Comparator.comparing((Member loop) -> survey.info(loop.getId()) != null)
                            .thenComparing(loop -> trouble(loop).isEmpty()))
                    .orElseThrow();
            Status.Node node = node(loops, worst);
            nodes.add(node);
            describe(node, worst, loops);
        }
    }

    List<Status.Node> nodes() {
        return nodes;
    }

    List<String> problems() {
        return problems;
    }

    private static Collection<List<Member>> byProcess(List<Member> members) {
        Map<String, List<Member>> processes = new LinkedHashMap<>();
        members.forEach(member -> processes
                .computeIfAbsent(Loops.process(member), process -> new ArrayList<>())
                .add(member));
        return processes.values();
    }

    private String trouble(Member loop) {
        NodeInfo answer = survey.info(loop.getId());
        if (answer != null) {
            return NodeTrouble.name(loop, answer);
        }
        return late.contains(loop.getId()) ? Status.NO_ANSWER : "down";
    }

    private Status.Node node(List<Member> loops, Member worst) {
        List<NodeInfo> answers = loops.stream()
                .map(loop -> survey.info(loop.getId()))
                .filter(Objects::nonNull)
                .toList();
        Map<String, Long> counters = new TreeMap<>();
        answers.forEach(info -> info.getCountersMap().forEach((name, count) -> counters.merge(name, count, Long::sum)));
        ScrubProgress scrub = answers.stream()
                .map(NodeInfo::getScrub)
                .max(Comparator.comparing(ScrubProgress::getOverdue).thenComparingLong(ScrubProgress::getAgeMillis))
                .orElse(ScrubProgress.getDefaultInstance());
        return new Status.Node(
                Loops.nodeOf(worst.getId(), layout),
                Loops.process(worst),
                worst.getMachine(),
                worst.getZone(),
                worst.getRole().name().toLowerCase(Locale.ROOT),
                worst.getState().name().toLowerCase(Locale.ROOT),
                answers.size() == loops.size(),
                trouble(worst),
                loops.stream().mapToInt(loop -> replicas(loop.getId())).sum(),
                answers.stream().mapToInt(NodeInfo::getLeaderCount).sum(),
                answers.stream().mapToLong(NodeInfo::getBytes).sum(),
                answers.stream().anyMatch(NodeInfo::getDiskFull),
                release(answers.isEmpty() ? worst : answers.get(0).getMember()),
                new Status.Scrub(
                        scrub.getPercent(), scrub.getFinishedMillis(), scrub.getAgeMillis(), scrub.getOverdue()),
                counters,
                loops.size(),
                answers.stream().mapToInt(NodeInfo::getLinkAgents).max().orElse(0));
    }

    private int replicas(int loop) {
        NodeInfo answer = survey.info(loop);
        return answer != null ? answer.getReplicaCount() : placedBuckets.getOrDefault(loop, 0);
    }

    /** The first release did not say. */
    private static String release(Member member) {
        return member.getRelease().isEmpty() ? "0.1.0" : member.getRelease();
    }

    private void describe(Status.Node node, Member worst, List<Member> loops) {
        String name = "node " + node.id() + " (" + node.address() + ")";
        NodeInfo answer = survey.answers().infos().get(worst.getAddress());
        if (answer != null && answer.getMember().getFeatureLevel() < layout.featureLevel()) {
            problems.add(name + " runs " + release(answer.getMember())
                    + ", which is too old for this cluster, so the others ignore it. Upgrade it.");
        } else if (node.up() && answer != null && !node.trouble().isEmpty()) {
            problems.add(name + " " + NodeTrouble.advice(node.trouble(), answer));
        } else if (!node.up() && answer != null) {
            problems.add(name + " answers, but not as a member. If it has an empty disk, check its --join addresses.");
        } else if (late.contains(worst.getId())) {
            problems.add(name + " did not answer in time, but the control group does not call it down. It may be"
                    + " overloaded, cut off from here, or have just stopped. Try again with a longer timeout.");
        } else if (!node.up() && loops.stream().anyMatch(loop -> survey.info(loop.getId()) != null)) {
            problems.add(name + " has a loop that does not answer. See its log, and restart it.");
        } else if (!node.up() && anyLeaderless) {
            problems.add(name + " is down. Start it. Do not remove it while a group has no leader.");
        } else if (!node.up() && !areEnoughWithout(node, loops)) {
            problems.add(name + " is down. Start it, or add a node and then give this one up with `lhstore node remove "
                    + node.id() + "`.");
        } else if (!node.up()) {
            problems.add(name + " is down. Start it, or give it up with `lhstore node remove " + node.id() + "`."
                    + (node.replicas() > 0 ? " Its replicas are rebuilt on other nodes, if there are enough." : ""));
        }
    }

    /** Whether the nodes that are up and stay can take its places. If not, the control group refuses to remove it. */
    private boolean areEnoughWithout(Status.Node down, List<Member> loops) {
        Collection<List<Member>> rest = byProcess(survey.infos().stream()
                .map(info -> layout.member(info.getMember().getId()))
                .filter(Objects::nonNull)
                .filter(member -> member.getState() == Member.State.UP && !member.getLeaving())
                .filter(member -> member.getRole() != Member.Role.RELAY)
                .toList());
        long storage = rest.stream()
                .filter(process -> process.get(0).getRole() == Member.Role.ANY)
                .count();
        List<Integer> control = layout.replicas(Groups.CONTROL);
        boolean controls = loops.stream().anyMatch(loop -> control.contains(loop.getId()));
        return (down.replicas() == 0 || storage >= layout.replicaCount())
                && (!controls || rest.size() >= Math.min(3, control.size()));
    }
}
