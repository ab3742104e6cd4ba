package io.lhstore.core.node;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Period;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Command;
import java.util.stream.Stream;

/**
 * Watches the values that the replicas hold in memory. Large ones can fill a heap between two ticks, so it looks again
 * after so many bytes, and not only after so much time.
 */
final class Holdings {
    private static final int LOOKS_PER_LIMIT = 16;

    private final Context context;
    private final Replicas replicas;
    private final Period period;
    private final long limit;
    private final long patienceMillis;
    private long appendedAtLast;
    private long oldest;
    private long oldestSince;

    Holdings(Context context, Replicas replicas) {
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
        for (Replica replica : replicas.all()) {
            if (replica.machine() instanceof Bucket bucket) {
                lockBytes += bucket.lockBytes() + replica.raft().unappliedBytes();
            }
        }
        context.peers.noteLocks(context.self(), lockBytes > limit ? cutoff() : 0);
    }

    /** Transactions that each hold a part of the memory can wait for each other. Then all but the oldest start again. */
    private long cutoff() {
        long start = oldestStart();
        if (start != oldest) {
            oldest = start;
            oldestSince = context.now();
        }
        return context.now() - oldestSince > patienceMillis ? oldest : Long.MAX_VALUE;
    }

    private long oldestStart() {
        return replicas.all().stream()
                .flatMap(replica ->
                        replica.machine() instanceof Bucket bucket ? bucket.locks().stream() : Stream.empty())
                .mapToLong(Command::getStart)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
