package io.lhstore.storage.gc;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.Stride;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.values.ValueFile;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** One pass over the keys of a range, which finds the newest versions that point into some value files. */
public final class Survey {
    /** What a lookup counts for, in the bytes that a job may pass. */
    public static final int LOOKUP_BYTES = 8 << 10;

    /** A lookup costs about as much as surveying this many times the bytes of a value. */
    private static final int SURVEYED_PER_FILE_BYTE = 8;

    private static final int READ_BYTES = 256 << 10;

    /** To ask for a key's length alone. */
    private static final byte[] NO_BYTES = {};

    private final Database database;
    private final Range range;
    private final boolean keepsOnlyPlaces;

    /** It has an entry for each file. */
    private final Int2ObjectMap<LongArrayList> places = new Int2ObjectOpenHashMap<>();

    /** From an address to where its version's start and commit are in {@link #times}. */
    private final Long2IntOpenHashMap found = new Long2IntOpenHashMap();

    private final LongArrayList times = new LongArrayList();

    /** One for each two of {@link #times}. */
    private final List<ByteString> footprints = new ArrayList<>();

    /** Where the pass goes on, or null once it is done. */
    private @Nullable ByteString cursor;

    private Survey(Database database, List<ValueFile> files, boolean keepsOnlyPlaces) {
        this.database = database;
        this.keepsOnlyPlaces = keepsOnlyPlaces;
        range = rangeOf(files);
        files.forEach(file -> places.put(file.id, new LongArrayList()));
        cursor = Keys.startOf(range.first());
        found.defaultReturnValue(-1);
    }

    /** For files of one range. Null if it is so wide that looking up their keys costs less, as with format 1's. */
    public static @Nullable Survey ifWorthwhile(Database database, List<ValueFile> files) {
        return isWorthwhile(database, files) ? new Survey(database, files, false) : null;
    }

    static boolean isWorthwhile(Database database, List<ValueFile> files) {
        return database.tableBytesIn(rangeOf(files)) <= SURVEYED_PER_FILE_BYTE * ValueFile.takenBytesOf(files);
    }

    /** The same for files of any ranges. It keeps only {@link #placesIn}, which take a tenth of the memory. */
    static @Nullable Survey ofPlaces(Database database, List<ValueFile> files) {
        return isWorthwhile(database, files) ? new Survey(database, files, true) : null;
    }

    private static Range rangeOf(List<ValueFile> files) {
        return new Range(
                files.stream()
                        .map(file -> file.range.first())
                        .min(Long::compareUnsigned)
                        .orElseThrow(),
                files.stream()
                        .map(file -> file.range.last())
                        .max(Long::compareUnsigned)
                        .orElseThrow());
    }

    /** For each record that it has found in the file, in order, its offset above its length. */
    long[] placesIn(ValueFile file) {
        return places.get(file.id).longStream().sorted().toArray();
    }

    public boolean found(long address) {
        return found.containsKey(address);
    }

    public boolean isDone() {
        return cursor == null;
    }

    boolean foundNothing() {
        return found.isEmpty();
    }

    /** Passes about so many bytes of keys and versions, and returns what is left of them. */
    public long advance(long budget) throws RocksDBException {
        ByteString from = Objects.requireNonNull(cursor);
        Stride stride = Stride.of(database, from, range.last(), budget);
        try (View view = View.until(Database.after(stride.last()), null);
                RocksIterator keys = database.rocks.newIterator(
                        view.options.setFillCache(false).setReadaheadSize(READ_BYTES))) {
            byte[] buffer = new byte[Stored.MAX_BYTES];
            Stored version = new Stored(ByteString.EMPTY, buffer);
            for (keys.seek(from.toByteArray()); budget > 0 && Database.hasEntry(keys); keys.next()) {
                budget -= 2 * Stored.HEADER_BYTES + keys.value(buffer);
                LongArrayList inFile = version.isLarge() ? places.get(ValueFile.idOf(version.address())) : null;
                if (inFile != null && keepsOnlyPlaces) {
                    int bytes = ValueFile.HEADER_BYTES + keys.key(NO_BYTES) + version.valueBytes();
                    inFile.add((version.address() << Integer.SIZE) | bytes);
                } else if (inFile != null) {
                    found.put(version.address(), times.size());
                    times.add(version.start());
                    times.add(version.commit());
                    footprints.add(version.footprint());
                }
            }
            cursor = Database.hasEntry(keys) ? ByteString.copyFrom(keys.key()) : stride.next();
        }
        return cursor == null ? budget : Math.min(budget, 0);
    }

    /** The record's version, if it was its key's newest when the pass came by. */
    @Nullable
    Version versionOf(ValueFile.Entry record) {
        int at = found.get(record.address());
        return at < 0
                ? null
                : new Version(
                        record.key(), times.getLong(at), times.getLong(at + 1), record.value(), footprints.get(at / 2));
    }
}
