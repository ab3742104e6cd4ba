package io.lhstore.core.node;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Period;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Command;
import java.util.stream.Stream;

/**
 * Watches the values that the replicas hold in memory. Large ones can fill a heap between two ticks, so it looks again
 * after so many bytes, and not only after so much time.
 */
final class LockMemory {
    private static final int LOOKS_PER_LIMIT = 16;

    /** Locks also hold the primary's key. */
    private static final long ONE_TRANSACTION_BYTES = Limits.TRANSACTION_BYTES * 9 / 8;

    private final Context context;
    private final Replicas replicas;
    private final Period period;
    private final long limit;
    private final long patienceMillis;
    private long appendedAtLast;
    private long oldest;
    private long oldestSince;

    LockMemory(Context context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
        period = context.every(Setting.HEARTBEAT_MILLIS);
        patienceMillis = context.settings.get(Setting.WAIT_MILLIS) / 2;
        limit = context.settings.get(Setting.LOCK_BYTES);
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
        context.peers.noteLocks(context.self(), lockBytes > limit ? cutoff(lockBytes) : 0);
    }

    /**
     * Transactions that each hold a part of the memory can wait for each other. Then all but the oldest start again. If
     * it fills the memory by itself, waiting can't help: it goes on, or starts again too if it has grown too large.
     */
    private long cutoff(long lockBytes) {
        long start = locks().mapToLong(Command::getStart).min().orElse(Long.MAX_VALUE);
        if (start != oldest) {
            oldest = start;
            oldestSince = context.now();
        }
        long own = locks().filter(lock -> lock.getStart() == start)
                .mapToLong(Bucket::bytesOf)
                .sum();
        if (lockBytes <= ONE_TRANSACTION_BYTES && lockBytes - own <= limit / 8) {
            return 0;
        }
        if (context.now() - oldestSince <= patienceMillis) {
            return Long.MAX_VALUE;
        }
        return own > Math.max(limit, ONE_TRANSACTION_BYTES) ? oldest - 1 : oldest;
    }

    private Stream<Command> locks() {
        return replicas.active().stream()
                .flatMap(replica ->
                        replica.machine() instanceof Bucket bucket ? bucket.locks().stream() : Stream.empty());
    }
}
