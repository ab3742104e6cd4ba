package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.CommitMarker;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.storage.record.Note;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.values.ValueLog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * A range at a RocksDB snapshot: key by key, each key's versions oldest first, and then the markers. That holds the whole
 * node's floor, so a copy moves on to newer snapshots as the safe point rises.
 */
public final class RangeExport implements Rows.Export {
    public enum Kind {
        EXACT,
        COPY,
        COMMITS
    }

    private record Basis(RowWriter.Pinned pinned, long safePoint) {}

    /** How far the safe point rises before a copy moves on, which takes a drain. */
    private static final long RENEWAL = Timestamps.ofMillis(5000);

    private static final long SLACK_BYTES = 1 << 20;
    private static final int CHANGE_OVERHEAD_BYTES = 16;
    private static final int WINDOW_VERSIONS = 1024;

    private final Database database;
    private final VersionReader reader;
    private final ValueLog values;
    private final Range range;
    private final RowWriter writer;
    private final Kind kind;
    private final LongSupplier safePoint;
    private final LongSupplier liveBytes;
    private final long firstBytes;
    private final Consumer<RangeExport> onClose;

    private volatile Basis basis;

    /** Made on first use, so that the opening waits for neither a drain nor the disk. */
    private @Nullable Cursor cursor;

    /** After so many more it stays on its snapshot, or it could chase the writers for ever. */
    private long renewableBytes;

    private boolean released;

    public RangeExport(
            Database database,
            VersionReader reader,
            ValueLog values,
            RowWriter writer,
            Range range,
            Kind kind,
            LongSupplier liveBytes,
            LongSupplier safePoint,
            Consumer<RangeExport> onClose) {
        this.database = database;
        this.reader = reader;
        this.values = values;
        this.range = range;
        this.writer = writer;
        this.safePoint = safePoint;
        this.kind = kind;
        this.liveBytes = liveBytes;
        firstBytes = liveBytes.getAsLong();
        renewableBytes = kind == Kind.COPY ? 2 * firstBytes + SLACK_BYTES : 0;
        this.onClose = onClose;
        basis = new Basis(writer.pin(), safePoint.getAsLong());
    }

    /** A snapshot alone keeps neither older versions readable nor the files of large values. */
    public long floorLimit() {
        Basis now = basis;
        return Math.min(now.safePoint - 1, now.pinned.stamp() + 1);
    }

    public boolean mayReadValuesAt(long position) {
        return kind != Kind.COMMITS && range.contains(position);
    }

    @Override
    public List<RowChange> next(int bytes) {
        return database.call(() -> read(Math.max(1, bytes)));
    }

    private synchronized List<RowChange> read(int bytes) throws RocksDBException {
        if (released) {
            throw new IllegalStateException("The export is closed");
        }
        if (cursor == null) {
            cursor = new Cursor(Database.startOf(range), Database.startOf(range));
        }
        boolean commitsOnly = kind == Kind.COMMITS;
        boolean renews = renewableBytes > 0 && safePoint.getAsLong() - basis.safePoint >= RENEWAL && !hasGrown();
        List<RowChange> changes = new ArrayList<>();
        long size = 0;
        while (size < bytes) {
            if (renews && cursor.isBetweenKeys()) {
                cursor = renewed(cursor);
                renews = false;
            }
            Stored stored = cursor.nextVersion();
            if (stored == null) {
                break;
            }
            RowChange change =
                    commitsOnly ? new CommitMarker(stored.key, stored.start(), stored.commit()) : load(stored);
            changes.add(change);
            size += CHANGE_OVERHEAD_BYTES
                    + (change instanceof Version version ? Stored.bytesOf(version) : stored.key.size());
        }
        for (; !commitsOnly && size < bytes && Database.hasEntry(cursor.notes); cursor.notes.next()) {
            Note note = Note.decode(cursor.notes.key());
            if (note.kind() != Note.Kind.DELETION) {
                changes.add(
                        note.kind() == Note.Kind.ROLLBACK
                                ? new RollbackMarker(note.key(), note.time())
                                : new CommitMarker(note.key(), note.time(), Note.commitIn(cursor.notes.value())));
                size += CHANGE_OVERHEAD_BYTES + note.key().size();
            }
        }
        renewableBytes -= size;
        return changes;
    }

