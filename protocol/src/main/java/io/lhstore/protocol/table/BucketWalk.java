package io.lhstore.protocol.table;

import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Placement;
import java.util.List;

/** Cuts some ranges of positions into pieces that are each in one bucket, in order. */
public final class BucketWalk {
    private final List<Range> ranges;
    private int index;
    private long position;

    /** There is at least one range, and they are in order. */
    public BucketWalk(List<Range> ranges) {
        this.ranges = ranges;
        position = ranges.get(0).first();
    }

    public boolean isDone() {
        return index == ranges.size();
    }

    /** The first of the next piece. */
    public long position() {
        return position;
    }

    /** The next piece, given the bucket that has its first position. */
    public Range take(Range bucket) {
        long end = ranges.get(index).last();
        Range piece = new Range(position, bucket.contains(end) ? end : bucket.last());
        position = piece.last() != end || ++index == ranges.size()
                ? piece.last() + 1
                : ranges.get(index).first();
        return piece;
    }

    /** The same by a table, which may be stale. */
    public Range take(Layout table) {
        int bucket = table.owner(Long.reverse(position));
        Placement placement = table.placement(bucket);
        Range range =
                Range.of(bucket, placement == null ? Lh.bucketLevel(bucket, table.buckets()) : placement.getLevel());
        // A bucket may have split again, into a child that the table has yet to count.
        return take(range.contains(position) ? range : new Range(position, position | (range.last() - range.first())));
    }

    /** The node that the table wants to lead the next piece, or 0. */
    public int leader(Layout table) {
        List<Integer> replicas = table.replicas(table.owner(Long.reverse(position)));
        return replicas.isEmpty() ? 0 : replicas.get(0);
    }
}
