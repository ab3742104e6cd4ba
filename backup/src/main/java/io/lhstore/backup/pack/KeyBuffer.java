package io.lhstore.backup.pack;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Keys;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Sorts keys in memory, and keeps the last value of each. They lie in one array, so the collector has nothing to trace. */
public final class KeyBuffer {
    private static final int FIRST_BYTES = 1 << 20;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int NO_VALUE = -1;

    private final int usualBytes;
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList offsets = new IntArrayList();
    private ByteBuffer records = ByteBuffer.allocate(0);

    /** Growing to that size takes one step. It takes more too. */
    public KeyBuffer(int usualBytes) {
        this.usualBytes = usualBytes;
    }

    public void add(ByteString key, @Nullable ByteString value) {
        int needed = HEADER_BYTES + key.size() + (value == null ? 0 : value.size());
        if (records.remaining() < needed) {
            int used = records.position();
            int room = used + needed <= FIRST_BYTES ? FIRST_BYTES : Math.max(usualBytes, used) + FIRST_BYTES;
            records = ByteBuffer.wrap(ByteArrays.forceCapacity(records.array(), room + needed, used))
                    .position(used);
        }
        positions.add(Keys.position(key));
        offsets.add(records.position());
        key.copyTo(records.putInt(key.size()).putInt(value == null ? NO_VALUE : value.size()));
        if (value != null) {
            value.copyTo(records);
        }
    }

    public int size() {
        return offsets.size();
    }

    /** The memory in use. */
    public long bytes() {
        return records.position() + (long) size() * (Long.BYTES + Integer.BYTES);
    }

    /** Afterwards it has each key once. */
    public void sort() {
        it.unimi.dsi.fastutil.Arrays.quickSort(0, size(), this::compareLatestLast, this::swap);
        int kept = 0;
        for (int i = 0; i < size(); i++) {
            if (i + 1 == size() || compareKeys(i, i + 1) != 0) {
                swap(kept++, i);
            }
        }
        positions.size(kept);
        offsets.size(kept);
    }

    /** It shares the buffer's memory until {@link #clear}, as does the value. */
    public ByteString key(int index) {
        return UnsafeByteOperations.unsafeWrap(records.array(), keyAt(index), valueAt(index) - keyAt(index));
    }

    public @Nullable ByteString value(int index) {
        int bytes = records.getInt(offsets.getInt(index) + Integer.BYTES);
        return bytes == NO_VALUE ? null : UnsafeByteOperations.unsafeWrap(records.array(), valueAt(index), bytes);
    }

    public void clear() {
        positions.clear();
        offsets.clear();
        records.clear();
    }

    private void swap(int one, int other) {
        LongArrays.swap(positions.elements(), one, other);
        IntArrays.swap(offsets.elements(), one, other);
    }

    private int compareLatestLast(int one, int other) {
        int order = compareKeys(one, other);
        return order != 0 ? order : Integer.compare(offsets.getInt(one), offsets.getInt(other));
    }

    private int compareKeys(int one, int other) {
        int order = Long.compareUnsigned(positions.getLong(one), positions.getLong(other));
        return order != 0
                ? order
                : Arrays.compareUnsigned(
                        records.array(), keyAt(one), valueAt(one), records.array(), keyAt(other), valueAt(other));
    }

    private int keyAt(int index) {
        return offsets.getInt(index) + HEADER_BYTES;
    }

    private int valueAt(int index) {
        return keyAt(index) + records.getInt(offsets.getInt(index));
    }
}
