package io.lhstore.client.admin;

import io.lhstore.client.RefusedException;
import io.lhstore.protocol.Generations;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Works out from one look at the nodes which groups have lost a majority, and what is left of each. */
final class Losses {
    private record Copy(int node, NodeInfo.Replica replica) {}

    private static final Comparator<Copy> BY_HISTORY = Comparator.comparingInt(
                    (Copy copy) -> Generations.of(copy.replica.getLastIndex()))
            .thenComparingLong(copy -> copy.replica.getLastTerm())
            .thenComparingLong(copy -> copy.replica.getLastIndex());

    private final Layout layout;
    private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
    private final Map<Integer, List<Copy>> copies = new HashMap<>();
    private final Set<Integer> led = new HashSet<>();
    private final Map<Integer, Copy> survivors = new HashMap<>();
    private final List<Loss> losses = new ArrayList<>();
    private int generation;
    private long newest;

    Losses(Recovery.View view) {
        layout = view.layout();
        generation = Generations.of(layout.version());
        newest = Math.max(1, layout.fence());
        for (NodeInfo info : view.nodes()) {
            nodes.put(info.getMember().getId(), info);
            led.addAll(info.getLeadsList());
            for (NodeInfo.Replica replica : info.getReplicasList()) {
                generation = Math.max(generation, Generations.of(replica.getLastIndex()));
                newest = Math.max(newest, replica.getNewest());
                copies.computeIfAbsent(replica.getGroup(), group -> new ArrayList<>())
                        .add(new Copy(info.getMember().getId(), replica));
            }
        }
        NavigableMap<Integer, Placement> groups = new TreeMap<>();
        Survey.placements(layout).forEach(placement -> groups.put(placement.getGroup(), placement));
        while (!groups.isEmpty()) {
            examine(groups.pollFirstEntry().getValue(), groups);
        }
    }

    /** In the order of their groups. */
    List<Loss> all() {
        return losses;
    }

    /** Above that of every log and of the table. */
    int nextGeneration() {
        return generation + 1;
    }

    long newestTimestamp() {
        return newest;
    }

    /** Where to rebuild it. Every node has the table, so the control group is rebuilt where that is newest. */
    Member host(Loss loss) {
        Comparator<NodeInfo> preference = Comparator.comparingLong(
                        (NodeInfo info) -> loss.group() == Groups.CONTROL ? info.getTableVersion() : 0)
                .thenComparing(info -> info.getMember().getId() == loss.survivor())
                .thenComparing(info -> loss.emptied().contains(info.getMember().getId()))
                .thenComparingLong(info -> -info.getBytes());
        return nodes.values().stream()
                .filter(info -> info.getMember().getId() == loss.survivor()
                        || info.getMember().getRole() == Member.Role.ANY
                        || (info.getMember().getRole() == Member.Role.CONTROL && !Groups.isBucket(loss.group())))
                .max(preference)
                .orElseThrow(() -> new RefusedException(
                        "no node that answers can hold " + Groups.name(loss.group()) + ": add one first"))
                .getMember();
    }

    /** Adds the children that the table does not list yet to those still to be examined. */
    private void examine(Placement placement, Map<Integer, Placement> later) {
        int group = placement.getGroup();
        generation = Math.max(generation, Generations.of(placement.getConfigIndex()));
        Copy best = copies.getOrDefault(group, List.of()).stream()
                .filter(copy -> !Generations.isReplaced(copy.replica.getLastIndex(), placement.getConfigIndex()))
                .max(BY_HISTORY)
                .orElse(null);
        boolean knowsMore = best != null && best.replica.getLastIndex() >= placement.getConfigIndex();
        List<Integer> voters = best != null && knowsMore
                ? best.replica.getConfiguration().getVotersList()
                : placement.getReplicasList();
        int level = Math.max(placement.getLevel(), best == null ? 0 : best.replica.getLevel());
        for (int split = placement.getLevel(); split < level; split++) {
            later.putIfAbsent(
                    Lh.child(group, split),
                    Placement.newBuilder()
                            .setGroup(Lh.child(group, split))
                            .setLevel(split + 1)
                            .addAllReplicas(voters)
                            .build());
        }
        List<Integer> down =
                voters.stream().filter(id -> !nodes.containsKey(id)).toList();
        List<Integer> emptied = voters.stream()
                .filter(id ->
                        nodes.containsKey(id) && nodes.get(id).getEmptiedList().contains(group))
                .toList();
        int intact = voters.size() - down.size() - emptied.size();
        Copy survivor = best != null ? best : unsplitAncestor(group);
        // An emptied node knows of a group only once the table or another replica has told it.
        boolean mayElect = 2 * intact > voters.size() && best != null;
        // Its other voters can't take a snapshot while they wait for their lost parent to split.
        boolean orphan = layout.placement(group) == null && survivors.containsKey(Lh.parent(group));
        if (led.contains(group) || (mayElect && !orphan)) {
            return;
        }
        if (survivor == null) {
            losses.add(new Loss(group, level, down, emptied, 0, 0));
        } else {
            survivors.put(group, survivor);
            losses.add(new Loss(group, level, down, emptied, survivor.node, survivor.replica.getNewest()));
        }
    }

    /** The lost parent's survivor, if that never heard of the split and so still has the bucket's rows. */
    private @Nullable Copy unsplitAncestor(int group) {
        Copy parent = group > 0 ? survivors.get(Lh.parent(group)) : null;
        return parent != null && parent.replica.getLevel() <= Lh.level(group) ? parent : null;
    }
}
