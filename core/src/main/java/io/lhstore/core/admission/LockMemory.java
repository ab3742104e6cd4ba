package io.lhstore.core.admission;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Locks;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * Shares the heap among unfinished transactions: their locks, and the commits that this node coordinates. Large ones can
 * fill it between two ticks, so it looks again after so many bytes, and not only after so much time.
 */
final class LockMemory {
    private static final int LOOKS_PER_LIMIT = 32;

    /** Locks also hold the primary's key, and a stand-in for the primary is one more. */
    private static final long ONE_TRANSACTION_BYTES =
            Limits.TRANSACTION_BYTES * 9 / 8 + (Limits.TRANSACTION_KEYS + 1L) * Locks.OVERHEAD_BYTES;

    private final Context context;
    private final Replicas replicas;
    private final LockIntake intake;
    private final Reserve reserve;
    private final SmallLocks small;

    /** Of the nodes that are short of this memory, this one included, as they last said. */
    private final Int2ObjectMap<LockRule> rules = new Int2ObjectOpenHashMap<>();

    private final Period period;
    private final long limit;
    private final long room;
    private final long patienceMillis;
    private long appendedAtLast;
    private long oldest;
    private long oldestBytes;
    private long unchangedSince;

    LockMemory(Context context, Replicas replicas, LockIntake intake, Reserve reserve) {
        this.context = context;
        this.replicas = replicas;
        this.intake = intake;
        this.reserve = reserve;
        small = new SmallLocks(context.settings);
        period = context.every(Setting.HEARTBEAT_MILLIS);
        patienceMillis = context.settings.get(Setting.WAIT_MILLIS) / 2;
        limit = context.settings.get(Setting.LOCK_BYTES);
        room = room(context.settings);
    }

    /** What a node lets its oldest transaction have. */
    private static long roomForOne(Settings settings) {
        return Math.max(settings.get(Setting.LOCK_BYTES), ONE_TRANSACTION_BYTES);
    }

    /** The same, with a little for all else. */
    static long room(Settings settings) {
        return roomForOne(settings) + settings.get(Setting.LOCK_BYTES) / 8;
    }

    boolean isShortAnywhere() {
        return !rules.isEmpty();
    }

    LockRule ruleOf(int node) {
        return rules.getOrDefault(node, LockRule.OPEN);
    }

    void note(int node, LockRule rule) {
        if (rule.equals(LockRule.OPEN)) {
            rules.remove(node);
        } else {
            rules.put(node, rule);
        }
    }

    /** Whether the prewrite may go out of turn. If so, it has been counted. */
    boolean takeSmall(Request prewrite) {
        return small.take(prewrite.getTimestamp(), Locks.bytesOf(prewrite), context.now());
    }

    boolean isDue() {
        return period.isDue() || context.log.appendedBytes() - appendedAtLast >= limit / LOOKS_PER_LIMIT;
    }

    /** Returns the bytes that are free, which may be negative. */
    long review(long coordinatedBytes) {
        appendedAtLast = context.log.appendedBytes();
        replicas.limitTails();
        long lockBytes = 0;
        for (Replica replica : replicas.active()) {
            if (replica.machine() instanceof Bucket bucket) {
                lockBytes += bucket.lockBytes() + replica.raft().unappliedBytes();
            }
        }
        reserve.observeLocks(lockBytes);
        long held = lockBytes + intake.reservedBytes() + context.unsentLockBytes + coordinatedBytes;
        intake.review(lockBytes, held);
        long free = room - held;
        boolean isRoomy = lockBytes <= limit / 2 && free >= 0;
        if (isRoomy && small.isEmpty()) {
            note(context.self(), LockRule.OPEN);
            return free;
        }
        Long2LongOpenHashMap bytesByStart = bytesByStart();
        small.keepOnly(bytesByStart.keySet(), context.now());
        note(context.self(), isRoomy ? LockRule.OPEN : rule(bytesByStart, lockBytes, free < 0));
        return free;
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
        return own > roomForOne(context.settings) ? new LockRule(0, oldest - 1) : new LockRule(favoured, oldest);
    }

    private Long2LongOpenHashMap bytesByStart() {
        Long2LongOpenHashMap bytes = new Long2LongOpenHashMap();
        for (Replica replica : replicas.active()) {
            if (replica.machine() instanceof Bucket bucket) {
                bucket.addLockBytesTo(bytes);
            }
        }
        return bytes;
    }
}
