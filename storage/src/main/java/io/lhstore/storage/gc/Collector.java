package io.lhstore.storage.gc;

import io.lhstore.protocol.RowMarks;
import io.lhstore.protocol.Timestamps;
import io.lhstore.storage.memory.SizeSample;
import io.lhstore.storage.names.NameKeys;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.record.Note;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.NativeLibrary;
import io.lhstore.storage.rows.DeadRanges;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.VersionReader;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets go of what the safe point has passed. Old versions cost nothing here: compactions drop them as they go. */
public final class Collector {
    private static final Logger LOG = LoggerFactory.getLogger(Collector.class);
    private static final int NOTES_PER_CALL = 40_000;
    private static final long SWEEP_MILLIS = 10_000;
    private static final int NOTES_PER_MILLI_OF_REST = 50;

    private final Database database;
    private final RowWriter writer;
    private final VersionReader reader;
    private final Tombstones tombstones;

    /** Reads below this stamp are refused, and RocksDB keeps only each key's last version below it. */
    private long floor;

    /** Where the sweep of the notes goes on, or null between sweeps. */
    private byte @Nullable [] cursor;

    // Of the last sweep: the safe point and the last stamp when it began, and how many notes it left.
    private long sweptAt;
    private long sweptStamp;
    private long sweptDeletionsFrom;

    private long sweptFloor;
    private long notesLeft;

    /** The floor at the beginning of the last sweep that has ended. */
    private volatile long finishedFloor;

    public Collector(
            Database database, RowWriter writer, VersionReader reader, SizeSample sample, DeadRanges dead, Disk disk) {
        tombstones = new Tombstones(sample, dead, disk);
        this.database = database;
        this.writer = writer;
        this.reader = reader;
    }

    /** Returns a floor that is durable, which is this one unless RocksDB refused it. */
    public long raiseFloor(long stamp) {
        if (stamp > floor) {
            String error = NativeLibrary.raiseHistoryFloor(database.rocks, database.versions, Stored.stampBytes(stamp));
            if (error == null) {
                floor = stamp;
                reader.refuseBelow(stamp);
                database.ages.observeFloor(stamp);
            } else {
                // It is higher already, from before a restart, or the disk is full. Worse trouble also fails writes.
                LOG.debug("The history floor stays below {}: {}", stamp, error);
            }
        }
        return floor;
    }

    /** The notes that were staged below the safe point must have been drained. */
    public void sweepNotes(long safePoint, long commitsFrom, long deletionsFrom) throws RocksDBException {
        reader.observeSafePoint(safePoint);
        if (cursor == null && isSweepDue(safePoint, deletionsFrom)) {
            cursor = new byte[0];
            sweptAt = safePoint;
            sweptDeletionsFrom = deletionsFrom;
            sweptFloor = floor;
            notesLeft = 0;
            sweptStamp = writer.stamp();
            tombstones.review(sweptStamp);
        }
        long room = cursor == null ? 0 : tombstones.roomBytes();
        if (room == 0) {
            return;
        }
        try (Slice end = new Slice(NameKeys.start());
                ReadOptions options = new ReadOptions().setIterateUpperBound(end);
                RocksIterator notes = database.rocks.newIterator(database.notes, options)) {
            notes.seek(cursor);
            for (int seen = 0; seen < NOTES_PER_CALL && room > 0 && Database.hasEntry(notes); seen++, notes.next()) {
                Note note = Note.decode(notes.key());
                long keptFrom = switch (note.kind()) {
                    case COMMIT -> commitsFrom;
                    case DELETION -> RowMarks.isNeverAskedFor(note.key()) ? floor + 1 : deletionsFrom;
                    case ROLLBACK -> safePoint;
                };
                if (note.time() >= keptFrom) {
                    notesLeft++;
                    continue;
                }
                long expired = writer.expire(note);
                if (expired != 0) {
                    room -= tombstones.count(note.key(), expired);
                }
            }
            cursor = Database.hasEntry(notes) ? notes.key() : null;
        }
        if (cursor == null) {
            tombstones.sweptBelow(sweptDeletionsFrom, sweptFloor);
            finishedFloor = sweptFloor;
        }
    }

    /** Whether some deletion is yet to be swept below the floor. */
    public boolean hasDeletionsAhead() {
        return writer.lastDeletionStamp() > finishedFloor;
    }

    /** The more notes are waiting, the rarer the sweeps, which keeps a long retention time cheap. */
    private boolean isSweepDue(long safePoint, long deletionsFrom) {
        long rest = Timestamps.ofMillis(SWEEP_MILLIS + notesLeft / NOTES_PER_MILLI_OF_REST);
        boolean holdEnded = sweptDeletionsFrom < Math.min(sweptAt, deletionsFrom);
        // Only after a far commit is the floor ahead of the safe point, and it then rises by itself.
        boolean floorLeapt = floor > Math.max(safePoint, sweptFloor);
        return holdEnded || floorLeapt || safePoint > Math.min(sweptAt + rest, Math.max(sweptAt, sweptStamp));
    }
}
