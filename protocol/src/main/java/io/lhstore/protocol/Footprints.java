package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A <em>footprint</em> says where else a transaction has written. Each of its locks and versions has it, so that any one of
 * them shows whether a lost bucket had another. It may name too much, but never too little. Its length tells its form:
 *
 * <ul>
 *   <li>nothing, for {@link #ONE_ROW};
 *   <li>3 bytes for each of up to 16 rows: the first 20 bits of its position, and its number of keys, or 0 for over 15;
 *   <li>32 bytes, with a bit for each first byte of a position;
 *   <li>any other, for {@link #ANYWHERE}.
 * </ul>
 */
public final class Footprints {
    /** Also of whatever is written outside a transaction. */
    public static final ByteString ONE_ROW = ByteString.EMPTY;

    /** Also of whatever was written below feature level 7, or by a client of that time. */
    public static final ByteString ANYWHERE = ByteString.copyFrom(new byte[1]);

    private static final int ROWS = 16;
    private static final int ROW_BYTES = 3;
    public static final int MOST_BYTES = ROWS * ROW_BYTES;

    private static final int COUNT_BITS = 4;
    private static final int MOST_COUNTED = (1 << COUNT_BITS) - 1;
    private static final int ROW_SHIFT = Long.SIZE - (ROW_BYTES * Byte.SIZE - COUNT_BITS);

    private static final int MAP_BITS = 256;
    private static final int MAP_BYTES = MAP_BITS / Byte.SIZE;
    private static final int MAP_SHIFT = Long.SIZE - Byte.SIZE;

    /** A fuller map would rule out too little to be worth its bytes. */
    private static final int MOST_BITS_SET = MAP_BITS * 7 / 8;

    private Footprints() {}

    /** Of a transaction that writes these. A sweep's promises no more than one key at a time. */
    public static ByteString of(List<ByteString> keys) {
        long[] positions = new long[Math.min(keys.size(), ROWS)];
        int[] counts = new int[positions.length];
        int rows = 0;
        boolean fits = true;
        for (ByteString key : keys) {
            if (KeyKind.of(key) == KeyKind.TALLY) {
                return ONE_ROW;
            } else if (fits && counts(key)) {
                long position = Keys.position(key);
                int row = 0;
                while (row < rows && positions[row] != position) {
                    row++;
                }
                fits = row < ROWS;
                if (fits) {
                    positions[row] = position;
                    counts[row]++;
                    rows = Math.max(rows, row + 1);
                }
            }
        }
        return !fits ? map(keys) : rows <= 1 ? ONE_ROW : list(positions, counts, rows);
    }

    /** Nobody misses the write of a stand-in. */
    public static boolean counts(ByteString key) {
        return KeyKind.of(key) != KeyKind.STAND_IN;
    }

    private static ByteString list(long[] positions, int[] counts, int rows) {
        byte[] list = new byte[rows * ROW_BYTES];
        for (int row = 0; row < rows; row++) {
            long entry =
                    ((positions[row] >>> ROW_SHIFT) << COUNT_BITS) | (counts[row] > MOST_COUNTED ? 0 : counts[row]);
            for (int i = 0; i < ROW_BYTES; i++) {
                list[row * ROW_BYTES + i] = (byte) (entry >>> ((ROW_BYTES - 1 - i) * Byte.SIZE));
            }
        }
        return UnsafeByteOperations.unsafeWrap(list);
    }

    private static ByteString map(List<ByteString> keys) {
        BitSet map = new BitSet(MAP_BITS);
        keys.stream().filter(Footprints::counts).forEach(key -> map.set((int) (Keys.position(key) >>> MAP_SHIFT)));
        return map.cardinality() > MOST_BITS_SET
                ? ANYWHERE
                : UnsafeByteOperations.unsafeWrap(Arrays.copyOf(map.toByteArray(), MAP_BYTES));
    }

    /** Whether the transaction may have written in the range, and in another row as well. */
    public static boolean touches(ByteString footprint, Range range) {
        return keysIn(footprint, range) != 0;
    }

    /** The parts of the range in which the transaction may have written, if it has written several rows. */
    public static List<Range> within(ByteString footprint, Range range) {
        Stream<Range> parts;
        if (footprint.size() == MAP_BYTES) {
            parts = BitSet.valueOf(footprint.toByteArray()).stream().mapToObj(bit -> part(bit, MAP_SHIFT));
        } else if (footprint.size() % ROW_BYTES != 0) {
            parts = Stream.of(Range.ALL);
        } else {
            parts = IntStream.range(0, footprint.size() / ROW_BYTES)
                    .mapToObj(row -> part(entry(footprint, row * ROW_BYTES) >>> COUNT_BITS, ROW_SHIFT));
        }
        return parts.filter(range::overlaps).map(part -> part.within(range)).toList();
    }

    private static Range part(long prefix, int shift) {
        return new Range(prefix << shift, ((prefix + 1) << shift) - 1);
    }

    private static int entry(ByteString footprint, int at) {
        int entry = 0;
        for (int i = 0; i < ROW_BYTES; i++) {
            entry = (entry << Byte.SIZE) | Byte.toUnsignedInt(footprint.byteAt(at + i));
        }
        return entry;
    }

    /** How many keys it has written there at most, if it has written several rows. */
    public static int keysIn(ByteString footprint, Range range) {
        if (footprint.size() == MAP_BYTES) {
            int next = BitSet.valueOf(footprint.toByteArray()).nextSetBit((int) (range.first() >>> MAP_SHIFT));
            return next >= 0 && next <= range.last() >>> MAP_SHIFT ? Integer.MAX_VALUE : 0;
        } else if (footprint.size() % ROW_BYTES != 0) {
            return Integer.MAX_VALUE;
        }
        int keys = 0;
        for (int at = 0; at < footprint.size(); at += ROW_BYTES) {
            int entry = entry(footprint, at);
            int row = entry >>> COUNT_BITS;
            if (row >= range.first() >>> ROW_SHIFT && row <= range.last() >>> ROW_SHIFT) {
                if ((entry & MOST_COUNTED) == 0) {
                    return Integer.MAX_VALUE;
                }
                keys += entry & MOST_COUNTED;
            }
        }
        return keys;
    }
}
