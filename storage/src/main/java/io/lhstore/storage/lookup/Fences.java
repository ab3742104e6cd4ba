package io.lhstore.storage.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.lhstore.storage.record.FlatKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * An index of adjacent blocks, in eight bytes for each: where it ends, and the first four bytes of its limit. Keys start
 * with a hash, so that leaves one block for a key, or two if its row is at the border. Only within a row that fills
 * whole blocks are the limits kept in full.
 */
final class Fences {
    final int count;

    private final int start;

    /** For each block, the start of its limit and its end. */
    private final MemorySegment blocks;

    /** For each block, where its full limit begins, and then where the last ends. Empty if none has one. */
    private final MemorySegment limitOffsets;

    private final MemorySegment limits;

    private Fences(Builder from, Arena arena) {
        count = from.blocks.size() / 2;
        start = from.start;
        blocks = arena.allocateFrom(JAVA_INT, from.blocks.toIntArray());
        limits = arena.allocateFrom(JAVA_BYTE, from.limits.toByteArray());
        limitOffsets = arena.allocateFrom(JAVA_INT, from.limits.size() == 0 ? new int[0] : from.offsets.toIntArray());
    }

    static final class Builder {
        private static final int MOST_LIMIT_BYTES = 4 << 20;

        private final IntArrayList blocks = new IntArrayList();
        private final IntArrayList offsets = IntArrayList.of(0);
        private final ByteArrayOutputStream limits = new ByteArrayOutputStream();
        private byte[] lastLimit = {};
        private int start;

        Builder add(List<TableFile.Listed> entries) throws Doubt {
            for (TableFile.Listed entry : entries) {
                add(entry.limit(), entry.extent());
            }
            return this;
        }

        private void add(byte[] limit, Extent extent) throws Doubt {
            int prefix = ByteBuffer.wrap(limit).getInt();
            if (blocks.isEmpty()) {
                start = extent.start();
            } else {
                Doubt.unless(extent.start() == blocks.topInt(), "an index has a gap");
                if (prefix == blocks.peekInt(1)) {
                    keepLastLimit();
                    limits.writeBytes(limit);
                    Doubt.unless(limits.size() <= MOST_LIMIT_BYTES, "the keys are too long");
                }
            }
            blocks.add(prefix);
            blocks.add(extent.end());
            offsets.add(limits.size());
            lastLimit = limit;
        }

        private void keepLastLimit() {
            if (offsets.topInt() == offsets.peekInt(1)) {
                limits.writeBytes(lastLimit);
                offsets.set(offsets.size() - 1, limits.size());
            }
        }

        Fences build(Arena arena) {
            return new Fences(this, arena);
        }
    }

    long bytes() {
        return blocks.byteSize() + limitOffsets.byteSize() + limits.byteSize();
    }

    /** The first block that may have the key, or {@link #count}. */
    int firstFor(FlatKey key) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            int order = comparePrefix(middle, key);
            if (order < 0 || (order == 0 && hasLimit(middle) && Arrays.compareUnsigned(limit(middle), key.bytes) < 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The block after the last that may have the key, given the first. */
    int endFor(FlatKey key, int first) {
        boolean isAtBorder = first < count && comparePrefix(first, key) == 0 && !hasLimit(first);
        return Math.min(count, first + (isAtBorder ? 2 : 1));
    }

    /** Of the blocks from the first to before the end. */
    Extent extent(int first, int end) {
        return new Extent(startOf(first), startOf(end));
    }

    private int startOf(int block) {
        return block == 0 ? start : blocks.getAtIndex(JAVA_INT, 2L * block - 1);
    }

    private int comparePrefix(int block, FlatKey key) {
        return Integer.compareUnsigned(blocks.getAtIndex(JAVA_INT, 2L * block), (int) (key.position >>> Integer.SIZE));
    }

    private boolean hasLimit(int block) {
        return limits.byteSize() > 0 && limitAt(block) < limitAt(block + 1);
    }

    private byte[] limit(int block) {
        return limits.asSlice(limitAt(block), limitAt(block + 1) - limitAt(block))
                .toArray(JAVA_BYTE);
    }

    private int limitAt(int block) {
        return limitOffsets.getAtIndex(JAVA_INT, block);
    }
}
