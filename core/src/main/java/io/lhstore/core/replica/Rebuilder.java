package io.lhstore.core.replica;

import com.google.protobuf.MessageLite;
import io.lhstore.core.runtime.Basics;
import io.lhstore.protocol.Generations;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.Ceiling;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Rebuild;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one order to rebuild groups that have lost their majority. Each begins a {@linkplain Generations
 * generation} with this node as its only voter, and ordinary repair then gives it the others.
 */
public final class Rebuilder {
    /** The lost oracle may have issued timestamps that nothing stores, a little ahead of its clock. */
    private static final long ORACLE_MARGIN_MILLIS = 10_000;

    private final Basics context;
    private final Replicas replicas;
    private final long timestamp;
    private final long first;
    private final List<Integer> down;

    /** The groups that are still to be done. */
    private final NavigableMap<Integer, Integer> levels = new TreeMap<>();

    public Rebuilder(Basics context, Replicas replicas, Rebuild order) {
        this.context = context;
        this.replicas = replicas;
        timestamp = order.getTimestamp();
        down = order.getDownList();
        first = Generations.first(order.getGeneration());
        order.getGroupsList().forEach(group -> levels.put(group.getGroup(), group.getLevel()));
    }

    /** Returns why nothing was done, or null. An order that is repeated changes nothing. */
    public @Nullable String run() {
        levels.keySet().removeIf(group -> replicas.encounter(group).raft().lastIndex() >= first);
        for (int group : levels.keySet()) {
            Replica replica = replicas.encounter(group);
            int leader = replica.raft().leaderId();
            if (leader != 0 && (leader != context.self() || replica.service() != null)) {
                return "%s is not lost: node %d hears from its leader, node %d"
                        .formatted(Groups.name(group), context.self(), leader);
            }
        }
        new TreeMap<>(levels).forEach(this::catchUp);
        while (!levels.isEmpty()) {
            Map.Entry<Integer, Integer> next = levels.pollFirstEntry();
            Replica replica = replicas.encounter(next.getKey());
            Machine machine = replica.machine();
            MessageLite saved = machine == null ? null : machine.save();
            switch (replica.group()) {
                case Groups.CONTROL -> replica.beginGeneration(first, table());
                case Groups.ORACLE -> replica.beginGeneration(first, ceiling(saved));
                default -> rebuild(replica, saved != null ? saved : empty(replica, next.getValue()), next.getValue());
            }
        }
        return null;
    }

    /** What the survivor has acknowledged may have been committed without its hearing so, a split included. */
    private void catchUp(int group, int level) {
        Replica replica = replicas.encounter(group);
        replica.applyWholeLog();
        Machine machine = replica.machine();
        for (int split = level; machine != null && split < machine.level(); split++) {
            if (replicas.encounter(Lh.child(group, split)).machine() != null) {
                levels.putIfAbsent(Lh.child(group, split), split + 1);
            }
        }
    }

    /** Every entry is given as changed, since a node may have followed the lost history further than this one. */
    private Table table() {
        Table.Builder table = context.layout.since(0).toBuilder().setVersion(first);
        table.getPlacementsBuilderList().forEach(placement -> placement.setVersion(first));
        table.getMembersBuilderList().stream()
                .filter(member -> down.contains(member.getId()) && member.getState() == Member.State.UP)
                .forEach(member -> member.setState(Member.State.DOWN));
        return table.build();
    }

    private Ceiling ceiling(@Nullable MessageLite saved) {
        Ceiling old = saved instanceof Ceiling survived ? survived : Ceiling.getDefaultInstance();
        long known = Math.max(Math.max(timestamp, old.getTimestamp()), Timestamps.ofMillis(context.clock.wall()));
        return old.toBuilder()
                .setTimestamp(known + Timestamps.ofMillis(ORACLE_MARGIN_MILLIS))
                .build();
    }

    /** Whatever else claims the range here is a leftover from before a split. */
    private BucketState empty(Replica replica, int level) {
        Range range = Range.of(replica.group(), level);
        for (Replica other = replicas.claiming(range, null); other != null; other = replicas.claiming(range, null)) {
            other.discard();
        }
        return BucketState.newBuilder().setLevel(level).build();
    }

    /** The halves that the bucket has split off since are rebuilt from the same rows if they are lost too. */
    private void rebuild(Replica replica, MessageLite survived, int level) {
        Machine bucket = replicas.loader.load(replica.group(), survived.toByteString());
        Map<Integer, MessageLite> children = new TreeMap<>();
        while (bucket.level() < level) {
            children.put(Lh.child(replica.group(), bucket.level()), bucket.splitOff());
        }
        BucketState state = (BucketState) bucket.save();
        replica.beginGeneration(
                first,
                state.toBuilder()
                        .setFence(Math.max(state.getFence(), timestamp))
                        .setDoubt(timestamp)
                        .clearSplits()
                        .build());
        children.forEach((group, half) -> {
            Replica child = replicas.encounter(group);
            Integer childLevel = levels.remove(group);
            if (childLevel != null) {
                rebuild(child, half, childLevel);
            } else {
                // Claims the rows, in order to drop them.
                child.beginInstall(Lh.level(group) + 1);
                child.discard();
            }
        });
    }
}
