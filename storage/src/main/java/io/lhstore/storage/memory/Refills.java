package io.lhstore.storage.memory;

import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * The ranges that have got their versions in order since they were empty, as from a snapshot. Such versions are too old
 * for {@link CommitBounds} to spare them a lookup.
 */
@NullMarked
public final class Refills {
    private static final int MOST = 32;
    /** A range that gets none of so many versions has lost its snapshot. */
    private static final int PATIENCE = 1 << 20;

    private static final class Refill {
        final Range range;
        byte[] key = {};
        long commit;
        long writtenAt;

        Refill(Range range, long writtenAt) {
            this.range = range;
            this.writtenAt = writtenAt;
        }
    }

    private final List<Refill> refills = new ArrayList<>();
    private long versions;

    public void begin(Range range) {
        refills.removeIf(refill -> refill.range.overlaps(range));
        refills.add(new Refill(range, versions));
        if (refills.size() > MOST) {
            refills.removeFirst();
        }
    }

    /** To be called for every version. If true, its key has no other from that commit on. */
    public boolean isNext(FlatKey key, long commit) {
        versions++;
        for (int i = refills.size() - 1; i >= 0; i--) {
            Refill refill = refills.get(i);
            if (refill.range.contains(key.position)) {
                int order = Arrays.compareUnsigned(key.bytes, refill.key);
                if (order < 0 || (order == 0 && commit <= refill.commit)) {
                    refills.remove(i);
                    return false;
                }
                refill.key = key.bytes;
                refill.commit = commit;
                refill.writtenAt = versions;
                return true;
            } else if (versions - refill.writtenAt > PATIENCE) {
                refills.remove(i);
            }
        }
        return false;
    }
}
