package io.lhstore.core.replica;

import io.lhstore.core.io.Mending.Keeping;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.chunks.SnapshotRoom;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.EventLog.Kind;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Spared;
import io.lhstore.raft.Leader;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;

/**
 * A replica that is left behind on a full disk gets no deletions either. So its leader tells it how large the bucket is
 * now, and that the others are safe without it. If it holds more, it gives up its rows for a copy of
 * theirs, and takes a snapshot once it has room.
 *
 * <p>The leader also says how much it has missed. A replica that has long had no room for that says so, and is benched.
 */
public final class FullDisks {

    /** A replica must be larger than its bucket by this share, or the new copy might not fit where the old one was. */
    private static final int MARGIN_SHARE = 2;

    private final Context context;
    private final Replicas replicas;
    private final Period period;

    /** By group: what the replicas have missed that have room for it together. */
    private final Int2LongMap fitting = new Int2LongOpenHashMap();

    private final IntSet lacking = new IntOpenHashSet();

    /** The groups that need no snapshot. */
    private final IntSet byEntries = new IntOpenHashSet();

    private long allFittedAt;
    private long fittingBytes;
    private long hadRoomAt;

    FullDisks(Context context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
        period = context.every(Setting.ELECTION_MILLIS);
    }

    void tick() {
        if (!context.disk.isFull()) {
            hadRoomAt = context.now();
            fitting.clear();
            lacking.clear();
            byEntries.clear();
            fittingBytes = 0;
        }
        if (context.peers.anyFull() && period.isDue()) {
            replicas.active().forEach(this::tellSpared);
        }
    }

    /** Whether this replica leads, and can commit nothing until one on a full disk has caught up. */
    public boolean holdsUp(Replica replica) {
        Leader leader = replica.raft().leading();
        return leader != null
                && context.peers.anyFull()
                && replica.raft().configuration().getVotersList().stream()
                        .anyMatch(voter -> context.fitness.isFull(voter) && leader.misses(voter));
    }

    private void tellSpared(Replica replica) {
        Leader leader = replica.raft().leading();
        Machine machine = replica.machine();
        if (leader == null || machine == null) {
            return;
        }
        if (hasHoles(replica)) {
            // No bench waits for an answer that will not come.
            replica.raft().configuration().getVotersList().forEach(voter -> leader.noteRoom(voter, true));
        } else {
            leader.forEachSpared(node -> context.outbox.send(
                    node,
                    PeerMessage.newBuilder()
                            .setSpared(Spared.newBuilder()
                                    .setGroup(replica.group())
                                    .setCommit(replica.raft().applied())
                                    .setLevel(machine.level())
                                    .setBytes(replica.bytes())
                                    .setMissedBytes(leader.missedBytes(node)))
                            .build()));
        }
    }

    public void receive(int from, Spared spared, SnapshotRoom room) {
        Replica replica = replicas.find(spared.getGroup());
        Leader leader = replica == null ? null : replica.raft().leading();
        if (spared.hasFits()) {
            if (leader != null) {
                leader.noteRoom(from, spared.getFits());
            }
        } else if (replica != null && context.disk.isFull()) {
            answer(from, spared, room);
            giveUpIfLarger(replica, spared);
        }
    }

    /** With a little more room it could stand in for either of the others, so it gets as long as a silent node does. */
    private void answer(int leader, Spared spared, SnapshotRoom room) {
        int group = spared.getGroup();
        // A replica that has missed a split keeps the child's range until it has caught up itself.
        Replica holder = replicas.holding(Range.of(group, spared.getLevel()).first());
        boolean hasParent = holder != null && holder.group() != group;
        int parent = holder == null ? group : holder.group();
        byEntries.remove(group);
        if (spared.getMissedBytes() == 0
                || (spared.getMissedBytes() > 0 && holder != null && (!hasParent || byEntries.contains(parent)))) {
            byEntries.add(group);
        }
        // The least that it takes, as the log is trimmed meanwhile. One that might catch up must not be benched.
        long missedBytes = byEntries.contains(group) ? spared.getMissedBytes() : Math.max(1, spared.getBytes());
        allFittedAt = lacking.isEmpty() ? context.now() : allFittedAt;
        fittingBytes -= fitting.remove(group);
        boolean fits = missedBytes == 0
                || (room.hasRoomFor(fittingBytes + missedBytes) && (!hasParent || fitting.containsKey(parent)));
        if (fits) {
            fitting.put(group, missedBytes);
            fittingBytes += missedBytes;
            lacking.remove(group);
        } else {
            lacking.add(group);
        }
        long patience = Absentees.SILENCE * context.settings.get(Setting.DOWN_MILLIS);
        if (missedBytes > 0 && (fits || context.now() - allFittedAt >= patience)) {
            context.outbox.send(
                    leader,
                    PeerMessage.newBuilder()
                            .setSpared(Spared.newBuilder().setGroup(group).setFits(fits))
                            .build());
        }
    }

    private void giveUpIfLarger(Replica replica, Spared spared) {
        Machine machine = replica.machine();
        Range range = replica.range();
        if (range == null && Groups.isBucket(replica.group())) {
            context.rows.mending().shrinkKept(Range.of(replica.group(), spared.getLevel()), spared.getBytes());
        }
        int missedSplits = machine == null ? 0 : Math.max(0, spared.getLevel() - machine.level());
        // An old copy is still worth something if the others are lost, so a disk first gets time to find room
        // otherwise.
        // Under a hold, nothing that it gave up would be freed.
        if (machine != null
                && range != null
                && context.layout.holds().stream().allMatch(NamedHold::getDeletionsOnly)
                && context.now() - hadRoomAt > context.settings.get(Setting.REPAIR_MILLIS)
                && replica.raft().lastIndex() < spared.getCommit()
                && isLarger(replica.bytes() >> missedSplits, spared.getBytes())
                && replica.keepRows(spared.getBytes() << missedSplits, () -> {}) == Keeping.SAFE) {
            context.count(Counter.REPLICAS_DISCARDED);
            replica.note(
                    Kind.MOVES, () -> "has shrunk since this full disk was left behind, which deletes its replica");
            replica.discard();
        }
    }

    /** Whether giving up so many bytes for a new copy of the bucket gains room. */
    public static boolean isLarger(long own, long bucket) {
        return own > bucket + bucket / MARGIN_SHARE;
    }

    /**
     * Whether each bucket that the table gives to this node is here in full. The control group and the oracle can be rebuilt
     * with no survivor, so an earlier disk has nothing for them.
     */
    public boolean areAllRefilled() {
        return replicas.confirmedTable.isConfirmed()
                && IntStream.range(0, context.layout.buckets())
                        .filter(replicas.mover::isHome)
                        .allMatch(this::isRefilled);
    }

    private boolean isRefilled(int group) {
        Replica replica = replicas.find(group);
        return replica != null
                && replica.machine() != null
                && replica.raft().isProven()
                && !replica.raft().isEmptied()
                && !hasHoles(replica);
    }

    /** Data that was set aside may have the last copy of those keys. */
    private boolean hasHoles(Replica replica) {
        Range range = replica.range();
        return range != null && !context.rows.holes().within(Span.of(range)).isEmpty();
    }
}
