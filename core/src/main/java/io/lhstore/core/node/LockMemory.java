package io.lhstore.core.node;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.io.Network;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.routing.Coordination;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Locks;
import io.lhstore.core.runtime.Peers.LockRule;
import io.lhstore.core.runtime.Period;
import io.lhstore.core.settings.Setting;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * Shares the heap among unfinished transactions: their locks, and the commits that this node coordinates. Large ones can
 * fill it between two ticks, so it looks again after so many bytes, and not only after so much time.
 */
final class LockMemory {
    private static final int LOOKS_PER_LIMIT = 32;

    final LockIntake intake;

    private final Context context;
    private final Replicas replicas;
    private final Coordination coordination;
    private final Network network;
    private final Period period;
    private final long limit;
    private final long room;
    private final long patienceMillis;
    private long appendedAtLast;
    private long oldest;
    private long oldestBytes;
    private long unchangedSince;

    LockMemory(Context context, Replicas replicas, Coordination coordination, Network network) {
        this.context = context;
        this.replicas = replicas;
        this.coordination = coordination;
        this.network = network;
        intake = new LockIntake(context, replicas);
        period = context.every(Setting.HEARTBEAT_MILLIS);
        patienceMillis = context.settings.get(Setting.WAIT_MILLIS) / 2;
        limit = context.settings.get(Setting.LOCK_BYTES);
        room = Locks.room(context.settings);
    }

    void review() {
        if (!period.isDue() && context.log.appendedBytes() - appendedAtLast < limit / LOOKS_PER_LIMIT) {
            return;
        }
        appendedAtLast = context.log.appendedBytes();
        replicas.limitTails();
        long lockBytes = 0;
        for (Replica replica : replicas.active()) {
            if (replica.machine() instanceof Bucket bucket) {
                lockBytes += bucket.lockBytes() + replica.raft().unappliedBytes();
            }
        }
        context.reserve.observeLocks(lockBytes);
        long held = lockBytes + intake.reservedBytes() + context.unsentLockBytes + coordination.heldBytes();
        intake.review(lockBytes, held);
        long free = room - held;
        network.admitCommits(coordination.hasRoom() ? free : 0);
        boolean isRoomy = lockBytes <= limit / 2 && free >= 0;
        if (isRoomy && context.smallLocks.isEmpty()) {
            context.peers.noteLocks(context.self(), LockRule.OPEN);
            return;
        }
        Long2LongOpenHashMap bytesByStart = bytesByStart();
        context.smallLocks.keepOnly(bytesByStart.keySet(), context.now());
        context.peers.noteLocks(context.self(), isRoomy ? LockRule.OPEN : rule(bytesByStart, lockBytes, free < 0));
    }

    /**
     * Transactions that each held a part of the memory would wait for each other. So the fuller it is, the fewer go on,
     * oldest first, and beyond the limit only the oldest does. If that one stands still, the others start again. If it has
     * grown too large, so does it. One large transaction holds up no small ones.
     */
    private LockRule rule(Long2LongOpenHashMap bytesByStart, long lockBytes, boolean isFull) {
        long[] starts = bytesByStart.keySet().toLongArray();
        Arrays.sort(starts);
        long first = starts.length == 0 ? Long.MAX_VALUE : starts[0];
        long own = bytesByStart.get(first);
        if (first != oldest || own != oldestBytes) {
            oldest = first;
            oldestBytes = own;
            unchangedSince = context.now();
        }
        long others = lockBytes - bytesByStart.values().longStream().max().orElse(0);
        long spare = limit - lockBytes;
        if (!isFull && others <= Math.max(limit / 8, spare)) {
            return LockRule.OPEN;
        }
        boolean standsStill = context.now() - unchangedSince > patienceMillis;
        if (!isFull && spare >= 0 && standsStill) {
            // Nothing is gained by keeping room for locks that wait for something else.
            return LockRule.OPEN;
        }
        if (!isFull && spare >= 0) {
            int next = 1;
            while (next < starts.length && spare >= 0) {
                spare -= bytesByStart.get(starts[next++]);
            }
            return spare >= 0 ? LockRule.OPEN : new LockRule(starts[next - 1], 0);
        }
        long favoured = isFull || starts.length == 0 ? 0 : oldest;
        if (!standsStill) {
            return new LockRule(favoured, Long.MAX_VALUE);
        }
        return own > Locks.roomForOne(context.settings) ? new LockRule(0, oldest - 1) : new LockRule(favoured, oldest);
    }

    private Long2LongOpenHashMap bytesByStart() {
        Long2LongOpenHashMap bytes = new Long2LongOpenHashMap();
        for (Replica replica : replicas.active()) {
            if (replica.machine() instanceof Bucket bucket) {
                bucket.locks().forEach(lock -> bytes.addTo(lock.getStart(), Locks.bytesOf(lock)));
            }
        }
        return bytes;
    }
}
