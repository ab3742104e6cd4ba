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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Decides when and where value files are cleaned. Garbage may stay as far as the disk has room for it, which saves
 * moves, but the space of what was deleted or moved away is given back in any case. The range with the most garbage for
 * its live bytes goes first, one at a time. Its files get an {@link Evacuation}, or a {@link Punching} where that would
 * move much for little.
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
    private static final int FILES_IN_A_SURVEY = 32;
    private static final int LEAST_OWN_SHARE = 8;
    private static final Comparator<ValueFile> OLDEST_FIRST = Comparator.comparingInt(file -> file.id);
    private static final Comparator<ValueFile> BY_POSITION =
            Comparator.comparing(file -> file.range.first(), Long::compareUnsigned);

    /** For the list of blanks, and the file system's own records. */
    private static final long ROOM_TO_PUNCH_BYTES = 2 << 20;

    /** From this ratio on, moving costs no more than it frees, and leaves the files in one piece. */
    private static final double WORTH_MOVING = 2;

    /** The same on a tight disk, which has no room for the emptied files to wait in. */
    private static final double WORTH_MOVING_IF_TIGHT = 8;

    /** A punched file is emptied if it still takes so many times what is needed, and sooner if writes are refused. */
    private static final double WASTEFUL = 1.25;

    private final Database database;
    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;
    private final SizeSample sample;
    private final Census census;
    private final Disk disk;
    private final LongPredicate isExported;
    private final LongAdder bytesMoved = new LongAdder();
    private final Intake intake = new Intake();
    private @Nullable Cleaning running;
    private volatile long excessGarbage;
    private volatile long promisedBytes;

    /** From when the disk is short of room until it has plenty, whatever was removed is given back, at any price. */
    private boolean isPressed;

    // The large bytes that had ever been removed at the last look, and the newest file that may hold some of them.
    private long removedBytes = -1;
    private int lastFileWithRemovals;

    /** Whether its range may have more files. */
    private boolean isPartial;

    /** Those that have been punched since the last removal, and since the floor last freed more. */
    private final Set<ValueFile> punched = new HashSet<>();

    /** Punched files that are to be emptied once there is room, with the bytes that are needed in each. */
    private final Map<ValueFile, Long> wasteful = new LinkedHashMap<>();

    /** 0, or a stamp that the floor must pass for what a punching had to leave. */
    private long leftBelow;

    private long belowFloorAtPunching;

    /** @param isExported whether an open export may read values at a position, even ones that are gone for all others */
    public ValueCleaner(
            Database database,
            ValueLog values,
            VersionReader reader,
            RowWriter writer,
            SizeSample sample,
            Census census,
            Disk disk,
            LongPredicate isExported) {
        this.isExported = isExported;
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

    /** Whether files are being cleaned, or space waits for the floor. */
    public boolean isAtWork() {
        return running != null || !wastefulThatFit().isEmpty() || retiredBytes() > 0 || leftBelow != 0;
    }

    public void leaveRoom(long bytes) {
        promisedBytes = bytes;
    }

    /** Does a bounded amount of work. The stamp is the last change's. */
    public void clean(long floor, long stamp) throws RocksDBException {
        try {
            values.free(floor, disk.spareBytes());
            intake.observe(values.bytesWritten() - bytesMoved(), stamp, floor);
            followFloor(floor);
            census.refresh();
            if (running instanceof Punching && !canPunch()) {
                // A file with nothing to move can still be freed.
                running = null;
            }
            long budget = budgetBytes();
            while (budget > 0) {
                Cleaning cleaning = running == null ? begin() : running;
                if (cleaning == null) {
                    return;
                }
                budget = cleaning.advance(budget, disk.freeBytes() / 2, floor);
                running = cleaning;
                if (cleaning.isDone()) {
                    finish(cleaning);
                }
            }
        } catch (IOException e) {
            throw values.failure(e);
        }
    }

    /** What could not be punched dies as the floor rises, even if nothing more is written. */
    private void followFloor(long floor) {
        long died = intake.bytesBelowFloor() - belowFloorAtPunching;
        if (leftBelow != 0
                && running == null
                && (floor > leftBelow || died > Census.changeWorthCounting(sample.largeBytesAtMost()))) {
            leftBelow = floor > leftBelow ? 0 : leftBelow;
            belowFloorAtPunching += died;
            punched.clear();
            census.expire();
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

    private @Nullable Cleaning begin() {
        isPressed = sample.removedLargeBytes() > SLACK_BYTES && (isPressed ? disk.isTight() : disk.isShortOfRoom());
        List<ValueFile> toEmpty = wastefulThatFit();
        if (!toEmpty.isEmpty()) {
            return evacuate(List.of(toEmpty), neededBytesOf(toEmpty));
        }
        List<ValueFile> files = isPressed ? filesWithRemovals() : values.filesInUse();
        double worth = isPressed ? 0 : leastRatioToClean();
        Queue<Census.Candidate> ranking = census.ranking();
        for (Census.Candidate best; (best = ranking.peek()) != null && best.ratio() >= worth; ) {
            Range range = best.range();
            List<ValueFile> within = files.stream()
                    .filter(file -> covers(range, file.range) && !file.hasUnreadableValues())
                    .toList();
            List<List<ValueFile>> own = batchesOf(
                    within.stream().filter(file -> file.range.equals(range)).toList(), OLDEST_FIRST, FILES_AT_ONCE);
            if (own.isEmpty()) {
                ranking.remove();
                continue;
            }
            boolean mayMove = hasRoomToMove((long) (Census.weightOf(own.getFirst()) / best.ratio()));
            if (canPunch() && values.areMostlyLong() && !(mayMove && isWorthMoving(best, own, within))) {
                ranking.removeIf(candidate -> covers(range, candidate.range()));
                List<List<ValueFile>> batches = batchesOf(within, BY_POSITION, FILES_IN_A_SURVEY);
                return new Punching(database, values, reader, writer, isExported, batches);
            }
            if (!mayMove) {
                return null;
            }
            ranking.remove();
            return evacuate(own, best.liveBytes());
        }
        if (isPressed) {
            census.expire();
        }
        return null;
    }

    /** A batch from the range of the most wasteful file, or none if there is no room to move it. */
    private List<ValueFile> wastefulThatFit() {
        return wasteful.entrySet().stream()
                .min(Comparator.comparingDouble(left -> (double) left.getValue() / Census.weightOf(left.getKey())))
                .map(worst -> wasteful.keySet().stream()
                        .filter(file -> file.range.equals(worst.getKey().range))
                        .toList())
                .map(files -> batchesOf(files, OLDEST_FIRST, FILES_AT_ONCE).getFirst())
                .filter(batch -> hasRoomToMove(neededBytesOf(batch)))
                .orElse(List.of());
    }

    private long neededBytesOf(List<ValueFile> files) {
        return files.stream().mapToLong(file -> wasteful.getOrDefault(file, 0L)).sum();
    }

    private boolean canPunch() {
        return disk.freesPunchedPages() && disk.freeBytes() >= ROOM_TO_PUNCH_BYTES;
    }

    private static boolean covers(Range wide, Range narrow) {
        return wide.contains(narrow.first()) && wide.contains(narrow.last());
    }

    /** A few files from when the store was small would make each punching as wide as they are. */
    private boolean isWorthMoving(Census.Candidate candidate, List<List<ValueFile>> own, List<ValueFile> within) {
        return candidate.ratio() >= (disk.isTight() ? WORTH_MOVING_IF_TIGHT : WORTH_MOVING)
                || own.stream().mapToLong(Census::weightOf).sum() < Census.weightOf(within) / LEAST_OWN_SHARE
                || !Survey.isWorthwhile(database, within);
    }

    private boolean isWorthMoving(Punching.Left left) {
        long taken = left.file().takenBytes();
        boolean hasShortRecords = left.neededBytes() < (long) left.neededRecords() * ValueLog.LONG_RECORD_BYTES;
        double worth = disk.isShortOfRoom() ? WORTH_CLEANING : WASTEFUL;
        return left.file().length > Census.SPARSEST * left.neededBytes()
                || taken > (isPressed && hasShortRecords ? 1 : worth) * left.neededBytes();
    }

    private Evacuation evacuate(List<List<ValueFile>> batches, long liveBytes) {
        isPartial = batches.size() > 1;
        batches.getFirst().forEach(wasteful::remove);
        return new Evacuation(database, values, reader, writer, batches.getFirst(), liveBytes, bytesMoved);
    }

    /** The estimates can't tell a little garbage from none, so it is the files' age that brings the search to an end. */
    private List<ValueFile> filesWithRemovals() {
        long removed = sample.everRemovedLargeBytes();
        List<ValueFile> files = values.filesInUse();
        if (removed != removedBytes) {
            removedBytes = removed;
            punched.clear();
            lastFileWithRemovals =
                    files.stream().mapToInt(file -> file.id).max().orElse(0);
        }
        List<ValueFile> older = files.stream()
                .filter(file -> file.id <= lastFileWithRemovals && !punched.contains(file))
                .toList();
        if (older.isEmpty() && leftBelow == 0) {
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
        if (bytes <= SLACK_BYTES) {
            return true;
        }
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

    private void finish(Cleaning cleaning) {
        running = null;
        sample.forgetRemovedLargeBytes(cleaning.garbageBytes());
        if (cleaning instanceof Punching punching) {
            followUp(punching);
        } else if (isPartial) {
            census.expire();
        }
    }

    /** Has the files emptied that the punching has not done enough for. */
    private void followUp(Punching punching) {
        belowFloorAtPunching = intake.bytesBelowFloor();
        if (punching.hasLeftSome() && leftBelow == 0) {
            leftBelow = writer.skipStamp();
        }
        for (Punching.Left left : punching.left()) {
            if (isWorthMoving(left)) {
                wasteful.put(left.file(), left.neededBytes());
            } else {
                wasteful.remove(left.file());
            }
            if (isPressed) {
                punched.add(left.file());
            }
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
        return Math.max(0, Census.weightOf(values.filesInUse()) - sample.largeBytesAtMost());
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

    /** Each is as large as so many full files. A shard's are one batch as a rule, unlike those of a huge row or of format 1. */
    private List<List<ValueFile>> batchesOf(List<ValueFile> files, Comparator<ValueFile> order, int fullFiles) {
        List<List<ValueFile>> batches = new ArrayList<>();
        long left = 0;
        for (ValueFile file : files.stream().sorted(order).toList()) {
            if (left <= 0) {
                batches.add(new ArrayList<>());
                left = fullFiles * values.fileBytes();
            }
            batches.getLast().add(file);
            left -= Census.weightOf(file);
        }
        return batches;
    }
}
