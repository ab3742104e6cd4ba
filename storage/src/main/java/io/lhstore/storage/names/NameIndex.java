package io.lhstore.storage.names;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowSpan;
import io.lhstore.storage.os.ThreadPriority;
import io.lhstore.storage.rocks.Database;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names of the rows that have a version in an ordered table. It may have too many, but never too few: a name is
 * added before its version is staged, and reaches RocksDB before that is drained, so no flush has the version alone.
 * Whatever may take a row's last key away leaves a <em>doubt</em> in the same way, for {@code NameTidying}. See
 * journal/ordered-rows.md.
 */
public final class NameIndex implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NameIndex.class);

    /** So few names stay in the processor's cache while they are sorted. */
    private static final int BATCH_BYTES = 256 << 10;

    /** Beyond this, the writer waits for RocksDB. */
    private static final int MOST_PENDING_BYTES = 16 * BATCH_BYTES;

    private static final int KEY_OVERHEAD_BYTES = 64;
    private static final byte[] NOTHING = new byte[0];

    private final Database database;
    private final NavigableSet<byte[]> pending = new ConcurrentSkipListSet<>(Arrays::compareUnsigned);
    private final AtomicLong pendingBytes = new AtomicLong();
    private final AtomicLong doubts = new AtomicLong();
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(ThreadPriority.ORDINARY.threads("rows-names"));

    /** The rows, by the keys of their empty columns, that have been neither written nor doubted since {@link #watch}. */
    private final Set<ByteString> untouched = ConcurrentHashMap.newKeySet();

    /** Made for the first row, since most nodes may never have one. */
    private final AtomicReference<@Nullable KnownNames> known = new AtomicReference<>();

    private volatile boolean isInUse;

    public NameIndex(Database database) throws RocksDBException {
        this.database = database;
        isInUse = database.salvaging(
                () -> !stored(NameKeys.start(), NameKeys.end(), 1).isEmpty());
    }

    private KnownNames known() {
        if (known.get() == null) {
            known.compareAndSet(null, new KnownNames(database.tuning.memoryBytes));
        }
        return Objects.requireNonNull(known.get());
    }

    /** From now on every write adds its name again, since damage may have taken any. */
    public void distrust() {
        known().forgetAll();
    }

    /** Whether this node has, or has lately had, a row of an ordered table. */
    public boolean isInUse() {
        return isInUse;
    }

    /** Under the writer's lock, before it stages a version of any key. */
    public void add(ByteString key) throws RocksDBException {
        if (Keys.isInOrderedTable(key)) {
            touch(key);
            byte[] name = NameKeys.name(key);
            if (known().add(key, name)) {
                holdOrWrite(name);
            }
        }
    }

    /** The same before it stages a key's removal. */
    public void doubt(ByteString key) throws RocksDBException {
        if (Keys.isInOrderedTable(key)) {
            touch(key);
            holdOrWrite(NameKeys.DOUBTED_ROW.of(RowSpan.rowOf(key)));
            doubts.incrementAndGet();
        }
    }

    /** The same for any of the range's keys. No two calls have the same stamp and range. */
    public void doubt(Range range, long stamp) {
        if (isInUse) {
            hold(NameKeys.doubted(range, stamp));
            doubts.incrementAndGet();
        }
    }

    /** It rises after each doubt. */
    public long doubts() {
        return doubts.get();
    }

    private void touch(ByteString key) {
        if (!isInUse) {
            isInUse = true;
        }
        if (!untouched.isEmpty()) {
            untouched.remove(RowSpan.rowOf(key));
        }
    }

    private void holdOrWrite(byte[] entry) throws RocksDBException {
        if (hold(entry) > MOST_PENDING_BYTES) {
            write();
        }
    }

    /** Returns the bytes that are pending. */
    private long hold(byte[] entry) {
        int bytes = pending.add(entry) ? entry.length + KEY_OVERHEAD_BYTES : 0;
        long all = pendingBytes.addAndGet(bytes);
        if (all >= BATCH_BYTES && all - bytes < BATCH_BYTES) {
            thread.execute(this::writeEarly);
        }
        return all;
    }

    private void writeEarly() {
        try {
            do {
                write();
            } while (pendingBytes.get() >= BATCH_BYTES);
        } catch (RocksDBException | RuntimeException e) {
            LOG.debug("The names are left to the next drain, which meets the same failure if that lasts", e);
        }
    }

    /** On return RocksDB has all that was added before the call. */
    public synchronized void write() throws RocksDBException {
        List<byte[]> entries = List.copyOf(pending);
        change(entries, List.of());
        for (byte[] entry : entries) {
            pending.remove(entry);
            pendingBytes.addAndGet(-entry.length - KEY_OVERHEAD_BYTES);
        }
    }

    /** Writes straight to RocksDB. */
    public void change(Collection<byte[]> added, Collection<byte[]> removed) throws RocksDBException {
        if (added.isEmpty() && removed.isEmpty()) {
            return;
        }
        try (WriteBatch batch = new WriteBatch()) {
            int longest = 0;
            for (byte[] key : added) {
                batch.put(database.notes, key, NOTHING);
                longest = Math.max(longest, key.length);
            }
            for (byte[] key : removed) {
                batch.delete(database.notes, key);
                longest = Math.max(longest, key.length);
            }
            database.writeNotes(batch, longest);
        }
    }

    /**
     * From now on it notes which of these rows the writer touches, and the next write of each adds its name.
     *
     * @param awaitWriter waits for a write that began too early to be watched
     */
    public void watch(Collection<ByteString> rows, Runnable awaitWriter) {
        untouched.addAll(rows);
        awaitWriter.run();
        rows.forEach(known()::forget);
    }

    /**
     * Ends the watch. Of the rows that are untouched, it ends the doubts of those that were judged, and removes the names
     * of the empty ones. Returns the bytes of those names.
     */
    public synchronized long settle(Collection<ByteString> judged, Set<ByteString> empty) throws RocksDBException {
        List<byte[]> removed = new ArrayList<>();
        long bytes = 0;
        for (ByteString row : judged) {
            if (untouched.contains(row)) {
                removed.add(NameKeys.DOUBTED_ROW.of(row));
                if (empty.contains(row)) {
                    removed.add(NameKeys.name(row));
                    bytes += removed.getLast().length;
                }
            }
        }
        untouched.clear();
        // What is touched meanwhile stays pending until this has returned, and so is written after it.
        change(List.of(), removed);
        return bytes;
    }

    /** See {@code Rows#names}. */
    public List<ByteString> read(long table, ByteString from, @Nullable ByteString to, int limit)
            throws RocksDBException {
        byte[] first = NameKeys.name(table, from);
        byte[] end = to == null ? NameKeys.name(table + 1, ByteString.EMPTY) : NameKeys.name(table, to);
        if (Arrays.compareUnsigned(first, end) >= 0) {
            return List.of();
        }
        // First, since a name leaves the memory only once it is in RocksDB.
        List<byte[]> recent = pending.subSet(first, end).stream().limit(limit).toList();
        return Stream.concat(recent.stream(), stored(first, end, limit).stream())
                .sorted(Arrays::compareUnsigned)
                .map(NameKeys::rowOfName)
                .distinct()
                .limit(limit)
                .toList();
    }

    /** The first keys in RocksDB from one on, and below another. */
    public List<byte[]> stored(byte[] first, byte[] end, int limit) throws RocksDBException {
        List<byte[]> keys = new ArrayList<>();
        try (Slice bound = new Slice(end);
                ReadOptions options = new ReadOptions().setIterateUpperBound(bound);
                RocksIterator entries = database.rocks.newIterator(database.notes, options)) {
            for (entries.seek(first); Database.hasEntry(entries); entries.next()) {
                keys.add(entries.key());
                if (keys.size() == limit) {
                    break;
                }
            }
        }
        return keys;
    }

    @Override
    public void close() {
        thread.close();
    }
}
