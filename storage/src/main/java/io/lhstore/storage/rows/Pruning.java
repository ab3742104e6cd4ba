package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.NativeLibrary;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.rows.StoredVersions.Entry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * One pass over a range, for the versions that no read can reach although the floor keeps them: those that were cleared,
 * or replaced by a version whose commit is below the safe point and whose stamp is not, as in a copy. Each gets a
 * tombstone with its own stamp, and compactions then drop it whatever the floor.
 *
 * <p>A lookup ends in the newest table that has the key. So the same batch writes the key's later versions again. If they
 * are too many, {@link LongBurials} does it.
 */
public final class Pruning {
    /** The node's writes wait while a batch is made. */
    private static final int KEYS_PER_BATCH = 256;

    private static final int BYTES_PER_BATCH = 1 << 20;

    /** The range as RocksDB shows it at a stamp. Before {@link View#NEWEST}, all of that was cleared. */
    private record Layer(Range range, long stamp) {}

    /**
     * Compactions would drop them anyway once the floor is above {@code replacedAt}.
     *
     * @param stamps newest first, and cut short if they are too many for a batch
     */
    private record Dead(ByteString key, LongList stamps, long oldest, long replacedAt) {}

    private final Database database;
    private final VersionReader reader;
    private final RowWriter writer;
    private final LongBurials burials;
    private final Clears clears;
    private final long keyBytes;
    private final Deque<Layer> layers = new ArrayDeque<>();

    /** Where the first layer goes on, once it has been begun. */
    private @Nullable ByteString cursor;

    private long leftToFloor;

    /** The clears that are not drained yet are left for the next pass. */
    public Pruning(Database database, VersionReader reader, RowWriter writer, LongBurials burials, Range range) {
        this.database = database;
        this.reader = reader;
        this.writer = writer;
        this.burials = burials;
        clears = writer.clears();
        keyBytes = History.pieceBytes(database);
        layers.add(new Layer(range, View.NEWEST));
        for (Clears.Clear clear : clears.through(writer.drainedStamp())) {
            if (clear.range().overlaps(range)) {
                long first =
                        range.contains(clear.range().first()) ? clear.range().first() : range.first();
                long last = range.contains(clear.range().last()) ? clear.range().last() : range.last();
                layers.add(new Layer(new Range(first, last), clear.stamp() - 1));
            }
        }
    }

    public boolean isDone() {
        return layers.isEmpty();
    }

    /**
     * The stamp that the floor must pass for the dead values that are left, or 0. A key keeps them if the disk has no room
     * to write its many versions again.
     */
    public long leftToFloor() {
        return leftToFloor;
    }

    /** Passes about so many bytes. The floor must not rise during the call. */
    public void advance(long budget) throws RocksDBException {
        long safePoint = reader.safePoint();
        // After a start, only RocksDB knows it.
        long floor = NativeLibrary.historyFloor(database.rocks, database.versions);
        while (budget > 0 && !layers.isEmpty()) {
            Layer layer = layers.getFirst();
            if (layer.stamp >= floor) {
                budget = advance(layer, budget, safePoint, floor);
            }
            if (layer.stamp < floor || cursor == null) {
                layers.removeFirst();
                cursor = null;
            }
        }
    }

    private long advance(Layer layer, long budget, long safePoint, long floor) throws RocksDBException {
        Deque<Dead> found = new ArrayDeque<>();
        List<Dead> tooLong = new ArrayList<>();
        try (StoredVersions stored = new StoredVersions(database, layer.stamp, layer.range.last())) {
            stored.seek(cursor == null ? Keys.startOf(layer.range.first()) : cursor);
            for (ByteString key; (key = stored.key()) != null && budget > 0 && found.size() < KEYS_PER_BATCH; ) {
                LongList dead = new LongArrayList();
                boolean isReplaced = layer.stamp != View.NEWEST;
                boolean isKept = true;
                long oldest = 0;
                long replacedAt = isReplaced ? layer.stamp + 1 : 0;
                for (Entry entry; (entry = stored.next(key)) != null; ) {
                    budget -= entry.bytes();
                    Stored version = entry.version();
                    if (isReplaced && isKept && version != null) {
                        oldest = entry.stamp();
                        if (fits(key, dead.size() - 1)) {
                            dead.add(oldest);
                        }
                    }
                    replacedAt = isReplaced ? replacedAt : entry.stamp();
                    isReplaced |= version == null || version.commit() < safePoint;
                    // Compactions keep one entry below the floor.
                    isKept &= entry.stamp() >= floor;
                }
                if (!dead.isEmpty()) {
                    (fits(key, dead.size()) ? found : tooLong).add(new Dead(key, dead, oldest, replacedAt));
                }
            }
            cursor = stored.key();
        }
        while (!found.isEmpty()) {
            writer.bypassStages(() -> bury(found, tooLong));
        }
        for (Dead dead : tooLong) {
            if (!burials.bury(dead.key, dead.oldest, dead.stamps.getLong(0))) {
                leftToFloor = Math.max(leftToFloor, dead.replacedAt);
            }
        }
        return budget;
    }

    private boolean fits(ByteString key, long tombstones) {
        return tombstones * (key.size() + Long.BYTES) <= keyBytes;
    }

    /** Takes some keys from the front, for one batch. */
    private void bury(Deque<Dead> keys, List<Dead> tooLong) throws RocksDBException {
        List<Clears.Clear> drained = clears.through(writer.drainedStamp());
        try (WriteBatch batch = new WriteBatch()) {
            int longestKey = 0;
            while (!keys.isEmpty() && batch.getDataSize() < BYTES_PER_BATCH) {
                Dead dead = keys.removeFirst();
                long cleared = Clears.stampAt(drained, Keys.position(dead.key));
                List<Entry> later = entriesAfter(dead.key, Math.max(cleared, dead.stamps.getLong(0)));
                if (later == null) {
                    tooLong.add(dead);
                    break;
                }
                add(dead, later, batch);
                longestKey = Math.max(longestKey, dead.key.size() + Long.BYTES);
            }
            database.write(batch, longestKey);
        }
    }

    /** Newest first, or null if they are too many. */
    private @Nullable List<Entry> entriesAfter(ByteString key, long stamp) throws RocksDBException {
        List<Entry> later = new ArrayList<>();
        long bytes = 0;
        try (StoredVersions stored = StoredVersions.in(database, Span.of(key), View.NEWEST)) {
            for (Entry entry; (entry = stored.next(key)) != null && entry.stamp() > stamp; ) {
                later.add(entry);
                bytes += entry.bytes();
                if (bytes > keyBytes) {
                    return null;
                }
            }
        }
        return later;
    }

    private static void add(Dead dead, List<Entry> later, WriteBatch batch) throws RocksDBException {
        byte[] key = dead.key.toByteArray();
        for (long stamp : dead.stamps.reversed()) {
            batch.delete(Stored.stamped(key, stamp));
        }
        for (Entry entry : later.reversed()) {
            entry.addTo(batch);
        }
    }
}
