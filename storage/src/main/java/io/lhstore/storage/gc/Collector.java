package io.lhstore.storage.gc;

import io.lhstore.storage.record.Note;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.NativeLibrary;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.VersionReader;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets go of what the safe point has passed. Old versions cost nothing here: compactions drop them as they go. */
public final class Collector {
    private static final Logger LOG = LoggerFactory.getLogger(Collector.class);
    private static final int NOTES_PER_CALL = 20_000;

    private final Database database;
    private final RowWriter writer;
    private final VersionReader reader;

    /** Reads below this stamp are refused, and RocksDB keeps only each key's last version below it. */
    private long floor;

    /** Where the sweep of the notes goes on, or null between sweeps. */
    private byte @Nullable [] cursor;

    /** The next sweep waits until all that the last one saw has expired, so each note is visited about twice. */
    private long nextSweep;

    public Collector(Database database, RowWriter writer, VersionReader reader) {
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
            } else {
                // It is higher already, from before a restart, or the disk is full. Worse trouble also fails writes.
                LOG.debug("The history floor stays below {}: {}", stamp, error);
            }
        }
        return floor;
    }

    public void sweepNotes(long safePoint) throws RocksDBException {
        if (cursor == null && safePoint > nextSweep) {
            cursor = new byte[0];
            nextSweep = Math.max(safePoint, writer.stamp());
        }
        if (cursor == null) {
            return;
        }
        try (RocksIterator notes = database.rocks.newIterator(database.notes)) {
            notes.seek(cursor);
            for (int seen = 0; seen < NOTES_PER_CALL && Database.hasEntry(notes); seen++, notes.next()) {
                Note note = Note.decode(notes.key());
                if (note.time() < safePoint) {
                    writer.expire(note);
                }
            }
            cursor = Database.hasEntry(notes) ? notes.key() : null;
        }
    }
}
