package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.storage.record.FlatKey;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.Stride;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.rows.StoredVersions.Entry;
import io.lhstore.storage.values.ValueLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Lets the floor rise on a node whose stamps are far ahead of the time, since it once stored a commit from the future.
 * The safe point then says nothing about stamps. So a pass over all versions finds the lowest stamp whose commit it has
 * not passed, and the floor may go to just below that.
 *
 * <p>The far versions would hold it there for ever. The pass <em>lifts</em> them: each is written again under a new
 * stamp, and its old entry becomes a copy of the version before them, which is what a compaction then keeps. Any version
 * may be lifted, so a wrong idea of the time costs only work. See journal/far-commits.md.
 */
public final class FarCommits {
    /** Nodes refuse a commit that is further ahead. */
    private static final long FAR = Timestamps.ofMillis(600_000);

    private static final int PASSES_PER_DEADLINE = 32;
    private static final long BYTES_PER_CALL = 8 << 20;
    private static final long LATE_BYTES_PER_CALL = 64 << 20;

    /** The part of erasure's time by which the floor may be behind. A round and its last step need the rest. */
    private static final int LAGS_PER_DEADLINE = 8;

    private static final long LEAST_LAG_MILLIS = 15_000;
    private static final int KEYS_PER_CALL = 256;

    private final Database database;
    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;

    /** Where the pass goes on, or null between passes. */
    private @Nullable ByteString cursor;

    // Of the pass that runs, or else the last: when it began, and the stamp through which it has found no need.
    private long beganMillis;
    private long unneededThrough;

    private long floorLimit;
    private volatile long issued;
    private volatile boolean isAhead;

    /** When the last whole pass began, or else the stamps were first ahead. In the future while they are not. */
    private volatile long floorMillis = Long.MAX_VALUE;

    private volatile long lastLateMillis = Long.MIN_VALUE;

    public FarCommits(Database database, ValueLog values, VersionReader reader, RowWriter writer) {
        this.database = database;
        this.values = values;
        this.reader = reader;
        this.writer = writer;
    }

    /** Returns whether the stamps seem far ahead. */
    public boolean observeOracle(long timestamp) {
        issued = timestamp;
        return isAhead;
    }

    /** Each version with a stamp up to this one committed below the safe point. */
    public long floorLimit() {
        return floorLimit;
    }

    /** Whether the floor has been too far behind at any time since then, so that erasure may have left deleted keys' names. */
    public boolean wasLateSince(long sinceMillis, long nowMillis, long withinMillis) {
        return isLate(nowMillis, withinMillis) || lastLateMillis >= sinceMillis;
    }

    private boolean isLate(long nowMillis, long withinMillis) {
        return nowMillis - floorMillis > Math.max(LEAST_LAG_MILLIS, withinMillis / LAGS_PER_DEADLINE);
    }

    /** Does a bounded amount of work. The floor must not rise during the call. */
    public void advance(long nowMillis, long withinMillis) throws RocksDBException {
        long farFrom = Math.max(Timestamps.ofMillis(nowMillis), Math.max(issued, reader.safePoint())) + FAR;
        isAhead = writer.stamp() >= farFrom;
        floorMillis = isAhead ? Math.min(floorMillis, nowMillis) : Long.MAX_VALUE;
        lastLateMillis = isLate(nowMillis, withinMillis) ? nowMillis : Math.min(lastLateMillis, nowMillis);
        boolean isDue = Math.abs(nowMillis - beganMillis) >= withinMillis / PASSES_PER_DEADLINE;
        if (cursor == null && isAhead && isDue && reader.safePoint() > 0) {
            beganMillis = nowMillis;
            unneededThrough = writer.skipStamp();
            writer.drain();
            cursor = Keys.startOf(Range.ALL.first());
        }
        if (cursor == null) {
            return;
        }
        List<ByteString> farKeys = new ArrayList<>();
        boolean keepsNextWaiting = isDue && beganMillis != nowMillis;
        ByteString next = survey(cursor, farFrom, farKeys, keepsNextWaiting ? LATE_BYTES_PER_CALL : BYTES_PER_CALL);
        for (ByteString key : farKeys) {
            // The first drain leaves little for the one that the node's writes wait for.
            writer.drain();
            writer.bypassStages(() -> lift(key, farFrom));
        }
        if (!farKeys.isEmpty() || next == null) {
            // Erasure may blank a lifted value's old place at once.
            writer.flush();
        }
        cursor = next;
        if (next == null) {
            floorLimit = Math.max(floorLimit, unneededThrough);
            floorMillis = Math.max(floorMillis, beganMillis);
        }
    }

