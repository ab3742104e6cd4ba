package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.wire.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Orders splits, in the fixed order, several of one level at once. */
public final class Splitter {
    /** Every node and client holds the table, at 29 bytes a bucket. Larger buckets are the better way on from here. */
    public static final int MOST_BUCKETS = 1 << 24;

    private final Plan plan;
    private final Settings settings;
    private int wanted;
    private List<NodeLoad> full = List.of();

    public Splitter(Plan plan, Settings settings) {
        this.plan = plan;
        this.settings = settings;
    }

    /** Enough buckets for even load on this many nodes. In a file of a power of two, all buckets are equally busy. */
    public static int enoughToSpread(int nodes, Settings settings) {
        int least = nodes * settings.getInt(Setting.LEADERS_PER_NODE);
        return least <= 1 ? 1 : Math.min(Integer.highestOneBit(least - 1) << 1, MOST_BUCKETS);
    }

    public void order(int nodes) {
        double fullBytes = plan.parameters().getBucketBytes() * (settings.get(Setting.LOAD_FACTOR_PERCENT) / 100.0);
        double byLoad = Math.ceil(plan.totalBytes() / fullBytes);
        long early =
                Math.min(enoughToSpread(nodes, settings), plan.totalBytes() / settings.get(Setting.EARLY_SPLIT_BYTES));
        // If the data has shrunk since a split was ordered, those before it must still be made.
        wanted = Math.clamp(Math.max((long) byLoad, early), plan.extent(), MOST_BUCKETS);

        int level = Lh.level(plan.image());
        int atOnce = Math.max(settings.getInt(Setting.SPLITS_AT_ONCE), nodes);
        int end = Math.min(Math.min(wanted, 2 << level), plan.image() + atOnce);
        full = List.of();
        // By node, the children that it has yet to get from the splits before this one.
        Map<Integer, Integer> unborn = new HashMap<>();
        for (int child = plan.image(); child < end; child++) {
            Placement parent = plan.get(Lh.parent(child));
            if (child >= plan.extent()) {
                full = plan.hosts(parent).stream()
                        .filter(host -> host.buckets.size() + unborn.getOrDefault(host.id, 0) >= host.mostReplicas())
                        .toList();
            }
            if (!full.isEmpty()) {
                // The balancers may then move the parent to a node that has room.
                wanted = child;
                return;
            }
            if (plan.find(child) == null) {
                parent.getReplicasList().forEach(id -> unborn.merge(id, 1, Integer::sum));
            }
            if (parent.getLevel() == level && plan.settled(parent)) {
                plan.put(parent.toBuilder().setSplit(true));
            }
        }
    }

    /** The nodes whose memory keeps the file from growing as its data asks. */
    public List<NodeLoad> full() {
        return full;
    }

    /** The size that the file should have. */
    public int wanted() {
        return wanted;
    }

    /** Whether the balancers may touch the bucket. One that is due to split must not hold up those behind it. */
    boolean leavesAlone(Placement placement) {
        return plan.settled(placement)
                && !plan.awaitsHandBack(placement)
                && Lh.child(placement.getGroup(), placement.getLevel()) >= wanted;
    }
}
