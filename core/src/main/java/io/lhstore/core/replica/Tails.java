package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.raft.Leader;
import io.lhstore.raft.Tail;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Bounds the {@link Tail}s of a node's replicas together. What does not fit in memory is spilled to disk, and what does
 * not fit there is given up, so that the replicas that needed it get snapshots.
 */
final class Tails {
    /** Until one part in this many of the disk allowance is used, a tail is kept even if a snapshot would be smaller. */
    private static final int FREELY_USED_PARTS = 16;

    /** Without its tail a snapshot is out of date on arrival, so this much is kept whatever the limits. */
    private static final long KEPT_FOR_SNAPSHOT_BYTES = 64 << 10;

    /** Entries hold values that may be deleted by now. One outlives at most three expiries. */
    private static final int EXPIRIES_PER_ERASURE = 4;

    /** Expiries go by ticks, which a pause leaves out. Three of this length still meet the deadline. */
    private static final int LATE_EXPIRIES_PER_ERASURE = 3;

    private final Context context;
    private final SnapshotSender sender;
    private final Collection<Replica> replicas;
    private final Collection<Replica> all;
    private final long memoryLimit;
    private final long diskLimit;
    private final Period expiry;
    private final long lateMillis;

    /** A Unix time, or 0 before the first tick. */
    private long expiredMillis;

    /** @param replicas those that are not resting. The others have at most a few entries, for a benched replica */
    Tails(Context context, Collection<Replica> replicas, Collection<Replica> all, SnapshotSender sender) {
        this.all = all;
        this.sender = sender;
        this.context = context;
        this.replicas = replicas;
        memoryLimit = context.settings.get(Setting.TAIL_BYTES);
        diskLimit = context.settings.get(Setting.TAIL_DISK_BYTES);
        expiry = new Period(context.clock, context.settings.get(Setting.ERASE_MILLIS) / EXPIRIES_PER_ERASURE);
        lateMillis = context.settings.get(Setting.ERASE_MILLIS) / LATE_EXPIRIES_PER_ERASURE;
    }

    void limit() {
        expire();
        // In a replay nobody has said yet which entries are needed, and the newest are the likeliest.
        while (context.log.isReplaying() && total(Tail::memoryBytes) > memoryLimit) {
            replicas.forEach(replica -> replica.raft().tail().halve());
        }
        if (total(Tail::memoryBytes) > memoryLimit) {
            replicas.forEach(replica -> replica.raft().trimTail());
            shrinkLongest(Tail::memoryBytes, memoryLimit, this::spill);
        }
        if (total(Tail::diskBytes) > diskLimit / FREELY_USED_PARTS) {
            replicas.forEach(Tails::preferSmallerSnapshot);
            shrinkLongest(
                    Tail::diskBytes, diskLimit, replica -> replica.raft().tail().dropSpilled());
        }
    }

    private void expire() {
        long wall = context.clock.wall();
        boolean isLate = expiredMillis != 0 && wall - expiredMillis > lateMillis;
        if (isLate) {
            all.forEach(replica -> replica.raft().tail().markOverdue());
        }
        boolean isDue = expiry.isDue();
        if (isDue) {
            all.stream()
                    .filter(replica -> !sender.needsTail(replica))
                    .forEach(replica -> replica.raft().tail().expire());
        }
        if (isLate || isDue || expiredMillis == 0) {
            expiredMillis = wall;
        }
    }

    private void spill(Replica replica) {
        Tail tail = replica.raft().tail();
        tail.spill(entries -> context.spill.store(entries, tail::dropSpilled, replica::advance));
    }

    private static void preferSmallerSnapshot(Replica replica) {
        Leader leader = replica.raft().leading();
        if (leader != null && replica.raft().tail().diskBytes() > replica.bytes()) {
            leader.keepNothingForSilent();
        }
    }

    /** Repeats the step, which frees something if there is anything, on the longest tails until all of them fit. */
    private void shrinkLongest(ToLongFunction<Tail> size, long limit, Consumer<Replica> step) {
        long excess = total(size) - limit;
        if (excess <= 0) {
            return;
        }
        List<Replica> longestFirst = new ArrayList<>(replicas);
        longestFirst.removeIf(replica ->
                sender.needsTail(replica) && size.applyAsLong(replica.raft().tail()) <= KEPT_FOR_SNAPSHOT_BYTES);
        longestFirst.sort(Comparator.comparingLong(
                replica -> -size.applyAsLong(replica.raft().tail())));
        for (Replica replica : longestFirst) {
            Tail tail = replica.raft().tail();
            while (excess > 0 && size.applyAsLong(tail) > 0) {
                excess -= size.applyAsLong(tail);
                step.accept(replica);
                excess += size.applyAsLong(tail);
            }
        }
    }

    private long total(ToLongFunction<Tail> size) {
        long total = 0;
        for (Replica replica : replicas) {
            total += size.applyAsLong(replica.raft().tail());
        }
        return total;
    }
}
