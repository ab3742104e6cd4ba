package io.lhstore.core.node;

import io.lhstore.core.replica.Replica;
import io.lhstore.protocol.wire.Frame;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** The groups in which this start has been proven while its folder is being filled, and how many each peer was told of. */
@NullMarked
final class Proofs {
    private record Told(long start, long connection, int count) {}

    private final List<Integer> groups = new ArrayList<>();
    private final IntSet listed = new IntOpenHashSet();
    private final Int2ObjectMap<Told> told = new Int2ObjectOpenHashMap<>();

    void note(List<Replica> replicas) {
        for (Replica replica : replicas) {
            if (replica.raft().isProven() && listed.add(replica.group())) {
                groups.add(replica.group());
            }
        }
    }

    /** What the sender is to be told on that connection. A new one, or a new start, may have lost all that went before. */
    List<Integer> takeNewsFor(long connection, Frame frame) {
        Told last = told.get(frame.getFrom());
        int known = last != null && last.start == frame.getStart() && last.connection == connection ? last.count : 0;
        if (known == groups.size()) {
            return List.of();
        }
        told.put(frame.getFrom(), new Told(frame.getStart(), connection, groups.size()));
        return List.copyOf(groups.subList(known, groups.size()));
    }

    /** That node has not listened. */
    void repeatFor(int node) {
        told.remove(node);
    }

    void clear() {
        groups.clear();
        listed.clear();
        told.clear();
    }
}
