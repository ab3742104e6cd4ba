package io.lhstore.storage.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.lhstore.storage.record.FlatKey;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** All parts of a table's Bloom filter, as they are in the file. A key's bits are in one line of its part. */
final class TableFilter implements AutoCloseable {
    private static final int LINE_BYTES = 64;
    private static final int LINE_BIT_SHIFT = 23;
    private static final int NEXT_BIT_FACTOR = 0x9e3779b9;

    /** After a part's lines: two bytes for the kind of filter, the bits for a key, two spare ones, and the block's trailer. */
    private static final int TAIL_BYTES = 5 + BlockReader.TRAILER_BYTES;

    private static final int BITS_AT = 2;

    private final Arena arena = Arena.ofShared();
    private final Fences parts;
    private final int start;
    private final MemorySegment stored;

    /** The least of any part. Each draws its bits in the same order. */
    private int bitsPerKey = Integer.MAX_VALUE;

    TableFilter(TableFile file, Extent index, int suffix) throws Doubt {
        try {
            parts = new Fences.Builder().add(file.listed(index, suffix)).build(arena);
            Extent all = parts.extent(0, parts.count);
            start = all.start();
            stored = arena.allocate(all.bytes());
            file.willRead(all);
            for (int part = 0; part < parts.count; part++) {
                Extent extent = parts.extent(part, part + 1);
                byte[] bytes = BlockReader.own().readChecked(file, extent);
                Doubt.unless(isKnownKind(bytes, extent.bytes() - TAIL_BYTES), "the filter is of an unknown kind");
                bitsPerKey = Math.min(bitsPerKey, bytes[extent.bytes() - TAIL_BYTES + BITS_AT]);
                MemorySegment.copy(bytes, 0, stored, JAVA_BYTE, extent.start() - start, extent.bytes());
            }
        } catch (Doubt | RuntimeException e) {
            close();
            throw e;
        }
    }

    private static boolean isKnownKind(byte[] part, int tail) {
        return tail > 0
                && tail % LINE_BYTES == 0
                && (Block.intAt(part, tail) & 0xffe0_ffff) == 0xff
                && part[tail + 4] == 0
                && part[tail + 5] == 0;
    }

    /** @param hash the key's {@link RocksFunctions#filterHash} */
    boolean mayHave(FlatKey key, long hash) {
        int first = parts.firstFor(key);
        for (int part = first, end = parts.endFor(key, first); part < end; part++) {
            if (hasBits(parts.extent(part, part + 1), hash)) {
                return true;
            }
        }
        return first == parts.count;
    }

    private boolean hasBits(Extent part, long hash) {
        int lines = (part.bytes() - TAIL_BYTES) / LINE_BYTES;
        long line = part.start() - start + ((Integer.toUnsignedLong((int) hash) * lines) >>> Integer.SIZE) * LINE_BYTES;
        int draw = (int) (hash >>> Integer.SIZE);
        for (int left = bitsPerKey; left > 0; left--) {
            int bit = draw >>> LINE_BIT_SHIFT;
            if ((stored.get(JAVA_BYTE, line + bit / Byte.SIZE) & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
            draw *= NEXT_BIT_FACTOR;
        }
        return true;
    }

    @Override
    public void close() {
        arena.close();
    }
}
