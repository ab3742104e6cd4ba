package io.lhstore.storage.gc;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.memory.SizeSample;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.rows.DeadRanges;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds where deletions have piled up. Rows are hashed, so that is either in one row, whose listings then step over
 * them, or evenly over the node, where they only take space. On a disk that is short of room, any is worth a compaction.
 */
final class Tombstones {
    /** Stepping over so many takes about as long as a listing's round trip. */
    private static final int MANY_IN_A_ROW = 2048;

    private static final int ROWS = 1 << 14;
    private static final long MIN_DELETED_BYTES = 1 << 20;
    private static final int DELETED_SHARE = 4;

    /** Tombstones may take this share of the free space before they are compacted. */
    private static final int FREE_PER_UNCOMPACTED = 4;

    /** A tombstone and the removal of its note each have the key, and about so much more. */
    private static final int ENTRY_BYTES = 32;

    private final SizeSample sample;
    private final DeadRanges dead;
    private final Disk disk;

    /** Each slot counts for the row that has most of its deletions, as in a majority vote. */
    private final long[] positions = new long[ROWS];

    private final int[] counts = new int[ROWS];
    /** They wait for the sweep's end, by when all their tombstones are written. */
    private final Map<Range, Long> crowdedRows = new HashMap<>();

    /** If not 0, so many bytes had been deleted by the stamp, and all tables are to be compacted for them. */
    private long muchDeletedBytes;

    /** 0 once that compaction has been asked for. */
    private long muchDeletedAt;

    // The tombstones that this sweep has written since it last waited.
    private @Nullable Range written;
    private long writtenBytes;
    private long writtenStamp;

    private @Nullable Range awaited;

    Tombstones(SizeSample sample, DeadRanges dead, Disk disk) {
        this.disk = disk;
        this.sample = sample;
        this.dead = dead;
    }

    /** The bytes of tombstones for which there is room now. Once they are written, it is 0 until they are compacted. */
    long roomBytes() {
        long room = Math.max(MIN_DELETED_BYTES, disk.freeBytes() / FREE_PER_UNCOMPACTED);
        if (writtenBytes >= room) {
            awaited = written;
            compactWritten();
        }
        awaited = awaited != null && dead.has(awaited) ? awaited : null;
        return awaited == null ? room - writtenBytes : 0;
    }

    private void compactWritten() {
        if (written != null) {
            dead.add(written, writtenStamp);
        }
        forgetWritten();
    }

    private void forgetWritten() {
        written = null;
        writtenBytes = 0;
        writtenStamp = 0;
    }

    /** A deletion with this stamp has become a tombstone, in a sweep's order of keys. Returns the bytes that this takes. */
    long count(ByteString key, long stamp) {
        long position = Keys.position(key);
        int slot = (int) position & (ROWS - 1);
        if (counts[slot] == 0) {
            positions[slot] = position;
        }
        counts[slot] += positions[slot] == position ? 1 : -1;
        if (counts[slot] == MANY_IN_A_ROW) {
            counts[slot] = 0;
            crowdedRows.merge(new Range(position, position), stamp, Math::max);
        }
        long bytes = 2L * (key.size() + ENTRY_BYTES);
        written = new Range(written == null ? position : written.first(), position);
        writtenBytes += bytes;
        writtenStamp = Math.max(writtenStamp, stamp);
        return bytes;
    }

    /** Notices if much of the node has been deleted by this stamp, which is the last change's. */
    void review(long stamp) {
        if (muchDeletedAt == 0 && !dead.has(Range.ALL)) {
            sample.forgetDeletedTableBytes(muchDeletedBytes);
            muchDeletedBytes = 0;
        }
        long deleted = sample.deletedTableBytes();
        long tolerated = disk.isShortOfRoom() ? 0 : sample.tableBytes() / DELETED_SHARE + MIN_DELETED_BYTES;
        if (muchDeletedBytes == 0 && deleted > tolerated) {
            muchDeletedBytes = deleted;
            muchDeletedAt = stamp;
        }
    }

    /** All deletions below the time are tombstones now. What they deleted below the floor can go, even if they must stay. */
    void sweptBelow(long time, long floor) {
        crowdedRows.forEach(dead::add);
        crowdedRows.clear();
        boolean isShort = disk.isShortOfRoom();
        if (isShort) {
            compactWritten();
        }
        forgetWritten();
        if (muchDeletedAt != 0 && muchDeletedAt < (isShort ? floor + 1 : time)) {
            dead.add(Range.ALL, muchDeletedAt);
            muchDeletedAt = 0;
        }
    }
}
