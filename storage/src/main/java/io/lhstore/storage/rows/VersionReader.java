package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Rows.Answer;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Range;
import io.lhstore.storage.lookup.Places;
import io.lhstore.storage.memory.KeyFilter;
import io.lhstore.storage.memory.NewestCache;
import io.lhstore.storage.record.FlatKey;
import io.lhstore.storage.record.Note;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.State;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.salvage.HoleLedger;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;

/** Looks up one key, in the cache, the stages and RocksDB. Nearly every read wants only the newest version. */
public final class VersionReader implements AutoCloseable {
    /** A key's last version that committed before some time, and its first that did not. */
    public record Around(@Nullable Stored before, @Nullable Stored after) {}

    private static final byte[] NO_VERSION = {};

    final DeadSpans deadSpans = new DeadSpans();

    private final Database database;
    private final Staging staging;
    private final Clears clears;
    private final ValueLog values;
    private final NewestCache cache;
    private final KeyFilter filter;
    private final HoleLedger ledger;
    private final View newest = new View(View.NEWEST, null);

    /** RocksDB refuses reads below its floor after a start, but below a raised one only from its next flush on. */
    private volatile long floor;

    private volatile long safePoint;

    /** See {@link FarCommits}. */
    private volatile long liftedBelow;

    /** The hashes of the keys of {@link LongBurials}. They stay, since a lookup or an export may have begun during one. */
    private final Set<Integer> mergedKeys = ConcurrentHashMap.newKeySet();

    /** Up to that stamp, keys in that span may have versions that a mend has replaced. */
    private volatile @Nullable Hole mended;

    public VersionReader(
            Database database,
            Staging staging,
            Clears clears,
            ValueLog values,
            NewestCache cache,
            KeyFilter filter,
            HoleLedger ledger)
            throws RocksDBException {
        this.ledger = ledger;
        mended = HoleLedger.decode(State.MENDED.read(database)).stream()
                .findAny()
                .orElse(null);
        this.filter = filter;
        this.cache = cache;
        this.database = database;
        this.staging = staging;
        this.clears = clears;
        this.values = values;
    }

    public @Nullable Stored newest(ByteString key) throws RocksDBException {
        return newest(key, new FlatKey(key), true, null);
    }

    /** For the writer and the cleaner, whose keys are not worth a place in the cache. */
    public @Nullable Stored peek(ByteString key) throws RocksDBException {
        return newest(key, new FlatKey(key), false, null);
    }

    /** Brings what {@link #written} will need into the processor's cache. The result means nothing. */
    long touch(FlatKey[] keys, int count) {
        return filter.touch(keys, count) + cache.touch(keys, count);
    }

    /** The same for what the loads of {@link #touch} lead to. */
    long touchEntries(FlatKey[] keys, int count) {
        return cache.touchEntries(keys, count);
    }

    /** To be called for each version that is staged. */
    void written(FlatKey key, ByteBuffer value) {
        written(key, value, true);
    }

    void written(FlatKey key, ByteBuffer value, boolean mayBeReadSoon) {
        // In this order, a reader that the filter misled holds a ticket that the cache refuses.
        boolean isNew = filter.add(key);
        // The cleaner will ask for the key of each large value, also on a replica that serves no reads.
        cache.written(key, value, mayBeReadSoon && (isNew || Stored.isLarge(value)));
        // An empty value only removes a deletion.
        if (value.limit() > 0) {
            deadSpans.written(key);
        }
    }

    /** To be called before anything below the stamp is freed or forgotten. */
    public synchronized void refuseBelow(long stamp) {
        floor = stamp;
        Hole replaced = mended;
        if (replaced != null && replaced.through() < stamp) {
            // It names keys, which erasure must reach.
            mended = null;
        }
        clears.forgetBelow(stamp);
    }

    /** The node refuses reads before this time, also after a crash. */
    public void observeSafePoint(long timestamp) {
        safePoint = timestamp;
    }

    void liftsBelow(long stamp) {
        liftedBelow = stamp;
    }

    /** From now on, a lookup of the key does not end in the newest table that has it. */
    void mergeTablesFor(ByteString key) {
        mergedKeys.add(Arrays.hashCode(key.toByteArray()));
    }

