package io.lhstore.storage.lookup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lhstore.storage.os.CachedPages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * An open table, as its footer describes it.
 *
 * @param context what is mixed into each checksum. So a read fails if the descriptor has gone to another file.
 * @param contents the block that names the index, the filter and the properties
 */
record TableFile(int descriptor, int context, Extent contents) {
    /** An entry of an index. No key of the block is above the limit, and none of the next is below it. */
    @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
    record Listed(byte[] limit, Extent extent) {}

    private static final int FOOTER_BYTES = 53;
    private static final int CONTEXT_AT = 9;
    private static final int CONTENTS_SIZE_AT = 13;
    private static final int VERSION_AT = 41;
    private static final byte XXH3 = 4;

    static TableFile read(int descriptor, long size) throws Doubt {
        Doubt.unless(size == (int) size, "the table is too long");
        Extent last = new Extent((int) size - FOOTER_BYTES, (int) size);
        byte[] footer = BlockReader.own().readUnchecked(descriptor, last);
        int context = Block.intAt(footer, CONTEXT_AT);
        Doubt.unless(
                footer[0] == XXH3 && Block.intAt(footer, VERSION_AT) == 7 && context != 0, "the format is unknown");
        int contentsAt = last.start() - BlockReader.TRAILER_BYTES - Block.intAt(footer, CONTENTS_SIZE_AT);
        return new TableFile(descriptor, context, new Extent(contentsAt, last.start()));
    }

    /** Has the disk begin to read. */
    void willRead(Extent extent) {
        CachedPages.willRead(descriptor, extent.start(), extent.bytes());
    }

    Block block(Extent extent) throws Doubt {
        return BlockReader.own().read(this, extent);
    }

    /** A block whose keys are names. */
    <T> Map<String, T> named(Extent extent, Function<Block, T> value) throws Doubt {
        Map<String, T> values = new HashMap<>();
        for (Block block = block(extent); block.next(); ) {
            values.put(new String(block.key(0), US_ASCII), value.apply(block));
        }
        return values;
    }

    /** A block of an index, whose keys end in a suffix of that length. */
    List<Listed> listed(Extent extent, int suffix) throws Doubt {
        List<Listed> entries = new ArrayList<>();
        for (Block block = block(extent); block.nextInIndex(); ) {
            entries.add(new Listed(block.key(suffix), block.extent()));
        }
        return entries;
    }
}
