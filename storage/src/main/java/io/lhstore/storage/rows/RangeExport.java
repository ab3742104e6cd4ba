package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.CommitMarker;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.Note;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.values.ValueLog;
import io.lhstore.storage.values.ValuesAhead;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A span at a RocksDB snapshot: key by key, each key's versions oldest first, then the markers, and then the holes. */
public final class RangeExport implements Rows.Export {
    /** As for {@link Rows#export}, {@link Rows#history} and {@link Rows#commits}. */
    public enum Contents {
        ALL,
        HISTORY,
        COMMITS
    }

    private static final int CHANGE_OVERHEAD_BYTES = 16;
    private static final int WINDOW_VERSIONS = 1024;

    private final Database database;
    private final VersionReader reader;
    private final ValueLog values;
    private final ValuesAhead valuesAhead;
    private final Range range;
    private final RowWriter.Pinned pinned;
    private final long safePoint;
    private final Contents contents;
    private final Consumer<RangeExport> onClose;

    /** Made on first use, so that the opening waits for neither a drain nor the disk. */
    private @Nullable Cursor cursor;

    /** What is left of the versions. */
    private Span keysLeft;

    private Span span;

    /** Where the markers go on. */
    private byte[] nextNote;

    private boolean hasGivenHoles;
    private boolean released;

    public RangeExport(
            Database database,
            VersionReader reader,
            ValueLog values,
            Span span,
            RowWriter.Pinned pinned,
            long safePoint,
            Contents contents,
            Consumer<RangeExport> onClose) {
        this.database = database;
        this.reader = reader;
        this.values = values;
        this.span = span;
        keysLeft = span;
        nextNote = span.from().toByteArray();
        range = span.positions();
        valuesAhead = new ValuesAhead(values, range);
        this.pinned = pinned;
        this.safePoint = safePoint;
        this.contents = contents;
        this.onClose = onClose;
    }

    /** A snapshot alone keeps neither older versions readable nor the files of large values. */
    public long floorLimit() {
        return Math.min(safePoint - 1, pinned.stamp() + 1);
    }

    public boolean mayReadValuesAt(long position) {
        return contents == Contents.ALL && range.contains(position);
    }

    @Override
    public List<RowChange> next(int bytes) {
        while (true) {
            List<RowChange> found = tryNext(bytes);
            if (found != null) {
                return found;
            }
        }
    }

    @Override
    public @Nullable List<RowChange> tryNext(int bytes) {
        return database.call(() -> Optional.ofNullable(read(Math.max(1, bytes))))
                .orElse(null);
    }

    private synchronized @Nullable List<RowChange> read(int bytes) throws RocksDBException {
        if (released) {
            throw new IllegalStateException("The export is closed");
        }
        Chunk chunk = new Chunk(bytes);
        database.salvaging(() -> fill(chunk));
        if (chunk.changes.isEmpty() && chunk.room <= 0) {
            return null;
        } else if (chunk.changes.isEmpty() && !hasGivenHoles) {
            hasGivenHoles = true;
            return List.copyOf(pinned.holes().holes().within(span));
        }
        return chunk.changes;
    }

    private static final class Chunk {
        final List<RowChange> changes = new ArrayList<>();

        /** Notes that are only passed take room too, or millions of them would be passed in one call. */
        long room;

        Chunk(long room) {
            this.room = room;
        }

        void add(RowChange change, ByteString key) {
            changes.add(change);
            room -= CHANGE_OVERHEAD_BYTES + (change instanceof Version version ? Stored.bytesOf(version) : key.size());
        }
    }

    /** After a failure it goes on with new iterators, and may give the last few versions or markers again. */
    private Chunk fill(Chunk chunk) throws RocksDBException {
        boolean isNew = cursor == null;
        if (cursor == null) {
            cursor = new Cursor(Staging.join(pinned.snapshot()));
        }
        try {
            if (isNew) {
                cursor.keys.seek(keysLeft.from());
            }
            while (addVersions(cursor, chunk)) {
                // Values that were lost have left their room to others.
            }
            addMarkers(cursor.notes, chunk);
            return chunk;
        } catch (RocksDBException e) {
            cursor.close();
            cursor = null;
            throw e;
        }
    }

