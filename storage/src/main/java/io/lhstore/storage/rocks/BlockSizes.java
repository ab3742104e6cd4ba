package io.lhstore.storage.rocks;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Makes the blocks of new tables larger when keys are long. An index has a whole key for each block below it, and its
 * top level stays in memory. With keys as long as a block, that would be all of them.
 */
final class BlockSizes {
    static final long LEAST_BYTES = 8 << 10;
    private static final int KEYS_PER_BLOCK = 32;

    private final RocksDB rocks;
    private final Map<ColumnFamilyHandle, Long> current = new HashMap<>();

    BlockSizes(RocksDB rocks, List<ColumnFamilyHandle> families) {
        this.rocks = rocks;
        families.forEach(family -> current.put(family, LEAST_BYTES));
    }

    /** Whether keys of this length may call for larger blocks. */
    static boolean isLong(int keyBytes) {
        return (long) keyBytes * KEYS_PER_BLOCK >= 2 * LEAST_BYTES;
    }

    /** Goes by the keys in the indexes, where the long ones count for as much as they cost. It visits every table. */
    void review() throws RocksDBException {
        for (Map.Entry<ColumnFamilyHandle, Long> family : current.entrySet()) {
            Map<String, String> tables = rocks.getMapProperty(family.getKey(), "rocksdb.aggregated-table-properties");
            long keyBytes = number(tables, "index_size") / Math.max(1, number(tables, "num_data_blocks"));
            long bytes = Math.max(LEAST_BYTES, Long.highestOneBit(KEYS_PER_BLOCK * keyBytes));
            if (bytes != family.getValue()) {
                rocks.setOptions(family.getKey(), blocksOf(bytes));
                family.setValue(bytes);
            }
        }
    }

    private static long number(Map<String, String> properties, String name) {
        return Long.parseLong(properties.getOrDefault(name, "0"));
    }

    private static MutableColumnFamilyOptions blocksOf(long bytes) {
        return MutableOptions.of(
                MutableColumnFamilyOptions.class,
                Map.of("block_based_table_factory", "{block_size=" + bytes + ";metadata_block_size=" + bytes + "}"));
    }
}
