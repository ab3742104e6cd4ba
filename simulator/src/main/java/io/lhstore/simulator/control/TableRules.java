package io.lhstore.simulator.control;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Excused;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Table;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/** Checks each change of the table against what is really so. */
final class TableRules {
    /** A node that stopped or started this recently may count as either. */
    private static final long DOUBT_MILLIS = 5000;

    /** One live node in ten may be passed over after so long. {@code LateNode} checks that this does no harm. */
    private static final long LATE_MILLIS = 2000;

    private final Layout layout;
    private final ModelFile file;
    private final List<ModelNode> nodes;

    TableRules(Layout layout, ModelFile file, List<ModelNode> nodes) {
        this.layout = layout;
        this.file = file;
        this.nodes = nodes;
    }

    /** To be called before the change applies. */
    void check(Table change, long now) {
        for (Placement entry : change.getPlacementsList()) {
            ModelGroup group = file.group(entry.getGroup());
            Placement old = layout.placement(entry.getGroup());
            require(entry.getVersion() == change.getVersion(), "an entry changes without its version", entry);
            require(entry.getLevel() <= group.level, "a split is recorded before it happened", entry);
            require(
                    entry.getConfigIndex() < group.configIndex
                            || entry.getReplicasList().containsAll(group.voters),
                    "a voter is told to delete its replica",
                    entry);
            if (old != null) {
                checkStep(old, entry);
                boolean repair = !old.getReplicasList().stream().allMatch(id -> steady(file.node(id), now));
                require(
                        !Groups.isBucket(group.number)
                                || !ordersNewHome(old, entry)
                                || repair
                                || isHomeKnown(group, now),
                        "a home changes again before every node knows of its last change",
                        entry);
            }
            if (old == null || old.getLevel() != entry.getLevel() || old.getReplicas(0) != entry.getReplicas(0)) {
                group.homeVersion = change.getVersion();
                group.homeAt = now;
            }
        }
        for (Member member : change.getMembersList()) {
            require(
                    member.getState() != Member.State.REMOVED
                            || file.slots.stream()
                                    .noneMatch(group -> group != null && group.voters.contains(member.getId())),
                    "a voter is removed for good",
                    member);
        }
        for (int bucket = layout.buckets(); bucket < change.getBuckets(); bucket++) {
            require(file.find(bucket) != null, "the image has a bucket that does not exist", bucket);
        }
        require(change.getSafePoint() >= layout.safePoint(), "the safe point goes back", change.getSafePoint());
        Excused excused = new Excused(change.getExcusal());
        // A change that ends a round may recall buckets for the next.
        Predicate<ModelGroup> isExcused = group ->
                excused.contains(Long.reverse(group.number)) || layout.excused().contains(Long.reverse(group.number));
        require(
                change.getSafePoint() == layout.safePoint()
                        || file.buckets()
                                .allMatch(group -> group.clean >= change.getSafePoint()
                                        || (excused.concerns(group.clean) && isExcused.test(group))),
                "the safe point passes a bucket that is neither clean nor excused",
                change.getSafePoint());
        require(
                excused.isInForce()
                        || !layout.excused().isInForce()
                        || file.buckets().allMatch(group -> group.clean >= change.getSafePoint()),
                "markers go while a bucket may need them",
                change.getSafePoint());
    }

    private boolean isHomeKnown(ModelGroup group, long now) {
        long unaware = nodes.stream()
                .filter(node -> node.view < group.homeVersion && steady(node, now))
                .count();
        long live = nodes.stream()
                .filter(node -> node.alive || now - node.changedAt <= DOUBT_MILLIS)
                .count();
        return unaware == 0 || (now - group.homeAt >= LATE_MILLIS && unaware <= live / 10);
    }

    private static void checkStep(Placement old, Placement entry) {
        require(entry.getConfigIndex() >= old.getConfigIndex(), "a configuration goes back", entry);
        require(
                !old.getSplit() || entry.getSplit() || entry.getLevel() > old.getLevel(),
                "a split is withdrawn",
                entry);
        List<Integer> wanted = ModelGroup.wanted(entry);
        require(new HashSet<>(wanted).size() == wanted.size(), "a node is named twice", entry);
        require(wanted.size() >= Math.min(3, ModelGroup.wanted(old).size()), "a group shrinks below three", entry);
    }

    private static boolean ordersNewHome(Placement old, Placement entry) {
        return (entry.getSplit() && (!old.getSplit() || entry.getLevel() > old.getLevel()))
                || (old.getTargetCount() == 0
                        && entry.getConfigIndex() == old.getConfigIndex()
                        && ModelGroup.wanted(entry).getFirst() != old.getReplicas(0));
    }

    private boolean steady(ModelNode node, long now) {
        Member member = layout.member(node.id());
        return node.alive
                && now - node.changedAt > DOUBT_MILLIS
                && member != null
                && member.getState() != Member.State.REMOVED;
    }

    private static void require(boolean condition, String broken, Object detail) {
        if (!condition) {
            throw new AssertionError(broken + ": " + detail);
        }
    }
}