    /** Returns where to go on, or null at the end. */
    private @Nullable ByteString survey(ByteString from, long farFrom, List<ByteString> farKeys, long budget)
            throws RocksDBException {
        long safePoint = reader.safePoint();
        Stride stride = Stride.of(database, from, Range.ALL.last(), budget);
        try (StoredVersions stored = new StoredVersions(database, View.NEWEST, stride.last())) {
            stored.seek(from);
            for (ByteString key; (key = stored.key()) != null && budget > 0 && farKeys.size() < KEYS_PER_CALL; ) {
                long oldestFar = Long.MAX_VALUE;
                for (Entry entry; (entry = stored.next(key)) != null; ) {
                    budget -= entry.bytes();
                    Stored version = entry.version();
                    if (version != null && version.commit() >= farFrom) {
                        oldestFar = entry.stamp();
                    } else if (version != null && version.commit() >= safePoint) {
                        unneededThrough = Math.min(unneededThrough, entry.stamp() - 1);
                    }
                }
                if (oldestFar <= unneededThrough) {
                    farKeys.add(key);
                }
            }
            return stored.key() != null ? stored.key() : stride.next();
        }
    }

    /** One batch does it, so a crash leaves the key as it was, or lifted. */
    private void lift(ByteString key, long farFrom) throws RocksDBException {
        writer.drain();
        Entry before = entryBefore(key, farFrom);
        long after = before == null ? 0 : before.stamp();
        FlatKey flat = new FlatKey(key);
        try (WriteBatch batch = new WriteBatch()) {
            // A value file is freed once the floor has passed its retirement, so each large value is written anew too.
            Stored stand = before == null || before.version() == null ? null : anew(before.version(), after);
            for (History far = new History(database, key, after, View.NEWEST); far.hasNext(); ) {
                for (Entry entry : far.next()) {
                    new Entry(key, entry.stamp(), stand == null ? null : stand.withStamp(entry.stamp())).addTo(batch);
                }
            }
            reader.liftsBelow(writer.stamp() + 1);
            Stored newest = null;
            for (History far = new History(database, key, after, View.NEWEST); far.hasNext(); ) {
                for (Entry entry : far.next()) {
                    Stored version = entry.version();
                    if (version != null && (newest == null || newest.commit() != version.commit())) {
                        newest = anew(version, writer.stampBypassing(flat));
                        new Entry(key, newest.stamp(), newest).addTo(batch);
                    }
                }
            }
            if (newest != null) {
                // The stamps and the values that the batch uses must be in the state before it.
                writer.drain();
                database.write(batch, key.size() + Long.BYTES);
                reader.written(flat, ByteBuffer.wrap(newest.encoded()));
            }
        }
    }

    /** The key's newest entry that is not far. Commits rise with the stamps, so all after it are. */
    private @Nullable Entry entryBefore(ByteString key, long farFrom) throws RocksDBException {
        try (StoredVersions stored = StoredVersions.in(database, Span.of(key), View.NEWEST)) {
            for (Entry entry; (entry = stored.next(key)) != null; ) {
                if (entry.version() == null || entry.version().commit() < farFrom) {
                    return entry;
                }
            }
            return null;
        }
    }

    private Stored anew(Stored stored, long stamp) {
        Version version = stored.load(values);
        if (version == null) {
            reader.noteLost(stored);
            return stored.withStamp(stamp);
        }
        ByteBuffer out = ByteBuffer.allocate(Stored.MAX_BYTES);
        Stored.encode(version, stamp, values, out);
        return new Stored(stored.key, Arrays.copyOf(out.array(), out.position()));
    }
}
