package io.lhstore.storage.gc;

import io.lhstore.protocol.Range;
import io.lhstore.storage.memory.SizeSample;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.VersionReader;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Decides when and where value files are cleaned. Garbage may stay as far as the disk has room for it, which saves
 * moves, but the space of what was deleted or moved away is given back in any case. The range with the most garbage for
 * its live bytes goes first, one {@link Evacuation} at a time.
 */
public final class ValueCleaner {
    private static final long MIN_BYTES_PER_CALL = 1 << 20;
    private static final long MAX_BYTES_PER_CALL = 128 << 20;
    private static final long RETURNED_BYTES_PER_CALL = 48 << 20;

    /** So many bytes of keys and values are passed for each that is written. */
    private static final int PASSED_PER_WRITTEN = 8;

    private static final int CALLS_FOR_EXCESS = 256;
    private static final int HASTE = 4;

    private static final long SLACK_BYTES = 1 << 20;

    /** A store of up to this size may have twice as much garbage as live values, and a large one about as much. */
    private static final long SMALL_STORE_BYTES = 2L << 30;

    /** Space is given back from ranges whose files take at least so many times their live bytes. */
    private static final double WORTH_RETURNING = 1.2;

    private static final double WORTH_CLEANING = 1.1;

    private static final int FILES_AT_ONCE = 4;

    private final Database database;
    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;
    private final SizeSample sample;
    private final Census census;
    private final Disk disk;
    private final LongAdder bytesMoved = new LongAdder();
    private final Intake intake = new Intake();
    private @Nullable Evacuation running;
    private volatile long excessGarbage;
    private volatile long promisedBytes;

    /** From when the disk is short of room until it has plenty, whatever was removed is given back, at any price. */
    private boolean isPressed;

    // The large bytes that had ever been removed at the last look, and the newest file that may hold some of them.
    private long removedBytes = -1;
    private int lastFileWithRemovals;

    /** Whether its range may have more files. */
    private boolean isPartial;

    public ValueCleaner(
            Database database,
            ValueLog values,
            VersionReader reader,
            RowWriter writer,
            SizeSample sample,
            Census census,
            Disk disk) {
        this.database = database;
        this.values = values;
        this.reader = reader;
        this.writer = writer;
        this.sample = sample;
        this.census = census;
        this.disk = disk;
    }

    public long bytesMoved() {
        return bytesMoved.sum();
    }

    /** The garbage beyond what the disk has room for, which sets the pace. */
    public long excessGarbageBytes() {
        return excessGarbage;
    }

    /** Whether files are being emptied, or wait to be freed. */
    public boolean isAtWork() {
        return running != null || retiredBytes() > 0;
    }

    public void leaveRoom(long bytes) {
        promisedBytes = bytes;
    }

    /** Does a bounded amount of work. The stamp is the last change's. */
    public void clean(long floor, long stamp) throws RocksDBException {
        try {
            values.free(floor, disk.spareBytes());
            census.refresh();
            intake.observe(values.bytesWritten() - bytesMoved(), stamp, floor);
            long budget = budgetBytes();
            while (budget > 0) {
                Evacuation evacuation = running == null ? begin() : running;
                if (evacuation == null) {
                    return;
                }
                budget = evacuation.advance(budget, disk.freeBytes() / 2);
                running = evacuation;
                if (evacuation.isDone()) {
                    finish(evacuation);
                }
            }
        } catch (IOException e) {
            throw values.failure(e);
        }
    }

    /**
     * The pace follows what is written, so that the cleaner does not take a core from the commits at once. It rises with
     * the excess of garbage, and steeply as the spare space runs out.
     */
    private long budgetBytes() {
        long excess = Math.max(0, excessBytes());
        excessGarbage = excess;
        double haste = 1 + (double) HASTE * excess / Math.max(1, disk.spareBytes());
        double bytes = haste * (MIN_BYTES_PER_CALL + PASSED_PER_WRITTEN * intake.freshBytes())
                + (double) excess / CALLS_FOR_EXCESS
                + Math.min(sample.removedLargeBytes(), RETURNED_BYTES_PER_CALL);
        return (long) Math.min(bytes, (double) MAX_BYTES_PER_CALL);
    }

