package io.lhstore.storage.rocks;

import java.util.List;
import java.util.Map;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sizes the levels and tables for the free space. The newest levels hold copies of keys that the last one has too, and
 * a compaction needs as much room as it reads, so both must shrink as the disk fills.
 */
public final class JobSizes {
    private static final int FREE_PER_FIRST_LEVEL = 8;
    private static final int MIN_TABLE_BYTES = 8 << 20;
    private static final int MAX_TABLE_BYTES = 64 << 20;

    /** Bounds a compaction below level 0, and so its temporary space. */
    private static final int TABLES_PER_COMPACTION = 16;

    // RocksDB merges level 0 once it has so many tables. More cost less to write, but a listing reads each that has its
    // row.
    private static final int FEW_LEVEL0_TABLES = 8;
    private static final int MANY_LEVEL0_TABLES = 24;

    // A merge drops nothing of young tables, and the next must pass it all again. So if they have more bytes than some
    // stages, it waits until they are a small part of level 0.
    private static final int YOUNG_STAGES_TO_WAIT = 2;
    private static final int LEVEL0_PER_YOUNG = 4;
    private static final int MOST_WAITING_TABLES = 32;

    /** From this size on, few rows are in more than one table of level 0, and compactions cost the most. */
    private static final int STAGES_OF_LARGE_STORE = 64;

    /**
     * When RocksDB merges level 0: at so many tables, or bytes. It is {@code isPacked} unless a small store with ample room
     * takes heavy writes. Most of those are soon written over, and packing them is a third of a flush's work.
     */
    private record Level0Options(int tables, long bytes, boolean isPacked) {}

    private final RocksDB rocks;
    private final ColumnFamilyHandle versions;
    private final List<ColumnFamilyHandle> others;
    private final TableAges ages;
    private final long stageBytes;
    private volatile long firstLevelBytes;
    private volatile boolean isLargeStore;
    private Level0Options level0Options = new Level0Options(0, 0, true);

    JobSizes(
            RocksDB rocks,
            ColumnFamilyHandle versions,
            List<ColumnFamilyHandle> others,
            TableAges ages,
            long stageBytes) {
        this.ages = ages;
        this.rocks = rocks;
        this.versions = versions;
        this.others = others;
        this.stageBytes = stageBytes;
    }

    /** The most that level 0 holds, and the level below it. Merging the two is the largest compaction. */
    public long firstLevelBytes() {
        return firstLevelBytes;
    }

    /** For {@link Level0Merges}. A small store keeps too few tables in level 0 for those. */
    long mergedLevel0Bytes() {
        return isLargeStore ? firstLevelBytes / FEW_LEVEL0_TABLES : 0;
    }

    public long tableBytes() {
        return tableBytes(firstLevelBytes);
    }

    private static long tableBytes(long firstLevel) {
        return Math.clamp(
                firstLevel / TABLES_PER_COMPACTION, Math.min(MIN_TABLE_BYTES, firstLevel / 4), MAX_TABLE_BYTES);
    }

    /** Follows only large changes, since compactions themselves make the free space swing. */
    void fit(long freeBytes) throws RocksDBException {
        long most = 2L * FEW_LEVEL0_TABLES * stageBytes;
        long wanted = Math.clamp(freeBytes / FREE_PER_FIRST_LEVEL, stageBytes, most);
        long grown = Math.min(2 * firstLevelBytes, most);
        if (wanted < firstLevelBytes * 2 / 3 || (wanted >= grown && wanted > firstLevelBytes)) {
            set(versions, wanted, wanted);
            level0Options = new Level0Options(level0Options.tables, wanted, level0Options.isPacked);
            for (ColumnFamilyHandle family : others) {
                set(family, Math.min(wanted, 2 * stageBytes), wanted);
            }
            firstLevelBytes = wanted;
        }
        fitLevel0(wanted == most && firstLevelBytes == most);
    }

    private void fitLevel0(boolean hasAmpleRoom) throws RocksDBException {
        long stages = rocks.getLongProperty(versions, "rocksdb.live-sst-files-size") / stageBytes;
        isLargeStore = stages >= STAGES_OF_LARGE_STORE / (isLargeStore ? 2 : 1);
        int least = isLargeStore ? MANY_LEVEL0_TABLES : FEW_LEVEL0_TABLES;
        TableAges.Level0 level0 = ages.level0();
        boolean waits =
                level0.youngBytes() > Math.max(YOUNG_STAGES_TO_WAIT * stageBytes, level0.bytes() / LEVEL0_PER_YOUNG);
        long heavyBytes = level0Options.isPacked ? YOUNG_STAGES_TO_WAIT * stageBytes : stageBytes / 2;
        boolean isPacked = isLargeStore || !hasAmpleRoom || level0.youngBytes() <= heavyBytes;
        Level0Options wanted = new Level0Options(
                waits ? MOST_WAITING_TABLES : least, isPacked ? firstLevelBytes : firstLevelBytes / 2 * 3, isPacked);
        if (!wanted.equals(level0Options)) {
            rocks.setOptions(
                    versions,
                    MutableOptions.of(
                            MutableColumnFamilyOptions.class,
                            Map.of(
                                    "level0_file_num_compaction_trigger", wanted.tables,
                                    "max_bytes_for_level_base", wanted.bytes,
                                    "compression_per_level", (isPacked ? "" : "kNoCompression:") + "kLZ4Compression")));
            level0Options = wanted;
        }
    }

    private void set(ColumnFamilyHandle family, long ownFirstLevel, long wanted) throws RocksDBException {
        long table = tableBytes(wanted);
        // So little room bounds level 0 by itself, and a write must not wait for a compaction that may never fit.
        int mostTables = wanted < 2 * stageBytes ? Short.MAX_VALUE : Tuning.MOST_LEVEL0_TABLES;
        rocks.setOptions(
                family,
                MutableColumnFamilyOptions.builder()
                        .setMaxBytesForLevelBase(ownFirstLevel)
                        .setTargetFileSizeBase(table)
                        .setLevel0SlowdownWritesTrigger(mostTables / 4 * 3)
                        .setLevel0StopWritesTrigger(mostTables)
                        .setMaxCompactionBytes(Math.min(TABLES_PER_COMPACTION * table, 2 * wanted))
                        .build());
    }
}
