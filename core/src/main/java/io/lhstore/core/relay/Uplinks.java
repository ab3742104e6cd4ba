package io.lhstore.core.relay;

import io.lhstore.core.runtime.Basics;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Member;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;

/** The relays through which this node reaches the oracle and the control group, and which of them to use now. */
public final class Uplinks {
    /** The oracle may not be asked just now. */
    public static final int NOBODY = -1;

    /** So many questions a second reach the oracle if every node of the cluster goes past its relays. */
    private static final int DIRECT_PER_SECOND = 2000;

    private final Basics context;
    private final IntPredicate isUsable;
    private final Int2LongMap failedUntil = new Int2LongOpenHashMap();
    private List<Integer> relays = List.of();
    private List<Object> drawnFrom = List.of();
    private long version;
    private long nextDirectAt;

    public Uplinks(Basics context, IntPredicate isUsable) {
        this.context = context;
        this.isUsable = isUsable;
    }

    /** The best relay that seems to be in reach, or 0. */
    public int best() {
        return first(_ -> true);
    }

    /** The same among those of other processes. */
    public int bestRemote() {
        return first(node -> !context.siblings.contains(node));
    }

    /** A relay, 0 for the oracle itself, or {@link #NOBODY}. While the oracle is away all relays fail, and are still needed. */
    public int forOracle() {
        int relay = first(node -> context.now() >= failedUntil.get(node));
        // Only the few at the head of the list have so little choice, and the others count on them.
        if (relay != 0 || relays.size() < RelayTree.CHOICES) {
            return relay;
        }
        if (context.now() >= nextDirectAt) {
            nextDirectAt = context.now() + 1000L * context.layout.members().size() / DIRECT_PER_SECOND;
            return 0;
        }
        return best() != 0 ? best() : NOBODY;
    }

    /** Whether a question that went to that node was answered by the oracle. */
    public void note(int node, boolean answered) {
        if (relays.contains(node)) {
            failedUntil.put(node, answered ? 0 : context.now() + context.settings.get(Setting.DOWN_MILLIS));
        }
    }

    private int first(IntPredicate test) {
        if (version != context.layout.version()) {
            review();
        }
        for (int node : relays) {
            if (test.test(node) && isUsable.test(node)) {
                return node;
            }
        }
        return 0;
    }

    private void review() {
        version = context.layout.version();
        Member self = context.layout.member(context.self());
        List<Object> inputs = List.of(
                context.layout.membersVersion(),
                List.copyOf(context.layout.replicas(Groups.ORACLE)),
                List.copyOf(context.layout.replicas(Groups.CONTROL)));
        if (self != null && !inputs.equals(drawnFrom)) {
            drawnFrom = inputs;
            relays = RelayTree.uplinks(self, context.layout, context.settings.getInt(Setting.NODES_PER_RELAY));
            failedUntil.keySet().retainAll(relays);
        }
    }
}
