package io.lhstore.protocol.table;

import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Excusal;
import java.util.HashSet;
import java.util.Set;

/**
 * The table's {@link Excusal}: buckets that the safe point does not wait for, and the commits that nodes remember for
 * their sake. Their unknown locks may ask for those once their versions are gone.
 */
public final class Excused {
    public static final Excused NONE = new Excused(Excusal.getDefaultInstance());

    private final Excusal excusal;
    private final Set<Range> ranges = new HashSet<>();
    private final int[] levels;

    public Excused(Excusal excusal) {
        this.excusal = excusal;
        excusal.getBucketsList().forEach(bucket -> ranges.add(Range.of(bucket.getNumber(), bucket.getLevel())));
        levels = excusal.getBucketsList().stream()
                .mapToInt(Excusal.Bucket::getLevel)
                .distinct()
                .toArray();
    }

    public Excusal excusal() {
        return excusal;
    }

    /** Whether commits are being remembered. That goes on for a round after the last bucket is back. */
    public boolean isInForce() {
        return excusal.getVersion() != 0;
    }

    /** Whether a lock of a transaction that started then may outlast the safe point. */
    public boolean concerns(long start) {
        return isInForce() && start >= excusal.getSince();
    }

    /** Whether the commit of a transaction that started then and locked a key there is kept, even if that lock is gone. */
    public boolean remembers(long position, long start) {
        return excusal.getBucketsList().stream()
                .anyMatch(bucket -> bucket.hasSince()
                        && start >= bucket.getSince()
                        && Range.of(bucket.getNumber(), bucket.getLevel()).contains(position));
    }

    public boolean contains(long position) {
        for (int level : levels) {
            if (ranges.contains(Range.of(Lh.h(level, Long.reverse(position)), level))) {
                return true;
            }
        }
        return false;
    }
}
