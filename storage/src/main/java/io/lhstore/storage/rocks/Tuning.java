package io.lhstore.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lhstore.storage.os.ThreadPriority;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksObject;
import org.rocksdb.SstFileManager;

/** RocksDB's options for a memory budget. The measurements behind them are in journal/storage-at-size.md. */
public final class Tuning implements AutoCloseable {
    private static final long SMALL_CACHES_BYTES = 256 << 20;
    private static final long MAX_NEWEST_CACHE_BYTES = 4L << 30;
    private static final long SMALL_KEY_FILTER_BYTES = 16 << 20;
    private static final long MAX_KEY_FILTER_BYTES = 32 << 20;

    /** A filter over all keys takes about a byte for this many of the tables, if keys are small. */
    private static final int STORED_PER_FILTER_BYTE = 40;

    /** Of the block cache. The kernel caches data blocks too, and they must not push indexes and filters out. */
    private static final double INDEX_SHARE = 0.85;

    public static final int STAGE_BYTES_PER_RECORD = 128;

    private static final int MIN_STAGE_BYTES = 1 << 20;

    /** A node with little memory gives its stages a larger share of it, up to this size. */
    private static final int SMALL_STAGE_BYTES = 48 << 20;

    /** A checkpoint drains the stage anyway, and small rows fill about this much between two. */
    private static final int MAX_STAGE_BYTES = 192 << 20;

    /** A file system that discards what it frees holds up the log's syncs for as long as that takes. */
    private static final long MOST_DELETED_BYTES_PER_SECOND = 128 << 20;

    private static final long LEAST_DELETED_BYTES_PER_SECOND = 32 << 20;
    private static final int SECONDS_TO_DELETE_ALL = 64;

    private static final long DELETED_BYTES_PER_STEP = 8 << 20;

    /** Two stages with their tables, the batch of a drain, two memtables, and the buffers of flushes and compactions. */
    private static final int STAGES_OF_MEMORY = 7;

    /** Part of the disk format: a newer RocksDB must not write tables that the last release cannot read. */
    static final int TABLE_FORMAT = 7;

    static final int LEVELS = 16;

    /** So that the default reserve, a sixteenth of a small disk, has room for four flushes. */
    private static final int STAGES_OF_DISK = 64;

    /** With so many, RocksDB stops writes. It slows them from three quarters as many on. */
    static final int MOST_LEVEL0_TABLES = 80;

    /** RocksDB begins a new manifest once the old one has grown by this much. */
    static final int MANIFEST_GROWTH_PERCENT = 500;

    static final int MIN_MANIFEST_BYTES = 4 << 20;

    private static final int FLUSHES = 1;
    private static final int COMPACTIONS = 3;

    final DBOptions database;
    final ColumnFamilyOptions versions;
    final ColumnFamilyOptions small;
    final Cache cache;
    final long cacheBytes;
    public final long memoryBytes;
    public final int stageBytes;
    public final long newestCacheBytes;
    public final long keyFilterBytes;
    private final BloomFilter bloom = new BloomFilter(10);

    final SstFileManager files;

    /** @param storedBytes the size of the tables so far, which decides whether filters over all keys can fit */
    Tuning(long memoryBytes, long diskBytes, long storedBytes) throws RocksDBException {
        this.memoryBytes = memoryBytes;
        int stage = Math.clamp(memoryBytes / 18, (int) Math.min(memoryBytes / 12, SMALL_STAGE_BYTES), MAX_STAGE_BYTES);
        stageBytes = Math.clamp(diskBytes / STAGES_OF_DISK, MIN_STAGE_BYTES, stage);
        long rest = memoryBytes - (long) STAGES_OF_MEMORY * stageBytes;
        long filter = Math.clamp(rest / 32, Math.min(rest / 6, SMALL_KEY_FILTER_BYTES), MAX_KEY_FILTER_BYTES);
        keyFilterBytes = storedBytes < STORED_PER_FILTER_BYTE * filter ? filter : 0;
        // With little memory or much data, RocksDB's indexes and filters need it most.
        boolean isTight = rest < SMALL_CACHES_BYTES || storedBytes > STORED_PER_FILTER_BYTE * rest / 4;
        newestCacheBytes = Math.min(rest / (isTight ? 4 : 2), MAX_NEWEST_CACHE_BYTES);
        cacheBytes = rest - newestCacheBytes - keyFilterBytes;
        cache = new LRUCache(cacheBytes, -1, false, INDEX_SHARE, 0);
        // A filter that has to be read from the disk costs as much as the block that it might spare.
        boolean skipsLastFilters = storedBytes > STORED_PER_FILTER_BYTE * cacheBytes * 2 / 3;
        // A table with a blanked block has fewer entries than it says, so compactions must not count them.
        database = accepted(DBOptions.getDBOptionsFromProps(parse(
                String.format(Locale.ROOT, """
                atomic_flush=true
                avoid_flush_during_shutdown=true
                allow_concurrent_memtable_write=false
                allow_fallocate=false
                bytes_per_sync=1048576
                compaction_verify_record_count=false
                compaction_readahead_size=524288
                max_background_flushes=%d
                max_background_compactions=%d
                max_file_opening_threads=8
                skip_stats_update_on_db_open=true
                info_log_level=WARN_LEVEL
                keep_log_file_num=2
                max_log_file_size=1048576
                stats_dump_period_sec=0
                stats_persist_period_sec=0
                max_manifest_space_amp_pct=%d
                max_manifest_file_size=%d
                """, FLUSHES, COMPACTIONS, MANIFEST_GROWTH_PERCENT, MIN_MANIFEST_BYTES))));
        startThreads(1);
        files = new SstFileManager(
                Env.getDefault(), null, deletedBytesPerSecond(storedBytes), 2, DELETED_BYTES_PER_STEP);
        database.setSstFileManager(files);
        // Format 1 has tables in all of 16 levels. RocksDB merges them down, a few tables at a time.
        versions =
                family(stageBytes / 2, String.format(Locale.ROOT, """
                comparator=leveldb.BytewiseComparator.u64ts
                max_bytes_for_level_multiplier=8
                num_levels=%d
                prefix_extractor=rocksdb.FixedPrefix.%d
                max_sequential_skip_in_iterations=64
                optimize_filters_for_hits=%b
                """, LEVELS, View.FILTERED_BYTES, skipsLastFilters));
        small = family(stageBytes / 4, "");
    }

