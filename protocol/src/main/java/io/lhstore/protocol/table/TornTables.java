package io.lhstore.protocol.table;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.NullMarked;

/**
 * A table that came in {@linkplain TablePages pages} may show only one half of a split. The next delta makes it whole,
 * but a lost control group sends none.
 */
@NullMarked
public final class TornTables {
    private TornTables() {}

    /** With both halves of every split that any of them shows, so that the buckets cover each row once. */
    public static List<Placement> mend(Collection<Placement> placements) {
        NavigableMap<Integer, Placement> waiting = new TreeMap<>();
        Set<Integer> born = new HashSet<>();
        for (Placement placement : placements) {
            waiting.put(placement.getGroup(), placement);
            int bucket = placement.getGroup();
            while (bucket > 0 && born.add(bucket)) {
                bucket = Lh.parent(bucket);
            }
        }
        List<Placement> whole = new ArrayList<>();
        while (!waiting.isEmpty()) {
            Placement placement = waiting.pollFirstEntry().getValue();
            int group = placement.getGroup();
            if (Groups.isBucket(group)) {
                while (born.contains(Lh.child(group, placement.getLevel()))) {
                    placement = placement.toBuilder()
                            .setLevel(placement.getLevel() + 1)
                            .setSplit(false)
                            .build();
                }
                for (int split = placement.getLevel() - 1; split >= 0 && 1 << split > group; split--) {
                    waiting.putIfAbsent(Lh.child(group, split), child(placement, split, placement.getReplicasList()));
                }
            }
            whole.add(placement);
        }
        return whole;
    }

    /** What can be said of a bucket that no table lists yet. */
    public static Placement child(Placement parent, int split, List<Integer> voters) {
        return Placement.newBuilder()
                .setGroup(Lh.child(parent.getGroup(), split))
                .setLevel(split + 1)
                // In a table, 0 would tell the nodes to create the group empty.
                .setConfigIndex(Math.max(1, Generations.origin(parent.getConfigIndex())))
                .addAllReplicas(voters)
                .build();
    }
}
