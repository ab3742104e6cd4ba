package io.lhstore.storage.memory;

import io.lhstore.protocol.Range;
import java.util.Arrays;

/** The live bytes of large values by position, as the {@link SizeSample} had them at one moment. */
public final class LargeSizes {
    /** In order: the high half of a position, with its sign flipped. */
    private final int[] positions;

    /** For each, the bytes up to and including it. */
    private final long[] totals;

    /** Takes over entries of the high half of a position over a weight. */
    LargeSizes(long[] entries) {
        Arrays.setAll(entries, i -> entries[i] ^ Long.MIN_VALUE);
        Arrays.sort(entries);
        positions = new int[entries.length];
        totals = entries;
        long total = 0;
        for (int i = 0; i < entries.length; i++) {
            positions[i] = (int) (entries[i] >> Integer.SIZE);
            total += Integer.toUnsignedLong((int) entries[i]);
            totals[i] = total;
        }
    }

    public long bytesIn(Range range) {
        return bytesBelow(highHalf(range.last()) + 1) - bytesBelow(highHalf(range.first()));
    }

    private static long highHalf(long position) {
        return (position ^ Long.MIN_VALUE) >> Integer.SIZE;
    }

    private long bytesBelow(long position) {
        int low = 0;
        for (int high = positions.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (positions[middle] < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == 0 ? 0 : totals[low - 1];
    }
}