    long safePoint() {
        return safePoint;
    }

    long floor() {
        return floor;
    }

    /**
     * To be called for each tombstone of a mend, before a version follows it. A search that jumped below it would take
     * the replaced versions for the key's history.
     */
    synchronized void mended(Span span, long stamp) {
        Hole earlier = mended;
        mended = new Hole(earlier == null ? span : span.joined(earlier.span()), stamp);
    }

    synchronized byte[] saveMended() {
        return HoleLedger.encode(mended == null ? List.of() : List.of(mended));
    }

    void cleared(Range range) {
        cache.clear(range);
    }

    private @Nullable Stored newest(ByteString key, FlatKey flat, boolean remember, @Nullable Places places)
            throws RocksDBException {
        byte[] value = cache.get(flat, remember);
        if (value == null) {
            int ticket = cache.ticket(flat);
            value = filter.excludes(flat)
                    ? NO_VERSION
                    : Objects.requireNonNullElse(find(flat, View.NEWEST, places), NO_VERSION);
            if (remember) {
                cache.fill(flat, ticket, value);
            }
        }
        return value.length == 0 ? null : new Stored(key, value);
    }

    /** Has the disk read the keys' blocks side by side, and then their values. The cache keeps what is found. */
    public void prepare(List<ByteString> keys) throws RocksDBException {
        FlatKey[] flat = new FlatKey[keys.size()];
        @Nullable Places[] places = new Places[flat.length];
        for (int i = 0; i < flat.length; i++) {
            flat[i] = new FlatKey(keys.get(i));
            boolean isKnown = cache.get(flat[i], false) != null
                    || filter.excludes(flat[i])
                    || staging.find(flat[i], View.NEWEST) != null;
            places[i] = isKnown ? null : database.lookups.willFind(flat[i]);
        }
        // The last read that was begun tends to end last, so the thread sleeps only once.
        for (int i = flat.length - 1; i >= 0; i--) {
            Stored newest = newest(keys.get(i), flat[i], true, places[i]);
            if (newest != null) {
                willRead(newest);
            }
        }
    }

    void willRead(Stored version) {
        version.willLoad(values);
    }

    /** Answers only with the newest version, and only if the cache or the filter knows it. */
    public @Nullable Answer readAtOnce(ByteString key, long time) {
        FlatKey flat = new FlatKey(key);
        byte[] value = cache.get(flat, true);
        if (value == null ? filter.excludes(flat) : value.length == 0) {
            return new Answer(null);
        }
        Stored newest = value == null ? null : new Stored(key, value);
        Version version = newest == null || newest.commit() >= time ? null : newest.loadAtOnce(values);
        return version == null ? null : new Answer(version);
    }

    public boolean hasMarker(ByteString key, long start) throws RocksDBException {
        return find(new FlatKey(new Note(key, start, Note.Kind.ROLLBACK)), View.NEWEST) != null;
    }

    /** What the markers say, in the terms of {@link Rows#outcome}. */
    public long markedOutcome(ByteString key, long start) throws RocksDBException {
        byte[] commit = find(new FlatKey(new Note(key, start, Note.Kind.COMMIT)), View.NEWEST);
        if (commit != null) {
            return Note.commitIn(commit);
        }
        return hasMarker(key, start) ? Rows.ROLLED_BACK : Rows.NO_OUTCOME;
    }

    /** The last version that committed before the time, given the key's newest. */
    public @Nullable Version read(@Nullable Stored newest, long time) throws RocksDBException {
        for (Stored found = around(newest, time).before(); found != null; ) {
            Version version = found.load(values);
            if (version != null) {
                return version;
            }
            // The value was moved, or the floor rose, after the lookup. Another leads elsewhere or nowhere.
            Stored again = around(newest(found.key), time).before();
            if (again != null && again.stamp() == found.stamp()) {
                noteLost(found);
                throw new HoleException(found.key);
            }
            found = again;
        }
        return null;
    }

    /** For a version whose value is not there. A table's hole may bring back one whose value is long gone. */
    void noteLost(Stored version) {
        if (ledger.since(ledger.now()).cover(version.key, version.commit())) {
            return;
        }
        // The file's salvage decides whether it lasts.
        Hole hole = Hole.ofValue(version.key, version.commit());
        int file = ValueFile.idOf(version.address());
        ledger.addUnreadable(file, hole);
        if (!values.suspect(version.address())) {
            ledger.add(hole);
            ledger.setUnreadable(file, List.of());
        }
    }

