package io.lhstore.storage.memory;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Range;
import io.lhstore.storage.lookup.Unflushed;
import io.lhstore.storage.record.FlatKey;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Tuning;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Recent writes in a hash table, until they go to RocksDB in key order. A random insertion into RocksDB's skip list
 * misses the processor's cache a dozen times, and one in order does not.
 *
 * <p>One thread adds while others look up. A record never changes, and is published by a releasing store.
 */
public final class Stage implements Unflushed.Keys {
    /** Takes a record's key, followed by its stamp unless it is a note, and its value, which is empty to delete. */
    public interface Sink {
        void accept(boolean isNote, long stamp, ByteBuffer key, ByteBuffer value) throws RocksDBException;
    }

    private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);
    private static final int LOOK_AHEAD = 32;
    private static final int CACHE_LINE = 64;
    private static final long HIGH_HALF = -1L << 32;

    // A record is named by its offset, and has these fields, the key, the stamp and the value. Offset 0 means none.
    /** The key's record before this one. */
    private static final int PREVIOUS = 0;
    /** An earlier one still, chosen as in a skew-binary list, so that a search takes logarithmic time. */
    private static final int JUMP = 4;

    private static final int DEPTH = 8;
    /** In a key's first record: the first record of another key whose position falls in the same slot. */
    private static final int NEIGHBOUR = 12;

    private static final int KEY_LENGTH = 16;
    private static final int VALUE_LENGTH = 18;
    private static final int IS_NOTE = 20;
    private static final int KEY = 21;
    private static final int MAX_RECORD_BYTES = KEY + Short.MAX_VALUE + Long.BYTES + Stored.MAX_BYTES;

    private final MemorySegment memory;
    private final ByteBuffer records;

    /** Half of a key's hash over its newest record. */
    private final long[] byKey;

    private final int[] byPosition;

    /** Half of the position over the record, for each record, as they came. */
    private final long[] arrivals;

    /** The same by key, during a drain. */
    private final long[] order;

    private final ByteBuffer values;

    /** The count, for other threads. */
    private final AtomicInteger published = new AtomicInteger();

    private int count;
    private int end = KEY;

    /** How much of the order is final, during a drain. */
    private int sorted;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads that fill the cache.
    private int touched;

    public Stage(Arena arena, int bytes) {
        memory = arena.allocate(bytes);
        records = memory.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        values = memory.asByteBuffer();
        order = new long[capacity(bytes)];
        arrivals = new long[order.length];
        byKey = new long[HashCommon.arraySize(order.length, 0.75f)];
        byPosition = new int[byKey.length / 4];
    }

    /** The most records in a stage of that size. */
    public static int capacity(int bytes) {
        return bytes / Tuning.STAGE_BYTES_PER_RECORD;
    }

    /** Until it is, there is room for two more records, so a deletion and its note are never drained apart. */
    public boolean isFull() {
        return count + 2 > order.length || end + 2 * MAX_RECORD_BYTES > records.capacity();
    }

    /** A {@link LookAhead.Table}, for the slots that {@link #add} will need. */
    public long touch(FlatKey[] keys, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += byKey[homeOf(keys[i])] + byPosition[slotOf(keys[i].position)];
        }
        return sum;
    }

    /** The same for the keys' last records, once their slots are there. */
    public long touchLast(FlatKey[] keys, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long entry = byKey[homeOf(keys[i])];
            int record = ((entry ^ keys[i].hash) & HIGH_HALF) == 0 ? (int) entry : 0;
            sum += records.get(record) + records.get(record + CACHE_LINE);
        }
        return sum;
    }

    public void add(FlatKey key, long stamp, ByteBuffer value) {
        int record = end;
        int stampAt = record + KEY + key.bytes.length;
        records.putShort(record + KEY_LENGTH, (short) key.bytes.length)
                .putShort(record + VALUE_LENGTH, (short) value.limit())
                .put(record + IS_NOTE, (byte) (key.isNote ? 1 : 0))
                .put(record + KEY, key.bytes)
                .putLong(stampAt, stamp)
                .put(stampAt + Long.BYTES, value.array(), value.arrayOffset(), value.limit());
        end = stampAt + Long.BYTES + value.limit();
        arrivals[count++] = (key.position & HIGH_HALF) | record;
        published.setRelease(count);

        int slot = slotOf(key);
        int previous = (int) byKey[slot];
        link(record, previous);
        LONGS.setRelease(byKey, slot, (key.hash & HIGH_HALF) | record);
        if (previous == 0 && !key.isNote) {
            int positionSlot = slotOf(key.position);
            records.putInt(record + NEIGHBOUR, byPosition[positionSlot]);
            INTS.setRelease(byPosition, positionSlot, record);
        }
    }

    /** The bytes at offset 0 stay zero, so "none" reads as a record of depth 0 that jumps to itself. */
    private void link(int record, int previous) {
        int near = records.getInt(previous + JUMP);
        int far = records.getInt(near + JUMP);
        boolean evenHops = depth(previous) - depth(near) == depth(near) - depth(far);
        records.putInt(record + PREVIOUS, previous)
                .putInt(record + JUMP, evenHops ? far : previous)
                .putInt(record + DEPTH, depth(previous) + 1);
    }

    /** The value of the key's last record with a stamp up to this one. */
    public byte @Nullable [] find(FlatKey key, long stamp) {
        long entry = (long) LONGS.getAcquire(byKey, slotOf(key));
        // A slot that was free a moment ago may have been taken by another key.
        int record = matches(entry, key) ? (int) entry : 0;
        while (record != 0 && stamp(record) > stamp) {
            int jump = records.getInt(record + JUMP);
            record = jump != 0 && stamp(jump) > stamp ? jump : records.getInt(record + PREVIOUS);
        }
        if (record == 0) {
            return null;
        }
        byte[] value = new byte[records.getShort(record + VALUE_LENGTH)];
        records.get(keyEnd(record) + Long.BYTES, value);
        return value;
    }

    /** Adds the keys of the versions at the position. Gives up, and returns false, after looking at {@code limit}. */
    public boolean keysAt(long position, int limit, Collection<byte[]> keys) {
        int record = (int) INTS.getAcquire(byPosition, slotOf(position));
        for (int seen = 0; record != 0 && seen < limit; seen++, record = records.getInt(record + NEIGHBOUR)) {
            if (Long.reverseBytes(records.getLong(record + KEY)) == position) {
                keys.add(keyOf(record));
            }
        }
        return record == 0;
    }

    /** Gives the keys of the versions in the range, and perhaps of a few beside it. For the writer alone. */
    public void forEachKeyIn(Range range, Consumer<FlatKey> action) {
        Range wider = wider(range);
        for (int i = 0; i < count; i++) {
            int record = (int) arrivals[i];
            if (wider.contains(arrivals[i]) && records.get(record + IS_NOTE) == 0) {
                action.accept(new FlatKey(keyOf(record), false));
            }
        }
    }

    /**
     * The same, for any thread, of the versions that committed from {@code since} to below {@code before}. Gives up,
     * and returns false, after {@code limit}.
     */
    public boolean changedKeys(Range range, long since, long before, int limit, Collection<ByteString> keys) {
        Range wider = wider(range);
        int size = published.getAcquire();
        int found = 0;
        for (int i = skipStampsBelow(since, size); i < size && found <= limit; i++) {
            int record = (int) arrivals[i];
            if (wider.contains(arrivals[i]) && records.get(record + IS_NOTE) == 0 && !isRemoval(record)) {
                long commit = Stored.commitAt(values, keyEnd(record) + Long.BYTES);
                if (commit >= since && commit < before) {
                    keys.add(UnsafeByteOperations.unsafeWrap(keyOf(record)));
                    found++;
                }
            }
        }
        return found <= limit;
    }

    /** No version committed after its stamp. Stamps rise, except that a removal may have an old one. */
    private int skipStampsBelow(long stamp, int size) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            int record = (int) arrivals[middle];
            if (stamp(record) < stamp && (records.get(record + IS_NOTE) != 0 || !isRemoval(record))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** No version in the stage committed after this. For the writer alone. */
    public long lastStamp() {
        return count == 0 ? 0 : stamp((int) arrivals[count - 1]);
    }

    private boolean isRemoval(int record) {
        return records.getShort(record + VALUE_LENGTH) == 0;
    }

    private static Range wider(Range range) {
        return new Range(range.first() & HIGH_HALF, range.last() | ~HIGH_HALF);
    }

    private byte[] keyOf(int record) {
        byte[] key = new byte[records.getShort(record + KEY_LENGTH)];
        records.get(record + KEY, key);
        return key;
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public void forEachHash(IntConsumer action) {
        for (long entry : byKey) {
            if (entry != 0) {
                action.accept((int) (entry >>> Integer.SIZE));
            }
        }
    }

    /** Where the buffers that a {@link Sink} gets begin in memory. */
    public long address() {
        return memory.address();
    }

    /** Gives all records by key, and a key's oldest first. Nothing may be added any more. */
    public void drainTo(Sink sink) throws RocksDBException {
        sort();
        ByteBuffer key = memory.asByteBuffer();
        ByteBuffer value = memory.asByteBuffer();
        for (int i = 0; i < count; i++) {
            if (i % LOOK_AHEAD == 0) {
                sortTiesAndTouch(i);
            }
            int record = (int) order[i];
            boolean isNote = records.get(record + IS_NOTE) != 0;
            int valueAt = keyEnd(record) + Long.BYTES;
            key.limit(isNote ? keyEnd(record) : valueAt).position(record + KEY);
            value.limit(valueAt + records.getShort(record + VALUE_LENGTH)).position(valueAt);
            sink.accept(isNote, stamp(record), key, value);
        }
    }

    private void sort() {
        for (int i = 0; i < count; i++) {
            order[i] = arrivals[i] ^ Long.MIN_VALUE;
        }
        Arrays.sort(order, 0, count);
        sorted = 0;
    }

    /** Loads the next records together, so that their cache misses overlap, and orders those that share a position. */
    private void sortTiesAndTouch(int from) {
        int to = Math.min(count, from + LOOK_AHEAD);
        int sum = 0;
        for (int i = from; i < to; i++) {
            int record = (int) order[i];
            sum += records.get(record) + records.get(record + CACHE_LINE) + records.get(record + 2 * CACHE_LINE);
        }
        touched = sum;
        while (sorted < to) {
            int first = sorted++;
            while (sorted < count && ((order[sorted] ^ order[first]) & HIGH_HALF) == 0) {
                sorted++;
            }
            if (sorted - first > 1) {
                LongArrays.quickSort(order, first, sorted, (a, b) -> compare((int) a, (int) b));
            }
        }
    }

    /** By key, and then by age. It reads whole words, which the stamp after each key leaves room for. */
    private int compare(int a, int b) {
        int lengthA = records.getShort(a + KEY_LENGTH);
        int lengthB = records.getShort(b + KEY_LENGTH);
        int shared = Math.min(lengthA, lengthB);
        for (int at = 0; at < shared; at += Long.BYTES) {
            long wordA = values.getLong(a + KEY + at);
            long wordB = values.getLong(b + KEY + at);
            if (wordA != wordB && at + Long.numberOfLeadingZeros(wordA ^ wordB) / Byte.SIZE < shared) {
                return Long.compareUnsigned(wordA, wordB);
            }
        }
        return lengthA == lengthB ? Integer.compare(a, b) : Integer.compare(lengthA, lengthB);
    }

    /** The slow half of emptying it. No other thread may be using it, except through {@link #changedKeys}. */
    public void forgetKeys() {
        Arrays.fill(byKey, 0);
        Arrays.fill(byPosition, 0);
    }

    /** The other half. No other thread may be using the stage. */
    public void reset() {
        published.set(0);
        count = 0;
        end = KEY;
    }

    /** The key's slot, or the free one that it would take. */
    private int slotOf(FlatKey key) {
        for (int slot = homeOf(key); ; slot++) {
            slot &= byKey.length - 1;
            long entry = (long) LONGS.getAcquire(byKey, slot);
            if (entry == 0 || matches(entry, key)) {
                return slot;
            }
        }
    }

    /** By the top of the hash, so that {@link #forEachHash} fills a filter in order. */
    private int homeOf(FlatKey key) {
        return (int) Math.unsignedMultiplyHigh(key.hash, byKey.length);
    }

    private boolean matches(long entry, FlatKey key) {
        int record = (int) entry;
        return record != 0
                && ((entry ^ key.hash) & HIGH_HALF) == 0
                && (records.get(record + IS_NOTE) != 0) == key.isNote
                && key.isAt(memory, record + KEY, keyEnd(record));
    }

    private int slotOf(long position) {
        return (int) position & (byPosition.length - 1);
    }

    private int keyEnd(int record) {
        return record + KEY + records.getShort(record + KEY_LENGTH);
    }

    private long stamp(int record) {
        return records.getLong(keyEnd(record));
    }

    private int depth(int record) {
        return records.getInt(record + DEPTH);
    }
}