    /** The disk reads the chunk's large values side by side. Returns false if no version was left. */
    private boolean addVersions(Cursor from, Chunk chunk) throws RocksDBException {
        List<Stored> found = new ArrayList<>();
        try {
            Stored stored;
            for (long room = chunk.room; room > 0 && (stored = from.nextVersion()) != null; ) {
                found.add(stored);
                room -= CHANGE_OVERHEAD_BYTES
                        + stored.key.size()
                        + (contents == Contents.ALL ? stored.valueBytes() : 0);
                if (stored.isLarge() && contents == Contents.ALL) {
                    valuesAhead.willRead(stored.address(), stored.key, stored.valueBytes());
                }
            }
        } finally {
            found.forEach(stored -> add(stored, chunk));
        }
        return !found.isEmpty();
    }

    private void add(Stored stored, Chunk chunk) {
        RowChange change = switch (contents) {
            case ALL -> stored.load(values);
            case HISTORY -> stored.withoutValue();
            case COMMITS -> stored.withoutValue().marker();
        };
        if (change != null) {
            chunk.add(change, stored.key);
        } else if (!pinned.holes().holes().cover(stored.key, stored.commit())) {
            reader.noteLost(stored);
        }
    }

    private void addMarkers(RocksIterator notes, Chunk chunk) throws RocksDBException {
        for (; contents != Contents.COMMITS && chunk.room > 0 && Database.hasEntry(notes); notes.next()) {
            nextNote = notes.key();
            Note note = Note.decode(nextNote);
            if (Long.compareUnsigned(Keys.position(note.key()), span.positions().last()) > 0) {
                return;
            } else if (note.kind() != Note.Kind.DELETION && span.contains(note.key())) {
                chunk.add(
                        note.kind() == Note.Kind.ROLLBACK
                                ? new RollbackMarker(note.key(), note.time())
                                : new CommitMarker(
                                        note.key(),
                                        note.time(),
                                        Note.commitIn(notes.value()),
                                        Note.footprintIn(notes.value())),
                        note.key());
            } else {
                chunk.room -= CHANGE_OVERHEAD_BYTES + nextNote.length;
            }
        }
    }

    @Override
    public synchronized void endAt(ByteString key) {
        span = span.endingAt(key);
    }

    @Override
    public void close() {
        database.ifOpen(this::release);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Where the drain failed, there is no snapshot to release.
    public synchronized void release() {
        if (!released) {
            released = true;
            if (cursor != null) {
                cursor.close();
            }
            pinned.snapshot().thenAccept(database.rocks::releaseSnapshot);
            onClose.accept(this);
        }
    }

    private final class Cursor {
        private final Snapshot snapshot;
        private final Slice notesEnd = new Slice(Database.after(range.last()));
        private final ReadOptions notesOptions = new ReadOptions().setIterateUpperBound(notesEnd);
        private final StoredVersions keys;
        private final RocksIterator notes;

        private ByteString key = ByteString.EMPTY;

        /** The key's next versions, oldest first. Large values are not loaded yet. */
        private final Deque<Stored> window = new ArrayDeque<>();

        /** RocksDB finds versions only from newer to older. These are the last stamps of the key's other windows. */
        private final LongArrayList laterWindows = new LongArrayList();

        Cursor(Snapshot snapshot) {
            this.snapshot = snapshot;
            keys = new StoredVersions(database, View.NEWEST, range.last(), snapshot);
            notes = database.rocks.newIterator(database.notes, notesOptions.setSnapshot(snapshot));
            notes.seek(nextNote);
        }

        @Nullable
        Stored nextVersion() throws RocksDBException {
            // A window is empty if its versions were in a block that has been blanked since.
            while (window.isEmpty()) {
                if (!laterWindows.isEmpty()) {
                    walkBackFrom(reader.at(key, laterWindows.popLong(), snapshot), false);
                } else if (!nextKey()) {
                    return null;
                }
            }
            return window.removeFirst();
        }

        /** Only a key with several entries takes lookups. */
        private boolean nextKey() throws RocksDBException {
            ByteString next = keys.key();
            if (next == null || !span.contains(next)) {
                return false;
            }
            key = next;
            keysLeft = keysLeft.startingAt(key);
            Stored newest = Objects.requireNonNull(keys.next(key)).version();
            if (keys.skip(key)) {
                walkBackFrom(newest, true);
            } else if (newest != null) {
                window.add(newest);
            }
            return true;
        }

        /** Fills the window. On the way to the oldest version, it keeps of each full window only where it began. */
        private void walkBackFrom(@Nullable Stored newest, boolean toOldest) throws RocksDBException {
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
                version = version.commit() < safePoint ? null : reader.at(key, version.stamp() - 1, snapshot);
            }
        }

        void close() {
            keys.close();
            notes.close();
            notesOptions.close();
            notesEnd.close();
        }
    }
}
