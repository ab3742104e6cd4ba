package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.control.members.Roster;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The placements as they will be once the change being drafted, or in flight, has applied. Every edit goes through
 * here, which keeps each host's load current without a scan.
 */
public final class Plan {
    /** A bucket counts for at most this part of all others, unless it has as large a part of the hashes. */
    private static final double MOST_COUNTED = 1.0 / 5;

    /** Times what its part of the hashes would hold. */
    private static final double MOST_DENSITY = 3;

    private final Layout layout;
    private final Roster roster;
    private final Map<Integer, Placement> draft = new TreeMap<>();
    private final Map<Integer, Move> moves = new TreeMap<>();
    /** The buckets that may hold a large part of all data, each with the bytes that are left out of its hosts' loads. */
    private final Map<Integer, Long> uncounted = new TreeMap<>();

    private final LongArrayList bytes = new LongArrayList();
    /** By bucket: how many hosts it has, or is moving to. 0 if it does not exist. */
    private final IntArrayList hostCounts = new IntArrayList();

    private final BitSet miscounted = new BitSet();
    private final BitSet measured = new BitSet();
    /** The buckets that were last reported by another node than their preferred leader. */
    private final BitSet astray = new BitSet();

    private int measuredCount;
    private long totalBytes;
    private int indexed;
    private int bucketCount;
    private int image;
    private int replicas;
    private int extent;
    private long version;
    private long now;

    public Plan(Layout layout, Roster roster) {
        this.layout = layout;
        this.roster = roster;
        this.image = layout.buckets();
        this.replicas = layout.replicaCount();
    }

    /** Starts the next change. The last one has applied. */
    public void begin(long now) {
        this.now = now;
        version = layout.version() + 1;
        draft.clear();
    }

    public Collection<Placement> changes() {
        return draft.values();
    }

    /** Takes in some more of the table that this controller inherited. Returns whether all of it is in. */
    public boolean index(int budget) {
        for (int end = indexed + budget; indexed < end && indexed < layout.bucketLimit(); indexed++) {
            Placement placement = layout.placement(indexed);
            if (placement != null) {
                account(null, placement);
            }
        }
        if (indexed >= layout.bucketLimit()) {
            indexed = Integer.MAX_VALUE;
        }
        return ready();
    }

    public boolean ready() {
        return indexed == Integer.MAX_VALUE;
    }

    Parameters parameters() {
        return layout.parameters();
    }

    /** How many each bucket should have. */
    int replicas() {
        return replicas;
    }

    /** Returns why the buckets can't have so many replicas, or null once that is the aim. */
    public @Nullable String resize(int wanted) {
        int nodes = liveStorageNodes();
        if (wanted > replicas && wanted > nodes) {
            return "%d replicas need as many live storage nodes, but there are %d; add nodes first"
                    .formatted(wanted, nodes);
        } else if (wanted > replicas && roster.isShortOfRoom()) {
            return "many disks are nearly full, and more replicas need more room; add nodes first";
        } else if (wanted > replicas && (long) wanted * extent > roster.mostReplicas()) {
            return "the nodes' memory can't hold " + wanted + " replicas of every bucket; add memory or nodes first";
        }
        replicas = wanted;
        for (int bucket = 0; bucket < hostCounts.size(); bucket++) {
            miscounted.set(bucket, hostCounts.getInt(bucket) != 0 && hostCounts.getInt(bucket) != wanted);
        }
        return null;
    }

    /** With three replicas or more, a control group of fewer waits for an operator after each restart. So it grows first. */
    public boolean isEarlyFor(int wanted) {
        return replicas < 3
                && wanted >= 3
                && wanted <= liveStorageNodes()
                && get(Groups.CONTROL).getReplicasCount() < 3;
    }

    private int liveStorageNodes() {
        return NodeLoad.onePerProcess(roster.all().stream().filter(host -> host.live && host.keepsBuckets()))
                .size();
    }

    public long now() {
        return now;
    }

    public int image() {
        return image;
    }

    /** Above the number of every bucket that exists or is being created. */
    public int extent() {
        return extent;
    }

    /** Those beyond the image too. */
    public int bucketCount() {
        return bucketCount;
    }

    public @Nullable Placement find(int group) {
        Placement drafted = draft.get(group);
        return drafted != null ? drafted : layout.placement(group);
    }

    public Placement get(int group) {
        return Objects.requireNonNull(find(group));
    }

    /** Where the group is going, or else where it is. The preferred leader is first. */
    public List<NodeLoad> hosts(Placement placement) {
        return roster.get(placement.getTargetCount() > 0 ? placement.getTargetList() : placement.getReplicasList());
    }

    /**
     * The view barrier: whether the group's home may change again. An entry's version is no older than the last
     * change of its home, and it is in the table, so a new controller needs to remember nothing.
     */
    boolean settled(Placement placement) {
        return placement.getTargetCount() == 0
                && !placement.getSplit()
                && placement.getConfigIndex() > 0
                && placement.getVersion() <= roster.barrier.version();
    }

    public void hearLeader(Placement placement, int node) {
        astray.set(placement.getGroup(), hosts(placement).getFirst().id != node);
    }

    /** Whether the bucket is on its way back to its preferred leader. Requests have no forward to spare until then. */
    boolean awaitsHandBack(Placement placement) {
        return astray.get(placement.getGroup())
                && hosts(placement).getFirst().health().isFit();
    }

