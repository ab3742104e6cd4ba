package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Shows whether a range has all locks of a transaction whose {@linkplain Footprints footprint} is too coarse to count them.
 * Each lock has a <em>link</em>, and no version needs it. From its lowest bit on, that has the lock's rank by position, from
 * 1, the first bits of the positions before and after it, and a bit that is set in the last.
 */
public final class LockChains {
    private static final int BITS = 20;
    private static final long MASK = (1L << BITS) - 1;
    private static final int SHIFT = Long.SIZE - BITS;
    private static final long LAST = 1L << (3 * BITS);
    private static final long[] NONE = {};

    private LockChains() {}

    /** The link of each key, or none at all if the footprint of those keys counts them. */
    public static long[] of(List<ByteString> keys, ByteString footprint) {
        if (Footprints.keysIn(footprint, Range.ALL) != Integer.MAX_VALUE) {
            return NONE;
        }
        long[] order = new long[keys.size()];
        int count = 0;
        for (int index = 0; index < keys.size(); index++) {
            if (Footprints.counts(keys.get(index))) {
                order[count++] = ((Keys.position(keys.get(index)) >>> SHIFT) << BITS) | index;
            }
        }
        Arrays.sort(order, 0, count);
        long[] links = new long[keys.size()];
        for (int i = 0; i < count; i++) {
            long before = i == 0 ? 0 : order[i - 1] >>> BITS;
            long after = i == count - 1 ? LAST : (order[i + 1] >>> BITS) << (2 * BITS);
            links[(int) (order[i] & MASK)] = after | (before << BITS) | (i + 1);
        }
        return links;
    }

    /** Given the distinct links of one transaction's locks in the range, whether it has no other there. */
    public static boolean areAll(Collection<Long> links, Range range) {
        LongSummaryStatistics ranks =
                links.stream().mapToLong(link -> link & MASK).summaryStatistics();
        return ranks.getMin() > 0
                && ranks.getMax() - ranks.getMin() + 1 == links.size()
                && links.stream().allMatch(link -> {
                    long rank = link & MASK;
                    boolean begins = rank == 1 || ((link >>> BITS) & MASK) < range.first() >>> SHIFT;
                    boolean ends = (link & LAST) != 0 || ((link >>> (2 * BITS)) & MASK) > range.last() >>> SHIFT;
                    return (rank != ranks.getMin() || begins) && (rank != ranks.getMax() || ends);
                });
    }
}
