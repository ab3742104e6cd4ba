package io.lhstore.storage;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.kept.KeptChunks;
import io.lhstore.storage.kept.KeptFiles;
import io.lhstore.storage.log.SegmentedLog;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.parity.ParityFile;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.ReadOnlyVersions;
import io.lhstore.storage.rocks.State;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.salvage.HoleLedger;
import io.lhstore.storage.salvage.LostKeys;
import io.lhstore.storage.salvage.SavedHoles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads the sound rows of {@link DamagedData}, which needs neither its log nor its checkpoint, or of one of the {@link KeptFiles}. */
public final class Rescue {
    public interface Reader {
        /** A key's newest version that had reached the rows. It is no deletion. */
        void read(Version version) throws IOException;

        void lostValue(ByteString key);

        /** Some keys in these positions are unreadable. */
        void lostKeys(Range range);

        /** For this reason, any key may be missing, or have been deleted or overwritten long before the fault. */
        void doubt(String reason);
    }

    private Rescue() {}

    public static void read(Path contents, Range range, Reader reader) throws IOException {
        KeptRows.Copy copy = KeptFiles.copyIn(contents);
        if (copy != null && Disk.exists(contents)) {
            readKept(contents, Span.of(range).within(Span.of(copy.range())), reader);
            return;
        }
        Path tables = contents.resolve(RocksRows.INDEX);
        if (!Disk.exists(tables)) {
            throw new IOException(contents + " has no rows: name a folder such as `damaged` in a node's data folder");
        }
        FormatFile format = Disk.exists(contents.resolve(FormatFile.NAME)) ? FormatFile.read(contents) : null;
        try (ReadOnlyVersions versions = new ReadOnlyVersions(tables);
                View view = View.until(Database.after(range.last()), null)) {
            Path values = contents.resolve(RocksRows.VALUES);
            Holes holes = examine(contents, format, versions, reader);
            for (Span span : LostKeys.beside(tables)) {
                holes = holes.with(new Hole(span, Long.MAX_VALUE));
            }
            holes.within(Span.of(range)).stream()
                    .filter(hole -> !hole.span().isOneKey())
                    .forEach(hole -> reader.lostKeys(hole.span().positions()));
            for (Range rest = range; rest != null; ) {
                try (RocksIterator keys = versions.rocks.newIterator(view.options.setFillCache(false))) {
                    long reached = rest.first();
                    for (keys.seek(Database.startOf(rest)); keys.isValid(); keys.next()) {
                        Stored stored = new Stored(ByteString.copyFrom(keys.key()), keys.value());
                        reached = Keys.position(stored.key);
                        pass(stored, values, holes, reader);
                    }
                    rest = isSound(keys) ? null : skipDamage(versions, view, new Range(reached, range.last()), reader);
                }
            }
        } catch (RocksDBException | DamagedException e) {
            throw new IOException("cannot read the list of tables in " + tables + ": " + e.getMessage(), e);
        }
    }

    /** Returns the holes that are known, and tells the reader why the rows may lack more. */
    private static Holes examine(Path contents, @Nullable FormatFile format, ReadOnlyVersions versions, Reader reader)
            throws IOException {
        // RocksDB takes a cut for a torn end, and shows the tables of that time.
        if (new ParityFile(contents)
                .cutFiles().stream()
                        .anyMatch(file -> file.getFileName().toString().startsWith("MANIFEST"))) {
            reader.doubt("the list of tables is cut short");
        }
        try {
            // A start that met the cut has written a new list, so that only the log still tells.
            Path log = contents.resolve(DataFolder.LOG);
            if (format != null
                    && Disk.exists(log)
                    && SegmentedLog.hasDroppedAfter(versions.sequence(), log, format.salt())) {
                reader.doubt("the tables are older than the start of the log");
            }
        } catch (RocksDBException | IOException e) {
            reader.doubt("the tables can't be compared with the log (" + e.getMessage() + ")");
        }
        try {
            if (SavedHoles.areForgotten(contents, versions.read(State.PROGRESS))) {
                reader.doubt("the tables are older than the last mend");
            }
            return new Holes(HoleLedger.decode(versions.read(State.HOLES)));
        } catch (RocksDBException e) {
            reader.doubt("the list of keys that were damaged earlier is unreadable");
            return Holes.NONE;
        }
    }

    /** The holes come last, so it takes two passes. */
    private static void readKept(Path file, Span span, Reader reader) throws IOException {
        Holes holes = Holes.NONE;
        for (RowChange row : rowsOf(file, span)) {
            holes = row instanceof Hole hole ? holes.with(hole) : holes;
        }
        for (Hole hole : holes.list()) {
            if (hole.span().isOneKey()) {
                reader.lostValue(hole.span().from());
            } else {
                reader.lostKeys(hole.span().positions());
            }
        }
        Version newest = null;
        for (RowChange row : rowsOf(file, span)) {
            if (row instanceof Version version) {
                if (newest != null && !newest.key().equals(version.key())) {
                    passIfWhole(newest, holes, reader);
                }
                newest = version;
            }
        }
        passIfWhole(newest, holes, reader);
    }

    private static Iterable<RowChange> rowsOf(Path file, Span span) {
        return () -> {
            KeptChunks chunks = new KeptChunks(file, span);
            return Stream.generate(() -> chunks.next(1))
                    .takeWhile(chunk -> !chunk.isEmpty())
                    .flatMap(List::stream)
                    .iterator();
        };
    }

    private static void passIfWhole(@Nullable Version version, Holes holes, Reader reader) throws IOException {
        if (version != null && version.value() != null && holes.isWholeFrom(version.key(), version.commit())) {
            reader.read(version);
        }
    }

    private static void pass(Stored stored, Path values, Holes holes, Reader reader) throws IOException {
        Version version = holes.isWholeFrom(stored.key, stored.commit()) ? stored.loadFrom(values) : null;
        if (version == null) {
            reader.lostValue(stored.key);
        } else if (version.value() != null) {
            reader.read(version);
        }
    }

    /** Returns the rest of the range from the first position that can be read, which it finds by halving. */
    private static @Nullable Range skipDamage(ReadOnlyVersions versions, View view, Range range, Reader reader) {
        long bad = range.first();
        long good = bad;
        for (long step = 1; good == bad; step *= 2) {
            if (bad == range.last()) {
                reader.lostKeys(range);
                return null;
            }
            good = Long.compareUnsigned(range.last() - bad, step) < 0 ? range.last() : bad + step;
            bad = canSeek(versions, view, good) ? bad : good;
        }
        while (good - bad != 1) {
            long middle = bad + ((good - bad) >>> 1);
            if (canSeek(versions, view, middle)) {
                good = middle;
            } else {
                bad = middle;
            }
        }
        reader.lostKeys(new Range(range.first(), bad));
        return new Range(good, range.last());
    }

    private static boolean canSeek(ReadOnlyVersions versions, View view, long position) {
        try (RocksIterator keys = versions.rocks.newIterator(view.options)) {
            keys.seek(Keys.startOf(position).toByteArray());
            return isSound(keys);
        }
    }

    private static boolean isSound(RocksIterator keys) {
        try {
            keys.status();
            return true;
        } catch (RocksDBException e) {
            return false;
        }
    }
}