    /** The first bucket from this one on that has too few or too many replicas and no move to mend that, or -1. */
    int nextMiscounted(int bucket) {
        return miscounted.nextSetBit(bucket);
    }

    public Map<Integer, Move> moves() {
        return moves;
    }

    void move(Placement placement, List<NodeLoad> target) {
        put(placement.toBuilder().clearTarget().addAllTarget(NodeLoad.ids(target)));
    }

    public void put(Placement.Builder edit) {
        Placement placement = edit.setVersion(version).build();
        int group = placement.getGroup();
        if (Groups.isBucket(group)) {
            account(find(group), placement);
        }
        draft.put(group, placement);
        while (find(image) != null) {
            image++;
        }
    }

    long bytes(int bucket) {
        return bucket < bytes.size() ? bytes.getLong(bucket) : 0;
    }

    long countedBytes(int bucket) {
        return bytes(bucket) - uncounted.getOrDefault(bucket, 0L);
    }

    /**
     * No move or split divides one huge row. Counted in full, it would drive all other buckets, and so all requests, off its hosts.
     *
     * @param emptyWeight of all buckets together
     */
    void discountHugeBuckets(double emptyWeight) {
        uncounted.entrySet().removeIf(entry -> entry.getValue() == 0 && !mayBeHuge(entry.getKey()));
        double others = totalBytes
                + emptyWeight
                - uncounted.keySet().stream().mapToLong(this::bytes).sum();
        uncounted.replaceAll((bucket, before) -> {
            Placement placement = get(bucket);
            long most = (long) (others * Math.max(MOST_COUNTED, MOST_DENSITY * share(placement)));
            long now = mayBeHuge(bucket) ? Math.max(0, bytes(bucket) - most) : 0;
            hosts(placement).forEach(host -> host.bytes += before - now);
            return now;
        });
    }

    private boolean mayBeHuge(int bucket) {
        return bytes(bucket) > totalBytes * MOST_COUNTED / (1 + MOST_COUNTED)
                && bytes(bucket) > 2 * totalBytes * share(get(bucket));
    }

    public long totalBytes() {
        return totalBytes;
    }

    public boolean allMeasured() {
        return measuredCount == bucketCount;
    }

    public void measure(Placement placement, long size) {
        int bucket = placement.getGroup();
        if (!measured.get(bucket)) {
            measured.set(bucket);
            measuredCount++;
        }
        long growth = size - bytes(bucket);
        while (bytes.size() <= bucket) {
            bytes.add(0);
        }
        bytes.set(bucket, size);
        totalBytes += growth;
        if (growth != 0 && bucket < indexed) {
            hosts(placement).forEach(host -> host.bytes += growth);
        }
        if (mayBeHuge(bucket)) {
            uncounted.putIfAbsent(bucket, 0L);
        }
    }

    static double share(Placement placement) {
        return Math.scalb(1.0, -placement.getLevel());
    }

    private void account(@Nullable Placement old, Placement placement) {
        int bucket = placement.getGroup();
        List<NodeLoad> before = old == null ? List.of() : hosts(old);
        List<NodeLoad> after = hosts(placement);
        if (old == null) {
            bucketCount++;
        } else {
            weigh(old, before, -1);
        }
        weigh(placement, after, 1);
        while (hostCounts.size() <= bucket) {
            hostCounts.add(0);
        }
        hostCounts.set(bucket, after.size());
        miscounted.set(bucket, after.size() != replicas);
        extent = Math.max(extent, 1 + (placement.getSplit() ? Lh.child(bucket, placement.getLevel()) : bucket));
        for (NodeLoad host : before) {
            if (!after.contains(host)) {
                host.buckets.rem(bucket);
            }
        }
        for (NodeLoad host : after) {
            if (!before.contains(host)) {
                host.buckets.add(bucket);
            }
        }
        Move ended = moves.remove(bucket);
        if (ended != null) {
            occupy(ended, -1);
        }
        if (placement.getTargetCount() > 0) {
            List<NodeLoad> holders = roster.get(placement.getReplicasList());
            List<NodeLoad> newcomers =
                    after.stream().filter(host -> !holders.contains(host)).toList();
            Move move = new Move(now, sender(holders), newcomers);
            moves.put(bucket, move);
            occupy(move, 1);
        }
    }

    /** Also those that have yet to move away. */
    boolean hasBucketsOn(NodeLoad host) {
        return !host.buckets.isEmpty()
                || moves.keySet().stream().anyMatch(bucket -> Layout.names(get(bucket), host.id));
    }

    static NodeLoad sender(List<NodeLoad> holders) {
        return Collections.min(holders, NodeLoad.FITTEST_FIRST);
    }

    private void weigh(Placement placement, List<NodeLoad> hosts, int sign) {
        double share = sign * share(placement);
        for (NodeLoad host : hosts) {
            host.share += share;
            host.bytes += sign * countedBytes(placement.getGroup());
        }
        hosts.getFirst().leaders += sign;
        hosts.getFirst().leaderShare += share;
    }

    private static void occupy(Move move, int sign) {
        move.sender().movesOut += move.newcomers().isEmpty() ? 0 : sign;
        move.sender().handingOver += move.newcomers().isEmpty() ? sign : 0;
        move.newcomers().forEach(host -> host.movesIn += sign);
    }
}