    private @Nullable Evacuation begin() {
        isPressed = sample.removedLargeBytes() > SLACK_BYTES && (isPressed ? disk.isTight() : disk.isShortOfRoom());
        List<ValueFile> files = isPressed ? filesWithRemovals() : values.filesInUse();
        double worth = isPressed ? 0 : leastRatioToClean();
        Queue<Census.Candidate> ranking = census.ranking();
        for (Census.Candidate best; (best = ranking.peek()) != null && best.ratio() >= worth; ) {
            List<ValueFile> oldest = oldestOf(best.range(), files);
            long toMove = (long) (ValueFile.bytesOf(oldest) / best.ratio());
            if (toMove > SLACK_BYTES && !hasRoomToMove(toMove)) {
                return null;
            }
            ranking.remove();
            if (!oldest.isEmpty()) {
                isPartial = ValueFile.bytesOf(oldest) >= FILES_AT_ONCE * values.fileBytes();
                return new Evacuation(database, values, reader, writer, oldest, best.liveBytes(), bytesMoved);
            }
        }
        if (isPressed) {
            census.expire();
        }
        return null;
    }

    /** The estimates can't tell a little garbage from none, so it is the files' age that brings the search to an end. */
    private List<ValueFile> filesWithRemovals() {
        long removed = sample.everRemovedLargeBytes();
        List<ValueFile> files = values.filesInUse();
        if (removed != removedBytes) {
            removedBytes = removed;
            lastFileWithRemovals =
                    files.stream().mapToInt(file -> file.id).max().orElse(0);
        }
        List<ValueFile> older =
                files.stream().filter(file -> file.id <= lastFileWithRemovals).toList();
        if (older.isEmpty()) {
            sample.forgetRemovedLargeBytes(Long.MAX_VALUE);
        }
        return older;
    }

    /**
     * Moves take space until the safe point passes them, and a snapshot may hold it for hours. So they pause before they
     * would make the node refuse writes. Once it does, they may use half of the reserve, or writers would take all the
     * space that they win back.
     */
    private boolean hasRoomToMove(long bytes) {
        long retired = retiredBytes();
        long free = disk.freeBytes();
        long spare = disk.spareBytes();
        if (promisedBytes > 0 && bytes > spare - promisedBytes) {
            // The job holds the safe point, so the move's space would return only after its end.
            return false;
        }
        if (retired == 0) {
            return 2 * bytes <= free;
        }
        boolean mayUseReserve = spare <= 0 || (isPressed && disk.isShortOfRoom());
        return mayUseReserve ? bytes <= (free + spare) / 2 : bytes + retired / 4 <= spare;
    }

    private void finish(Evacuation evacuation) {
        running = null;
        sample.forgetRemovedLargeBytes(evacuation.garbageBytes());
        if (isPartial) {
            census.expire();
        }
    }

    private double leastRatioToClean() {
        sample.forgetRemovedLargeBytes(sample.removedLargeBytes() - garbageBytes());
        if (excessBytes() > 0) {
            return WORTH_CLEANING;
        }
        return sample.removedLargeBytes() > SLACK_BYTES ? WORTH_RETURNING : Double.POSITIVE_INFINITY;
    }

    private long retiredBytes() {
        return values.bytes() - values.bytesInUse();
    }

    private long garbageBytes() {
        return Math.max(0, values.bytesInUse() - sample.largeBytesAtMost());
    }

    /**
     * Garbage may take half of the space that it and the retired files would leave, beyond the reserve and the largest
     * compaction. The rest is for the moves, and for other nodes on the same disk.
     */
    private long excessBytes() {
        long live = sample.largeBytesAtMost();
        long garbage = garbageBytes();
        long compaction = Math.min(sample.tableBytes(), database.jobSizes.firstLevelBytes());
        long room = (disk.spareBytes() - compaction + retiredBytes() + garbage) / 2;
        // Cleaning sooner than the floor lets go would free nothing, and a survey has to pass all that history.
        long most = live + Math.min(live, SMALL_STORE_BYTES) + intake.bytesAboveFloor();
        return garbage - Math.clamp(room, live / 8, most) - SLACK_BYTES;
    }

    /** A shard's files as a rule, and only a few of those of a huge row or of format 1. */
    private List<ValueFile> oldestOf(Range range, List<ValueFile> files) {
        List<ValueFile> oldest = new ArrayList<>();
        long left = FILES_AT_ONCE * values.fileBytes();
        for (ValueFile file :
                files.stream().sorted(Comparator.comparingInt(file -> file.id)).toList()) {
            if (left > 0 && file.range.equals(range) && !file.hasUnreadableValues()) {
                oldest.add(file);
                left -= file.length;
            }
        }
        return oldest;
    }
}