    public Around around(@Nullable Stored newest, long time) throws RocksDBException {
        if (newest == null || newest.commit() < time) {
            return new Around(newest, null);
        }
        Around found = bisect(newest, time);
        // If it has been lifted meanwhile, the floor may have passed the stamps that were searched.
        Stored again = newest.stamp() < liftedBelow ? newest(newest.key) : newest;
        return again != null && again.stamp() == newest.stamp() ? found : around(again, time);
    }

    /**
     * A key's stamps rise with its commits, so this can bisect. It also tries the direct predecessor in each round,
     * which is what ends the search, and is the usual answer.
     */
    private Around bisect(Stored newest, long time) throws RocksDBException {
        Stored after = newest;
        // No version that committed at the time or later has a stamp up to this one.
        long low = Math.max(0, time - 1);
        Hole replaced = mended;
        long lowestJump = replaced != null && replaced.span().contains(newest.key) ? replaced.through() : 0;
        while (true) {
            Stored previous = at(newest.key, after.stamp() - 1);
            if (previous == null || previous.commit() < time) {
                return new Around(previous, after);
            }
            after = previous;
            if (after.stamp() <= lowestJump) {
                continue;
            }
            long middle = Math.max(lowestJump, low + (after.stamp() - low) / 2);
            Stored probe = at(newest.key, middle);
            if (probe == null || probe.commit() < time) {
                low = middle;
            } else {
                after = probe;
            }
        }
    }

    /** The version with the highest stamp up to this one. Null also if that stamp is below the floor. */
    @Nullable
    Stored at(ByteString key, long stamp) throws RocksDBException {
        byte[] value = find(new FlatKey(key), stamp);
        return value == null ? null : new Stored(key, value);
    }

    /** The same at a snapshot of RocksDB alone, which is exact only for a stamp since the key's last clear. */
    @Nullable
    Stored at(ByteString key, long stamp, Snapshot snapshot) throws RocksDBException {
        byte[] value = get(key.toByteArray(), stamp, snapshot);
        return value == null ? null : new Stored(key, value);
    }

    private byte @Nullable [] find(FlatKey key, long stamp) throws RocksDBException {
        return find(key, stamp, null);
    }

    private byte @Nullable [] find(FlatKey key, long stamp, @Nullable Places places) throws RocksDBException {
        long cleared = clears.stampAt(key.position);
        byte[] value = staging.find(key, stamp);
        if (value == null && stamp == View.NEWEST && !key.isNote) {
            value = database.lookups.find(key, places);
            value = isMerged(key.bytes) ? null : value;
        }
        if (value == null) {
            value = database.salvaging(() -> Optional.ofNullable(
                            key.isNote ? database.pointReads.note(key.bytes) : get(key.bytes, stamp, null)))
                    .orElse(null);
        }
        // Versions and notes both start with their stamp.
        return value == null || value.length == 0 || ByteBuffer.wrap(value).getLong() < cleared ? null : value;
    }

    private byte @Nullable [] get(byte[] key, long stamp, @Nullable Snapshot snapshot) throws RocksDBException {
        if (stamp == View.NEWEST && snapshot == null) {
            return get(newest, key);
        }
        try (View view = new View(stamp, snapshot)) {
            byte[] value = get(view, key);
            return stamp < floor ? null : value;
        } catch (RocksDBException e) {
            if (Database.is(e, Status.Code.InvalidArgument)) {
                return null;
            }
            throw e;
        }
    }

    /** The check comes after the lookup, since a burial may have begun during that. */
    private byte @Nullable [] get(View view, byte[] key) throws RocksDBException {
        byte[] found = database.pointReads.version(view, key);
        return isMerged(key) ? database.pointReads.mergedVersion(view, key) : found;
    }

    private boolean isMerged(byte[] key) {
        return !mergedKeys.isEmpty() && mergedKeys.contains(Arrays.hashCode(key));
    }

    @Override
    public void close() {
        newest.close();
    }
}
