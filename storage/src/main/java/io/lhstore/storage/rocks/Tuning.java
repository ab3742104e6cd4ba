package io.lhstore.storage.rocks;

import io.lhstore.storage.os.ThreadPriority;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksObject;
import org.rocksdb.SstFileManager;

/** RocksDB's options for a memory budget. The measurements behind them are in journal/storage-layout.md. */
public final class Tuning implements AutoCloseable {
    private static final long SMALL_CACHES_BYTES = 256 << 20;
    private static final long MAX_NEWEST_CACHE_BYTES = 4L << 30;
    private static final long SMALL_KEY_FILTER_BYTES = 16 << 20;
    private static final long MAX_KEY_FILTER_BYTES = 1L << 30;

    /** A node with little memory gives its stages a larger share of it, up to this size. */
    private static final int SMALL_STAGE_BYTES = 48 << 20;

    /** A checkpoint drains the stage anyway, and small rows fill about this much between two. */
    private static final int MAX_STAGE_BYTES = 192 << 20;

    /** A file system that discards what it frees holds up the log's syncs for as long as that takes. */
    private static final long DELETED_BYTES_PER_SECOND = 128 << 20;

    private static final long DELETED_BYTES_PER_STEP = 8 << 20;

    /** Two stages with their tables, the batch of a drain, two memtables, and the buffers of flushes and compactions. */
    private static final int STAGES_OF_MEMORY = 7;

    /** Part of the disk format: a newer RocksDB must not write tables that the last release cannot read. */
    static final int TABLE_FORMAT = 7;

    private static final int FLUSHES = 1;
    private static final int COMPACTIONS = 3;

    final DBOptions database;
    final ColumnFamilyOptions versions;
    final ColumnFamilyOptions small;
    final Cache cache;
    final CompactionRate compactionRate;
    public final int stageBytes;

    public final long newestCacheBytes;
    public final long keyFilterBytes;
    private final BloomFilter bloom = new BloomFilter(10);

    private final SstFileManager files;

    Tuning(long memoryBytes) throws RocksDBException {
        stageBytes = Math.clamp(memoryBytes / 18, (int) Math.min(memoryBytes / 12, SMALL_STAGE_BYTES), MAX_STAGE_BYTES);
        // RocksDB merges once there are this many. More cost less to write, and more to look a key up in.
        int sortedRuns = stageBytes > SMALL_STAGE_BYTES ? 12 : 8;
        // The upper pace takes a whole core, and churns the page cache. A small node can spare neither.
        long pace = Math.clamp(memoryBytes / 4, 10 << 20, 32 << 20);
        // A large node can afford more runs, so a merge may take until the next is due. A flush has no reads to count.
        compactionRate = stageBytes > SMALL_STAGE_BYTES
                ? new CompactionRate(pace, RateLimiterMode.ALL_IO, 2 * sortedRuns - 4)
                : new CompactionRate(pace, RateLimiterMode.WRITES_ONLY, sortedRuns);
        long rest = memoryBytes - (long) STAGES_OF_MEMORY * stageBytes;
        // With little memory, RocksDB's indexes and filters need it most, and the key filter is no use if it is tiny.
        newestCacheBytes = Math.min(rest / (rest < SMALL_CACHES_BYTES ? 4 : 2), MAX_NEWEST_CACHE_BYTES);
        keyFilterBytes = Math.clamp(rest / 32, Math.min(rest / 6, SMALL_KEY_FILTER_BYTES), MAX_KEY_FILTER_BYTES);
        long cacheBytes = rest - newestCacheBytes - keyFilterBytes;
        cache = new HyperClockCache(cacheBytes, 0, -1, false);
        database = accepted(DBOptions.getDBOptionsFromProps(parse("""
                atomic_flush=true
                avoid_flush_during_shutdown=true
                allow_concurrent_memtable_write=false
                allow_fallocate=false
                bytes_per_sync=1048576
                max_background_flushes=%d
                max_background_compactions=%d
                max_file_opening_threads=2
                info_log_level=WARN_LEVEL
                keep_log_file_num=2
                max_log_file_size=1048576
                stats_dump_period_sec=0
                stats_persist_period_sec=0
                """.formatted(FLUSHES, COMPACTIONS))));
        startThreads();
        files = new SstFileManager(Env.getDefault(), null, DELETED_BYTES_PER_SECOND, 2, DELETED_BYTES_PER_STEP);
        database.setRateLimiter(compactionRate.limiter).setSstFileManager(files);
        versions = family(stageBytes / 2, """
                comparator=leveldb.BytewiseComparator.u64ts
                compaction_style=kCompactionStyleUniversal
                level0_file_num_compaction_trigger=%d
                compaction_options_universal.size_ratio=30
                compaction_options_universal.min_merge_width=%d
                compaction_options_universal.max_size_amplification_percent=150
                num_levels=16
                """.formatted(sortedRuns, sortedRuns - 4));
        small = family(stageBytes / 4, "");
    }

    /** RocksDB can lower its threads' priority only all the way, but they inherit that of the one that starts them. */
    private static void startThreads() {
        try (ExecutorService starter =
                Executors.newSingleThreadExecutor(ThreadPriority.BACKGROUND.threads("rows-start"))) {
            starter.execute(() -> Env.getDefault()
                    .setBackgroundThreads(FLUSHES, Priority.HIGH)
                    .setBackgroundThreads(COMPACTIONS, Priority.LOW));
        }
    }

    /** Compactions begin once {@link BlockSizes} has looked at the tables. */
    private ColumnFamilyOptions family(long memtable, String own) throws RocksDBException {
        return accepted(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(
                        parse("""
                        write_buffer_size=%d
                        disable_auto_compactions=true
                        max_write_buffer_number=2
                        max_bytes_for_level_base=%d
                        compression=kLZ4Compression
                        memtable_whole_key_filtering=true
                        memtable_prefix_bloom_size_ratio=0.02
                        memtable_max_range_deletions=200
                        level0_slowdown_writes_trigger=%d
                        level0_stop_writes_trigger=60
                        """.formatted(memtable, 8 * memtable, CompactionRate.TOO_MANY_RUNS) + own)))
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setFormatVersion(TABLE_FORMAT)
                        .setChecksumType(ChecksumType.kXXH3)
                        .setBlockCache(cache)
                        .setCacheIndexAndFilterBlocks(true)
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
        compactionRate.close();
    }
}
