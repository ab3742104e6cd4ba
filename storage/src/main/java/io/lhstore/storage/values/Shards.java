package io.lhstore.storage.values;

import io.lhstore.protocol.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Divides the positions into ranges with about the same amount of large values, by halving as a split does. So a shard
 * is a part of one bucket or a few whole ones. Each has value files of its own, and is cleaned on its own.
 *
 * @param ranges in order, and covering all positions
 * @param bytes the most live values that a shard should hold, and the size of its files
 */
public record Shards(List<Range> ranges, long bytes) {
    private static final long MIN_BYTES = 16 << 20;
    private static final long MAX_BYTES = 256 << 20;

    /** Each shard that was written to costs a drain one sync, so their number grows only once they are large. */
    private static final int FEW = 128;

    /** Sizes are known for the high half of a position. */
    private static final long NARROWEST = -1L >>> Integer.SIZE;

    public static Shards of(ToLongFunction<Range> liveBytes) {
        long bytes = Math.clamp(Long.highestOneBit(liveBytes.applyAsLong(Range.ALL) / FEW), MIN_BYTES, MAX_BYTES);
        List<Range> ranges = new ArrayList<>();
        divide(Range.ALL, bytes, liveBytes, ranges);
        return new Shards(List.copyOf(ranges), bytes);
    }

    private static void divide(Range range, long bytes, ToLongFunction<Range> liveBytes, List<Range> into) {
        long width = range.last() - range.first();
        if (width == NARROWEST || liveBytes.applyAsLong(range) <= bytes) {
            into.add(range);
        } else {
            long middle = range.first() + (width >>> 1);
            divide(new Range(range.first(), middle), bytes, liveBytes, into);
            divide(new Range(middle + 1, range.last()), bytes, liveBytes, into);
        }
    }

    /** The range that was halved to get this one, which must not be {@link Range#ALL}. */
    public static Range parentOf(Range range) {
        long width = (range.last() - range.first()) << 1 | 1;
        return new Range(range.first() & ~width, range.first() | width);
    }

    int indexOf(long position) {
        int low = 0;
        for (int high = ranges.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Long.compareUnsigned(ranges.get(middle).last(), position) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