    /** The log brings what has been added, so a newer snapshot would send it twice. */
    private boolean hasGrown() {
        return liveBytes.getAsLong() > firstBytes + firstBytes / 4 + SLACK_BYTES;
    }

    /** After a clear, only the old snapshot still has the range. */
    private Cursor renewed(Cursor old) throws RocksDBException {
        byte[] end = Database.after(range.last());
        boolean hasKeys = Database.hasEntry(old.keys);
        byte[] keysFrom = hasKeys ? old.keys.key() : end;
        // Commit markers stand in for versions that have gone meanwhile, so none may be skipped while versions are to
        // come.
        byte[] notesFrom = hasKeys ? Database.startOf(range) : Database.hasEntry(old.notes) ? old.notes.key() : end;
        long newSafePoint = safePoint.getAsLong();
        RowWriter.Pinned before = basis.pinned;
        RowWriter.Pinned pinned = writer.pinUnlessCleared(range, before.stamp());
        if (pinned == null) {
            return old;
        }
        old.close();
        cursor = null;
        basis = new Basis(pinned, newSafePoint);
        release(before);
        return new Cursor(keysFrom, notesFrom);
    }

    private Version load(Stored stored) {
        Version version = stored.load(values);
        if (version == null) {
            throw VersionReader.lostValue();
        }
        return version;
    }

    @Override
    public void close() {
        database.ifOpen(this::release);
    }

    public synchronized void release() {
        if (!released) {
            released = true;
            if (cursor != null) {
                cursor.close();
            }
            release(basis.pinned);
            onClose.accept(this);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Where the drain failed, there is no snapshot to release.
    private void release(RowWriter.Pinned pinned) {
        pinned.snapshot().thenAccept(database.rocks::releaseSnapshot);
    }

    private final class Cursor {
        private final Snapshot snapshot = Staging.join(basis.pinned.snapshot());
        private final View view;
        private final Slice notesEnd = new Slice(Database.after(range.last()));
        private final ReadOptions notesOptions = new ReadOptions().setIterateUpperBound(notesEnd);
        private final RocksIterator keys;
        private final RocksIterator notes;

        private ByteString key = ByteString.EMPTY;

        /** The key's next versions, oldest first. Large values are not loaded yet. */
        private final Deque<Stored> window = new ArrayDeque<>();

        /** RocksDB finds versions only from newer to older. These are the last stamps of the key's other windows. */
        private final LongArrayList laterWindows = new LongArrayList();

        Cursor(byte[] keysFrom, byte[] notesFrom) {
            view = View.until(Database.after(range.last()), snapshot);
            keys = database.rocks.newIterator(view.options.setFillCache(false));
            notes = database.rocks.newIterator(database.notes, notesOptions.setSnapshot(snapshot));
            keys.seek(keysFrom);
            notes.seek(notesFrom);
        }

        boolean isBetweenKeys() {
            return window.isEmpty() && laterWindows.isEmpty();
        }

        @Nullable
        Stored nextVersion() throws RocksDBException {
            if (window.isEmpty()) {
                if (!laterWindows.isEmpty()) {
                    walkBackFrom(Objects.requireNonNull(reader.at(key, laterWindows.popLong(), snapshot)), false);
                } else if (Database.hasEntry(keys)) {
                    key = UnsafeByteOperations.unsafeWrap(keys.key());
                    walkBackFrom(new Stored(key, keys.value()), true);
                    keys.next();
                } else {
                    return null;
                }
            }
            return window.removeFirst();
        }

        /** Fills the window. On the way to the oldest version, it keeps of each full window only where it began. */
        private void walkBackFrom(Stored newest, boolean toOldest) throws RocksDBException {
            for (Stored version = newest; version != null; ) {
                // A version whose value was moved is there twice, and the later copy counts.
                if (window.isEmpty() || window.getFirst().commit() != version.commit()) {
                    if (window.size() == WINDOW_VERSIONS) {
                        if (!toOldest) {
                            return;
                        }
                        laterWindows.push(window.getLast().stamp());
                        window.clear();
                    }
                    window.addFirst(version);
                }
                version = version.commit() < basis.safePoint ? null : reader.at(key, version.stamp() - 1, snapshot);
            }
        }

        void close() {
            keys.close();
            notes.close();
            view.close();
            notesOptions.close();
            notesEnd.close();
        }
    }
}
