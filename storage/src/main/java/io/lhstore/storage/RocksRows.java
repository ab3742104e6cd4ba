package io.lhstore.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;

/** Rows under keys that end in their timestamp, newest first, with a sweep of the ranges that had many writes. */
final class RocksRows implements Rows, AutoCloseable {
    private static final byte[] CHECKPOINT = {1};
    private static final byte[] SEQUENCE = {2};
    private static final int CELL_BITS = 10;
    private static final int SUFFIX = 10;

    static {
        RocksDB.loadLibrary();
    }

    private final RocksDB db;
    private final ColumnFamilyHandle meta;
    private final ColumnFamilyHandle versions;
    private final ColumnFamilyHandle markers;
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final ReadOptions point = new ReadOptions().setPrefixSameAsStart(true);
    private final ReadOptions ordered =
            new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
    private final AtomicIntegerArray writes = new AtomicIntegerArray(1 << CELL_BITS);
    private final int[] kept = new int[1 << CELL_BITS];
    private final Object clearing = new Object();
    private int cell;
    private long sequence;

    private RocksRows(Path folder, long memoryBytes, boolean create) {
        ColumnFamilyOptions options = new ColumnFamilyOptions()
                .useFixedLengthPrefixExtractor(Keys.POSITION_BYTES)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setWriteBufferSize(memoryBytes / 8)
                .setMaxWriteBufferNumber(3)
                .setMaxBytesForLevelBase(memoryBytes / 2)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(new LRUCache(memoryBytes / 2))
                        .setWholeKeyFiltering(false)
                        .setFilterPolicy(new BloomFilter(10)));
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try {
            db = RocksDB.open(
                    new DBOptions()
                            .setCreateIfMissing(create)
                            .setCreateMissingColumnFamilies(create)
                            .setAtomicFlush(true)
                            .setAvoidFlushDuringShutdown(true)
                            .setMaxBackgroundJobs(4),
                    folder.toString(),
                    List.of(
                            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY),
                            new ColumnFamilyDescriptor(new byte[] {'v'}, options),
                            new ColumnFamilyDescriptor(new byte[] {'m'}, options)),
                    handles);
        } catch (RocksDBException e) {
            throw failure(e);
        }
        meta = handles.get(0);
        versions = handles.get(1);
        markers = handles.get(2);
        sequence = sequence();
    }

    static void create(Path folder, long memoryBytes, Disk disk) {
        new RocksRows(folder, memoryBytes, true).close();
    }

    static RocksRows open(Path folder, long memoryBytes, Disk disk) {
        return new RocksRows(folder, memoryBytes, false);
    }

    /** Zeros after the position are escaped and two end the key, so that the timestamp does not disturb the order. */
    private static byte[] encode(ByteString key, long timestamp) {
        ByteBuffer out = ByteBuffer.allocate(key.size() * 2 + SUFFIX);
        for (int i = 0; i < key.size(); i++) {
            out.put(key.byteAt(i));
            if (i >= Keys.POSITION_BYTES && key.byteAt(i) == 0) {
                out.put((byte) 1);
            }
        }
        out.putShort((short) 0).putLong(~timestamp);
        return Arrays.copyOf(out.array(), out.position());
    }

    private static ByteString keyOf(byte[] stored) {
        ByteBuffer out = ByteBuffer.allocate(stored.length);
        for (int i = 0; i < stored.length - SUFFIX; i += i >= Keys.POSITION_BYTES && stored[i] == 0 ? 2 : 1) {
            out.put(stored[i]);
        }
        return UnsafeByteOperations.unsafeWrap(out.array(), 0, out.position());
    }

    private static long timestampOf(byte[] stored) {
        return ~ByteBuffer.wrap(stored).getLong(stored.length - 8);
    }

    private static boolean sameKey(byte[] a, byte[] b) {
        return Arrays.equals(a, 0, a.length - 8, b, 0, b.length - 8);
    }

    private static Version version(ByteString key, byte[] stored, byte[] value) {
        return new Version(
                key,
                ByteBuffer.wrap(value).getLong(),
                timestampOf(stored),
                value[8] == 0 ? null : UnsafeByteOperations.unsafeWrap(value, 9, value.length - 9));
    }

    private static byte[] start(Range range) {
        return Keys.startOf(range.first()).toByteArray();
    }

    private static byte[] end(Range range) {
        return ByteBuffer.allocate(9).putLong(range.last()).put((byte) -1).array();
    }

    @Override
    public void write(long sequence, List<RowChange> changes) {
        boolean clears = false;
        try (WriteBatch batch = new WriteBatch()) {
            for (RowChange change : changes) {
                switch (change) {
                    case Version(var key, long start, long commit, var value) -> {
                        ByteBuffer out = ByteBuffer.allocate(9 + (value == null ? 0 : value.size()));
                        out.putLong(start).put((byte) (value == null ? 0 : 1));
                        if (value != null) {
                            value.copyTo(out);
                        }
                        batch.put(versions, encode(key, commit), out.array());
                        writes.incrementAndGet((int) (Keys.position(key) >>> -CELL_BITS));
                    }
                    case RowChange.RollbackMarker(var key, long start) -> {
                        batch.put(markers, encode(key, start), new byte[0]);
                        writes.incrementAndGet((int) (Keys.position(key) >>> -CELL_BITS));
                    }
                    case RowChange.Clear(var range) -> {
                        batch.deleteRange(versions, start(range), end(range));
                        batch.deleteRange(markers, start(range), end(range));
                        clears = true;
                    }
                    case RowChange.SaveCheckpoint(var bytes) -> batch.put(meta, CHECKPOINT, bytes.toByteArray());
                }
            }
            if (sequence > this.sequence) {
                this.sequence = sequence;
                batch.put(
                        meta, SEQUENCE, ByteBuffer.allocate(8).putLong(sequence).array());
            }
            synchronized (clears ? clearing : this) {
                db.write(unlogged, batch);
            }
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    @Override
    public void flush() {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            db.flush(options, List.of(meta, versions, markers));
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    private byte @Nullable [] get(ColumnFamilyHandle family, byte[] key) {
        try {
            return db.get(family, key);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    @Override
    public ByteString checkpoint() {
        byte[] bytes = get(meta, CHECKPOINT);
        return bytes == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(bytes);
    }

    @Override
    public long sequence() {
        byte[] bytes = get(meta, SEQUENCE);
        return bytes == null ? 0 : ByteBuffer.wrap(bytes).getLong();
    }

    private static boolean valid(RocksIterator iterator) {
        try {
            if (iterator.isValid()) {
                return true;
            }
            iterator.status();
            return false;
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    @Override
    public @Nullable Version read(ByteString key, long before) {
        try (RocksIterator iterator = db.newIterator(versions, point)) {
            return read(iterator, key, before);
        }
    }

    private static @Nullable Version read(RocksIterator iterator, ByteString key, long before) {
        byte[] target = encode(key, Math.max(0, before - 1));
        iterator.seek(target);
        byte[] found = valid(iterator) ? iterator.key() : null;
        return found != null && sameKey(found, target) ? version(key, found, iterator.value()) : null;
    }

    @Override
    public long outcome(ByteString key, long start) {
        try (RocksIterator iterator = db.newIterator(versions, point)) {
            byte[] target = encode(key, start);
            iterator.seekForPrev(target);
            if (valid(iterator) && sameKey(iterator.key(), target)) {
                Version next = version(key, iterator.key(), iterator.value());
                if (next.start() == start) {
                    return next.commit();
                }
            }
            return get(markers, target) == null ? NO_OUTCOME : ROLLED_BACK;
        }
    }

    @Override
    public Page scan(ByteString from, ByteString prefix, long lastPosition, long before, int limit, int bytes) {
        List<Version> found = new ArrayList<>();
        try (RocksIterator iterator = db.newIterator(versions, ordered)) {
            iterator.seek(encode(Keys.ORDER.compare(from, prefix) < 0 ? prefix : from, Long.MAX_VALUE));
            for (int work = 0, size = 0; valid(iterator); work++) {
                ByteString key = keyOf(iterator.key());
                if (!key.startsWith(prefix) || Long.compareUnsigned(Keys.position(key), lastPosition) > 0) {
                    break;
                }
                if (found.size() >= limit || size >= bytes || work >= 10_000) {
                    return new Page(found, key);
                }
                Version version = read(iterator, key, before);
                if (version != null && version.value() != null) {
                    found.add(version);
                    size += key.size() + version.value().size();
                }
                iterator.seek(encode(key, 0));
            }
        }
        return new Page(found, null);
    }

    @Override
    public Export export(Range range) {
        RocksIterator versionsLeft = db.newIterator(versions, ordered);
        RocksIterator markersLeft = db.newIterator(markers, ordered);
        versionsLeft.seek(start(range));
        markersLeft.seek(start(range));
        return new Export() {
            @Override
            public List<RowChange> next(int bytes) {
                List<RowChange> changes = new ArrayList<>();
                int size = 0;
                for (; size < bytes && within(versionsLeft, range); versionsLeft.next()) {
                    byte[] key = versionsLeft.key();
                    byte[] value = versionsLeft.value();
                    changes.add(version(keyOf(key), key, value));
                    size += key.length + value.length;
                }
                for (; size < bytes && within(markersLeft, range); markersLeft.next()) {
                    byte[] key = markersLeft.key();
                    changes.add(new RowChange.RollbackMarker(keyOf(key), timestampOf(key)));
                    size += key.length;
                }
                return changes;
            }

            @Override
            public void close() {
                versionsLeft.close();
                markersLeft.close();
            }
        };
    }

    private static boolean within(RocksIterator iterator, Range range) {
        return valid(iterator) && range.contains(ByteBuffer.wrap(iterator.key()).getLong());
    }

    @Override
    public void collect(long safePoint) {
        for (int visited = 0, work = 0; visited < kept.length && work < 200_000; visited++) {
            cell = (cell + 1) % kept.length;
            if (writes.get(cell) > kept[cell] / 2) {
                writes.set(cell, 0);
                synchronized (clearing) {
                    work += sweep(new Range((long) cell << -CELL_BITS, ((cell + 1L) << -CELL_BITS) - 1), safePoint);
                }
            }
        }
    }

    private int sweep(Range range, long safePoint) {
        int seen = 0;
        try (WriteBatch batch = new WriteBatch();
                RocksIterator all = db.newIterator(versions, ordered);
                RocksIterator marks = db.newIterator(markers, ordered)) {
            byte[] covering = null;
            for (all.seek(start(range)); within(all, range); all.next(), seen++) {
                byte[] key = all.key();
                if (covering != null && sameKey(covering, key)) {
                    batch.delete(versions, key);
                } else if (timestampOf(key) < safePoint) {
                    covering = key;
                }
            }
            for (marks.seek(start(range)); within(marks, range); marks.next(), seen++) {
                if (timestampOf(marks.key()) < safePoint) {
                    batch.delete(markers, marks.key());
                }
            }
            kept[cell] = seen - batch.count();
            db.write(unlogged, batch);
        } catch (RocksDBException e) {
            throw failure(e);
        }
        return seen;
    }

    @Override
    public long[] sizes(List<Range> ranges) {
        long[] sizes = new long[ranges.size()];
        for (int i = 0; i < sizes.length; i++) {
            try (Slice first = new Slice(start(ranges.get(i)));
                    Slice last = new Slice(end(ranges.get(i)))) {
                sizes[i] = db.getApproximateSizes(
                                versions,
                                List.of(new org.rocksdb.Range(first, last)),
                                SizeApproximationFlag.INCLUDE_FILES,
                                SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
            }
        }
        return sizes;
    }

    Map<String, Long> metrics() {
        return Map.of();
    }

    @Override
    public void close() {
        db.close();
    }

    private static RuntimeException failure(RocksDBException e) {
        return e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption
                ? new DamagedException("The rows are damaged: " + e.getMessage(), e)
                : new IllegalStateException("Cannot use the rows: " + e.getMessage(), e);
    }
}
