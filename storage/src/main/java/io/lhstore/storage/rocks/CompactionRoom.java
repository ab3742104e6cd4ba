package io.lhstore.storage.rocks;

import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Keeps compactions within the free space. One that runs out of it stops all flushes, and with them all clean-up, until
 * the whole of it would fit. So jobs are {@linkplain JobSizes sized} for the room, one that does not fit is not begun or
 * is abandoned, and its work is then done {@linkplain PiecewiseCompaction in pieces}. See journal/tight-disk.md.
 */
final class CompactionRoom {
    private static final long OUT_OF_REACH_BYTES = 1L << 50;
    private static final long MAX_PIECE_BYTES = 1 << 30;

    /** A smaller table needs too little room to hold it back. */
    private static final long SMALL_TABLE_BYTES = 4 << 20;

    /** Tables that wait to be deleted may take this share of the free space. More are deleted at once. */
    private static final int FREE_PER_UNDELETED = 8;

    /** RocksDB tries a compaction that did not fit again after this time. */
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final RocksDB rocks;
    private final ManifestCopy manifestCopy;
    private final List<ColumnFamilyHandle> families;
    private final SstFileManager files;
    private final long stageBytes;
    private final JobSizes sizes;
    private final Path folder;
    private final Disk disk;
    private final SpareRoom spare;
    private final LongAdder pieces = new LongAdder();
    private final LongAdder abandoned = new LongAdder();
    private long backgroundErrors;
    private long spareReviewedFor;
    private long spareBytes;
    private long reviewedTableBytes;
    private volatile boolean isLastResort;

    CompactionRoom(
            RocksDB rocks,
            ManifestCopy manifestCopy,
            List<ColumnFamilyHandle> families,
            Tuning tuning,
            JobSizes sizes,
            Path folder,
            Disk disk) {
        this.rocks = rocks;
        this.manifestCopy = manifestCopy;
        this.families = families;
        this.sizes = sizes;
        this.folder = folder;
        this.disk = disk;
        spare = new SpareRoom(folder.resolveSibling("spare"), disk);
        files = tuning.files;
        stageBytes = tuning.stageBytes;
    }

    /** The next review takes the tables as grown, even if an old one was deleted meanwhile. */
    synchronized void flushed() {
        reviewedTableBytes = 0;
    }

    synchronized void review() throws RocksDBException, IOException {
        long tableBytes = files.getTotalSize();
        // Deletions may fill the disk before a compaction is due, and so before one is refused.
        if (tableBytes > reviewedTableBytes && disk.freeBytes() < stageBytes) {
            spare.release();
        }
        reviewedTableBytes = tableBytes;
        long free = disk.freeBytes();
        // RocksDB has only a limit that flushes must keep too. So that is set out of their reach, and compactions are
        // told to stay as far below it.
        files.setMaxAllowedSpaceUsage(files.getTotalSize() + free + OUT_OF_REACH_BYTES);
        files.setCompactionBufferSize(OUT_OF_REACH_BYTES + free - room(free));
        files.setDeleteRateBytesPerSecond(Tuning.deletedBytesPerSecond(tableBytes));
        files.setMaxTrashDBRatio((double) free / FREE_PER_UNDELETED / (double) (files.getTotalSize() + 1));
        if (free < Tuning.MOST_LEVEL0_TABLES * stageBytes && wouldRunOut(free)) {
            rocks.abortAllCompactions();
            rocks.resumeAllCompactions();
            abandoned.increment();
        }
        sizes.fit(free);
    }

    /** The rest is for flushes. Compactions get a share until one flush is left, since they free space. */
    private long room(long freeBytes) {
        long beyondOneFlush = Math.max(0, freeBytes - stageBytes);
        return isLastResort ? beyondOneFlush : Math.max(freeBytes - 2 * stageBytes, beyondOneFlush / 2);
    }

    /** Whether the running compactions have more left to write than is free, as after another program took the room. */
    private boolean wouldRunOut(long freeBytes) throws RocksDBException, IOException {
        if (rocks.getLongProperty("rocksdb.num-running-compactions") == 0) {
            return false;
        }
        List<LiveFileMetaData> tables = rocks.getLiveFilesMetaData();
        long inputs = tables.stream()
                .filter(LiveFileMetaData::beingCompacted)
                .mapToLong(LiveFileMetaData::size)
                .sum();
        long all = tables.stream().mapToLong(LiveFileMetaData::size).sum();
        return inputs > freeBytes && inputs - (Disk.bytesIn(folder) - all) > freeBytes;
    }

    /** For one thread. RocksDB counts each compaction that it refused for lack of room as an error. */
    void compactRefusedInPieces() throws RocksDBException, IOException {
        long errors = rocks.getLongProperty("rocksdb.background-errors");
        boolean goesOn = errors > backgroundErrors;
        backgroundErrors = errors;
        for (long end = System.nanoTime() + RETRY.toNanos(); goesOn && end - System.nanoTime() > 0; ) {
            goesOn = false;
            for (ColumnFamilyHandle family : families) {
                long room = Math.min(room(disk.freeBytes()) * 3 / 4, MAX_PIECE_BYTES);
                PiecewiseCompaction compaction = new PiecewiseCompaction(rocks, manifestCopy, family, room);
                if (compaction.step()) {
                    pieces.increment();
                    goesOn = true;
                } else if (compaction.largestTableBytes() > room) {
                    goesOn |= spare.release() || stepAsLastResort(family);
                }
            }
        }
    }

    /** The deletions themselves may have taken the margins. Nothing but this step can give any room back. */
    private boolean stepAsLastResort(ColumnFamilyHandle family) throws RocksDBException, IOException {
        isLastResort = true;
        try {
            review();
            boolean stepped = new PiecewiseCompaction(rocks, manifestCopy, family, room(disk.freeBytes())).step();
            pieces.add(stepped ? 1 : 0);
            return stepped;
        } finally {
            isLastResort = false;
            review();
        }
    }

    /** For the same thread. Holds what a piece of the largest table's size needs beyond the room of one flush. */
    void holdSpareRoom() throws RocksDBException, IOException {
        long tableBytes = rocks.getAggregatedLongProperty("rocksdb.live-sst-files-size");
        // Listing the tables holds up RocksDB, so it is done only once they have changed.
        if (tableBytes != spareReviewedFor) {
            spareReviewedFor = tableBytes;
            long largest = rocks.getLiveFilesMetaData().stream()
                    .mapToLong(LiveFileMetaData::size)
                    .max()
                    .orElse(0);
            long room = largest / 3 * 4 + 4;
            spareBytes = largest < SMALL_TABLE_BYTES ? 0 : room + Math.min(room, stageBytes);
        }
        spare.hold(spareBytes);
    }

    Map<String, Long> metrics() {
        return Map.of(
                "rows_first_level_bytes", sizes.firstLevelBytes(),
                "rows_compaction_pieces_total", pieces.sum(),
                "rows_compactions_abandoned_total", abandoned.sum());
    }
}