    /** @param tableBytes with those that wait to be deleted, so that the pace rises if they pile up */
    static long deletedBytesPerSecond(long tableBytes) {
        return Math.clamp(
                tableBytes / SECONDS_TO_DELETE_ALL, LEAST_DELETED_BYTES_PER_SECOND, MOST_DELETED_BYTES_PER_SECOND);
    }

    int stageRecords() {
        return stageBytes / STAGE_BYTES_PER_RECORD;
    }

    List<ColumnFamilyDescriptor> families() {
        return Table.FAMILIES.stream()
                .map(name ->
                        new ColumnFamilyDescriptor(name.getBytes(US_ASCII), name.equals("default") ? versions : small))
                .toList();
    }

    /** For reading one table straight from the disk. */
    public static Options forOneTable(boolean hasVersions) throws RocksDBException {
        Properties own = parse("comparator=leveldb.BytewiseComparator" + (hasVersions ? ".u64ts" : ""));
        try (DBOptions database = new DBOptions();
                ColumnFamilyOptions family = accepted(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(own))) {
            return new Options(
                    database, family.setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true)));
        }
    }

    /**
     * Enough for so many databases, since all of a process share them. RocksDB can lower its threads' priority only all
     * the way, but they inherit that of the one that starts them.
     */
    public static void startThreads(int databases) {
        try (ExecutorService starter =
                Executors.newSingleThreadExecutor(ThreadPriority.BACKGROUND.threads("rows-start"))) {
            starter.execute(() -> Env.getDefault()
                    .incBackgroundThreadsIfNeeded(databases * FLUSHES, Priority.HIGH)
                    .incBackgroundThreadsIfNeeded(databases * COMPACTIONS, Priority.LOW));
        }
    }

    /**
     * Compactions begin once {@link BlockSizes} and {@link JobSizes} have set their options. The empty prefix gives all
     * insertions one hint, so each searches from the one before. Without it, a key's second version searches from the top.
     */
    private ColumnFamilyOptions family(long memtable, String own) throws RocksDBException {
        return accepted(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(
                        parse(String.format(Locale.ROOT, """
                        write_buffer_size=%d
                        disable_auto_compactions=true
                        max_write_buffer_number=2
                        ttl=0
                        periodic_compaction_seconds=0
                        compression=kLZ4Compression
                        memtable_insert_with_hint_prefix_extractor=rocksdb.CappedPrefix.0
                        memtable_max_range_deletions=200
                        """, memtable) + own)))
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setFormatVersion(TABLE_FORMAT)
                        .setChecksumType(ChecksumType.kXXH3)
                        .setBlockSize(BlockSizes.LEAST_BYTES)
                        .setBlockCache(cache)
                        .setCacheIndexAndFilterBlocks(true)
                        .setCacheIndexAndFilterBlocksWithHighPriority(true)
                        .setPinL0FilterAndIndexBlocksInCache(true)
                        // Whole filters and indexes that outgrow the cache are read again, a megabyte at a time, for
                        // each key.
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true)
                        .setFilterPolicy(bloom));
    }

    private static <T> T accepted(@Nullable T options) throws RocksDBException {
        if (options == null) {
            throw new RocksDBException("this build of RocksDB refuses one of lhstore's options");
        }
        return options;
    }

    private static Properties parse(String lines) {
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(lines));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return properties;
    }

    @Override
    public void close() {
        for (RocksObject object : new RocksObject[] {database, versions, small, bloom, cache, files}) {
            object.close();
        }
    }
}
