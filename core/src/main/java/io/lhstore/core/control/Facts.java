package io.lhstore.core.control;

import io.lhstore.core.control.placement.Move;
import io.lhstore.core.control.placement.Plan;
import io.lhstore.core.control.retention.SafePoint;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Brings the table up to what groups have done: splits, and changes of their voters. */
final class Facts {
    private record Heard(GroupFact fact, int reporter) {
        List<Integer> voters() {
            return fact.getConfiguration().getVotersList();
        }

        boolean hasVoters(List<Integer> nodes) {
            return voters().size() == nodes.size() && nodes.containsAll(voters());
        }

        boolean hasLearners() {
            return fact.getConfiguration().getLearnersCount() > 0;
        }
    }

    private static final Comparator<GroupFact> BY_AGE =
            Comparator.comparingInt(GroupFact::getLevel).thenComparingLong(GroupFact::getConfigIndex);

    /** Bounds a log entry, and the time to make it. The facts beyond are heard again. */
    private static final int MOST_PER_CHANGE = 8192;

    private final Plan plan;
    private final SafePoint safePoint;
    /** The newest fact of each group that may change the table. A leader repeats its fact until the table agrees. */
    private final Map<Integer, Heard> news = new TreeMap<>();

    Facts(Plan plan, SafePoint safePoint) {
        this.plan = plan;
        this.safePoint = safePoint;
    }

    void hear(GroupFact fact, int reporter) {
        Placement placement = plan.find(fact.getGroup());
        if (placement != null && Groups.isBucket(fact.getGroup())) {
            safePoint.hear(fact, placement);
            plan.hearLeader(placement, reporter);
            Move move = plan.moves().get(fact.getGroup());
            if (move != null) {
                move.hear(fact, plan.now());
            }
            if (fact.getLevel() == placement.getLevel()) {
                plan.measure(placement, fact.getBytes());
            }
        }
        if (placement == null
                || placement.getTargetCount() > 0
                || placement.getConfigIndex() == 0
                || fact.getLevel() > placement.getLevel()
                || fact.getConfigIndex() > placement.getConfigIndex()) {
            news.merge(
                    fact.getGroup(),
                    new Heard(fact, reporter),
                    (old, latest) -> BY_AGE.compare(latest.fact(), old.fact()) >= 0 ? latest : old);
        }
    }

    /** Parents come before their children, whose numbers are higher. */
    void record() {
        for (Heard heard : news.values()) {
            if (plan.changes().size() >= MOST_PER_CHANGE) {
                break;
            }
            int group = heard.fact().getGroup();
            Placement placement = plan.find(group);
            if (placement == null) {
                continue;
            }
            if (Groups.isBucket(group) && heard.fact().getLevel() > placement.getLevel()) {
                recordSplit(placement, heard);
                placement = plan.get(group);
            }
            if (heard.fact().getLevel() == placement.getLevel()) {
                recordVoters(placement, heard);
            }
        }
        // A child's fact waits here for its parent's.
        news.keySet().removeIf(group -> plan.find(group) != null);
    }

    private void recordSplit(Placement parent, Heard heard) {
        int child = Lh.child(parent.getGroup(), parent.getLevel());
        // If repair overlapped the split, the parent's voters may have changed since. Only the child knows its own.
        boolean unmoved = parent.getTargetCount() == 0
                && !heard.hasLearners()
                && heard.fact().getConfigIndex() == parent.getConfigIndex();
        Heard birth = unmoved ? heard : news.get(child);
        if (birth == null || Generations.isReplaced(birth.fact().getConfigIndex(), parent.getConfigIndex())) {
            return;
        }
        int level = parent.getLevel() + 1;
        plan.put(parent.toBuilder().setLevel(level).setSplit(false));
        plan.put(Placement.newBuilder()
                .setGroup(child)
                .setLevel(level)
                // In its parent's generation, so that a replaced history's bucket of that number never passes for it.
                .setConfigIndex(Math.max(1, Generations.origin(parent.getConfigIndex())))
                .addAllReplicas(inOrderOf(parent.getReplicasList(), birth.voters()))
                .addAllTarget(parent.getTargetList()));
        plan.measure(plan.get(parent.getGroup()), heard.fact().getBytes());
        plan.measure(plan.get(child), birth.fact().getBytes());
        safePoint.inherit(parent.getGroup(), child);
    }

    private void recordVoters(Placement placement, Heard heard) {
        // In the table, 0 would tell the nodes to create the group empty.
        long index = Math.max(1, heard.fact().getConfigIndex());
        if (heard.hasLearners() || heard.voters().isEmpty() || index < placement.getConfigIndex()) {
            return;
        }
        List<Integer> target = placement.getTargetList();
        Placement.Builder edit = placement.toBuilder().setConfigIndex(index).clearReplicas();
        if (heard.hasVoters(target) && heard.reporter() == target.getFirst()) {
            plan.put(edit.addAllReplicas(target).clearTarget());
        } else if (Generations.isReplaced(placement.getConfigIndex(), index)) {
            plan.put(edit.addAllReplicas(inOrderOf(placement.getReplicasList(), heard.voters()))
                    .clearTarget());
        } else if (target.isEmpty() ? index > placement.getConfigIndex() : placement.getConfigIndex() == 0) {
            plan.put(edit.addAllReplicas(inOrderOf(placement.getReplicasList(), heard.voters())));
        }
    }

    /** Elections do not change the preferred leader. */
    private static List<Integer> inOrderOf(List<Integer> preferred, List<Integer> voters) {
        return Stream.concat(preferred.stream().filter(voters::contains), voters.stream())
                .distinct()
                .toList();
    }
}
