package io.lhstore.storage.gc;

import io.lhstore.protocol.Range;
import io.lhstore.storage.memory.SizeSample;
import io.lhstore.storage.rows.DeadRanges;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds where deletions have piled up. Rows are hashed, so that is either in one row, whose listings then step over
 * them, or evenly over the node, where they only take space.
 */
final class Tombstones {
    /** Stepping over so many takes about as long as a listing's round trip. */
    private static final int MANY_IN_A_ROW = 2048;

    private static final int ROWS = 1 << 14;
    private static final long MIN_DELETED_BYTES = 1 << 20;
    private static final int DELETED_SHARE = 4;

    private final SizeSample sample;
    private final DeadRanges dead;

    /** Each slot counts for the row that has most of its deletions, as in a majority vote. */
    private final long[] positions = new long[ROWS];

    private final int[] counts = new int[ROWS];
    /** They wait for the sweep's end, by when all their tombstones are written. */
    private final Map<Range, Long> crowdedRows = new HashMap<>();

    private long deletedBytesAtLast;

    /** If not 0, much of the node had been deleted by this stamp. */
    private long muchDeletedAt;

    Tombstones(SizeSample sample, DeadRanges dead) {
        this.sample = sample;
        this.dead = dead;
    }

    /** A deletion with this stamp has become a tombstone. */
    void count(long position, long stamp) {
        int slot = (int) position & (ROWS - 1);
        if (counts[slot] == 0) {
            positions[slot] = position;
        }
        counts[slot] += positions[slot] == position ? 1 : -1;
        if (counts[slot] == MANY_IN_A_ROW) {
            counts[slot] = 0;
            crowdedRows.merge(new Range(position, position), stamp, Math::max);
        }
    }

    /** Notices if much of the node has been deleted by this stamp, which is the last change's. */
    void review(long stamp) {
        long deleted = sample.deletedTableBytes();
        if (muchDeletedAt == 0
                && deleted - deletedBytesAtLast > sample.tableBytes() / DELETED_SHARE + MIN_DELETED_BYTES) {
            deletedBytesAtLast = deleted;
            muchDeletedAt = stamp;
        }
    }

    /** All deletions below the time are tombstones now. */
    void sweptBelow(long time) {
        crowdedRows.forEach(dead::add);
        crowdedRows.clear();
        if (muchDeletedAt != 0 && muchDeletedAt < time) {
            dead.add(Range.ALL, muchDeletedAt);
            muchDeletedAt = 0;
        }
    }
}
