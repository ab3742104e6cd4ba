package io.lhstore.storage.lookup;

import io.lhstore.protocol.Range;
import io.lhstore.storage.os.CachedPages;
import io.lhstore.storage.record.FlatKey;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A table of versions whose index is in memory. */
public final class IndexedTable implements AutoCloseable {
    /** What {@link Place#find} gives for a tombstone. */
    static final byte[] NO_VERSION = {};

    /** After an entry's key: its stamp (8), its kind (1), and RocksDB's sequence number (7). */
    private static final int SUFFIX_BYTES = 2 * Long.BYTES;

    private static final byte TOMBSTONE = 0;
    private static final byte VALUE = 1;
    private static final byte STAMPED_TOMBSTONE = 0x14;
    private static final int TWO_LEVELS = 2;

    private final Arena arena = Arena.ofShared();
    private final int descriptor;
    private final TableFile file;
    private final Fences blocks;
    private final List<Range> clears = new ArrayList<>();
    private final int indexSuffix;
    private final @Nullable Extent filterIndex;

    /** What {@link #readFilter} takes, or 0 if the table has none. */
    final int filterBytes;

    IndexedTable(Path path, long size) throws Doubt {
        descriptor = CachedPages.open(path);
        try {
            CachedPages.neverReadAhead(descriptor);
            file = TableFile.read(descriptor, size);
            Map<String, Extent> contents = file.named(file.contents(), Block::extent);
            Map<String, byte[]> properties = file.named(required(contents, "rocksdb.properties"), Block::value);
            Doubt.unless(
                    required(properties, "rocksdb.block.based.table.index.type")[0] == TWO_LEVELS
                            && required(properties, "rocksdb.index.value.is.delta.encoded")[0] == 1,
                    "the index is of an unknown kind");
            indexSuffix = required(properties, "rocksdb.index.key.is.user.key")[0] == 1 ? Long.BYTES : SUFFIX_BYTES;
            blocks = readIndex(required(contents, "rocksdb.index"));
            readClears(contents.get("rocksdb.range_del"));
            filterIndex = contents.get("partitionedfilter.rocksdb.BuiltinBloomFilter");
            filterBytes = filterIndex == null
                    ? 0
                    : spanOf(file.listed(filterIndex, indexSuffix)).bytes();
        } catch (Doubt | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Whether the table's properties pass their checksum, and so does all that leads to them. */
    public static boolean hasSoundProperties(Path table) {
        int descriptor = CachedPages.open(table);
        try {
            TableFile file = TableFile.read(descriptor, table.toFile().length());
            file.block(required(file.named(file.contents(), Block::extent), "rocksdb.properties"));
            return true;
        } catch (Doubt _) {
            return false;
        } finally {
            CachedPages.close(descriptor);
        }
    }

    private static <T> T required(Map<String, T> parts, String name) throws Doubt {
        T part = parts.get(name);
        if (part == null) {
            throw new Doubt(name + " is missing");
        }
        return part;
    }

    private Fences readIndex(Extent top) throws Doubt {
        List<TableFile.Listed> parts = file.listed(top, indexSuffix);
        file.willRead(spanOf(parts));
        Fences.Builder index = new Fences.Builder();
        for (TableFile.Listed part : parts) {
            index.add(file.listed(part.extent(), indexSuffix));
        }
        return index.build(arena);
    }

    private static Extent spanOf(List<TableFile.Listed> parts) {
        return parts.isEmpty()
                ? new Extent(0, 0)
                : new Extent(
                        parts.getFirst().extent().start(),
                        parts.getLast().extent().end());
    }

    private void readClears(@Nullable Extent extent) throws Doubt {
        for (Block block = extent == null ? null : file.block(extent); block != null && block.next(); ) {
            clears.add(new Range(
                    ByteBuffer.wrap(block.key(0)).getLong(),
                    ByteBuffer.wrap(block.value()).getLong()));
        }
    }

    TableFilter readFilter() throws Doubt {
        if (filterIndex == null) {
            throw new Doubt("there is no filter");
        }
        return new TableFilter(file, filterIndex, indexSuffix);
    }

    long indexBytes() {
        return blocks.bytes();
    }

    /** Whether the table removes a range with the key in it. */
    boolean clears(FlatKey key) {
        for (int i = 0; i < clears.size(); i++) {
            if (clears.get(i).contains(key.position)) {
                return true;
            }
        }
        return false;
    }

    /** Adds the blocks that may have the key, in order. */
    void locate(FlatKey key, List<Place> places) {
        int first = blocks.firstFor(key);
        for (int block = first, end = blocks.endFor(key, first); block < end; block++) {
            places.add(new Place(file, blocks.extent(block, block + 1)));
        }
    }

    /** A block of versions. It may be read after its table is closed, which ends in doubt. */
    record Place(TableFile file, Extent extent) {
        /** The key's newest version here, {@link #NO_VERSION}, or null if the block does not have the key. */
        byte @Nullable [] find(FlatKey key) throws Doubt {
            Block block = file.block(extent);
            if (!block.seek(key.bytes, SUFFIX_BYTES) || block.compareKey(key.bytes, SUFFIX_BYTES) != 0) {
                return null;
            }
            return switch (block.keyByteFromEnd(Long.BYTES)) {
                case VALUE -> block.value();
                case TOMBSTONE, STAMPED_TOMBSTONE -> NO_VERSION;
                default -> throw new Doubt("an entry is of an unknown kind");
            };
        }
    }

    @Override
    public void close() {
        CachedPages.close(descriptor);
        arena.close();
    }
}
