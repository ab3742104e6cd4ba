package io.lhstore.storage.memory;

import io.lhstore.protocol.Range;
import java.util.Arrays;

/**
 * The live bytes of large values by position, as the {@link SizeSample} had them at one moment. The entries are only
 * dealt into <em>parts</em> by the start of their position: sorting them would cost far more than all the questions.
 */
public final class LargeSizes {
    private static final int PART_BITS = 12;
    private static final int PARTS = 1 << PART_BITS;

    /** Part after part, each the high half of a position over a weight. */
    private final long[] entries;

    // For each part and for the end, how many entries and bytes come before it.
    private final int[] entriesBefore = new int[PARTS + 1];
    private final long[] bytesBefore = new long[PARTS + 1];

    LargeSizes(long[] sampled) {
        for (long entry : sampled) {
            entriesBefore[partOf(entry) + 1]++;
            bytesBefore[partOf(entry) + 1] += weightOf(entry);
        }
        for (int part = 0; part < PARTS; part++) {
            entriesBefore[part + 1] += entriesBefore[part];
            bytesBefore[part + 1] += bytesBefore[part];
        }
        entries = new long[sampled.length];
        int[] next = Arrays.copyOf(entriesBefore, PARTS);
        for (long entry : sampled) {
            entries[next[partOf(entry)]++] = entry;
        }
    }

    public long bytesIn(Range range) {
        return bytesBelow(partOf(range.last()), highHalf(range.last()) + 1)
                - bytesBelow(partOf(range.first()), highHalf(range.first()));
    }

    private long bytesBelow(int part, long highHalf) {
        long bytes = bytesBefore[part];
        for (int i = entriesBefore[part]; i < entriesBefore[part + 1]; i++) {
            bytes += highHalf(entries[i]) < highHalf ? weightOf(entries[i]) : 0;
        }
        return bytes;
    }

    private static int partOf(long position) {
        return (int) (position >>> (Long.SIZE - PART_BITS));
    }

    private static long highHalf(long position) {
        return position >>> Integer.SIZE;
    }

    private static long weightOf(long entry) {
        return Integer.toUnsignedLong((int) entry);
    }
}
