package io.lhstore.backup.pack;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Keys;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Sorts keys in memory, and keeps the last value of each. They lie in one array, so the collector has nothing to trace. */
final class RunBuffer implements SortedKeys {
    private static final int FIRST_BYTES = 1 << 20;

    private final int fullBytes;
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList offsets = new IntArrayList();
    private ByteBuffer records = ByteBuffer.allocate(0);

    RunBuffer(int fullBytes) {
        this.fullBytes = fullBytes;
    }

    void add(ByteString key, ByteString value) {
        int needed = RunFile.RECORD_HEADER_BYTES + key.size() + value.size();
        if (records.remaining() < needed) {
            int used = records.position();
            int usual = used + needed <= FIRST_BYTES ? FIRST_BYTES : Math.max(fullBytes, used) + FIRST_BYTES;
            records = ByteBuffer.wrap(ByteArrays.forceCapacity(records.array(), usual + needed, used))
                    .position(used);
        }
        positions.add(Keys.position(key));
        offsets.add(records.position());
        key.copyTo(records.putInt(key.size()).putInt(value.size()));
        value.copyTo(records);
    }

    boolean isEmpty() {
        return offsets.isEmpty();
    }

    /** It still takes more. */
    boolean isFull() {
        return records.position() + (long) offsets.size() * (Long.BYTES + Integer.BYTES) >= fullBytes;
    }

    /** It is empty afterwards. */
    @Override
    public void giveTo(Taker taker) throws IOException {
        int count = offsets.size();
        it.unimi.dsi.fastutil.Arrays.quickSort(0, count, this::compareLatestLast, (one, other) -> {
            LongArrays.swap(positions.elements(), one, other);
            IntArrays.swap(offsets.elements(), one, other);
        });
        for (int i = 0; i < count; i++) {
            if (i + 1 == count || compareKeys(i, i + 1) != 0) {
                int valueBytes = records.getInt(offsets.getInt(i) + Integer.BYTES);
                taker.take(
                        UnsafeByteOperations.unsafeWrap(records.array(), keyAt(i), valueAt(i) - keyAt(i)),
                        UnsafeByteOperations.unsafeWrap(records.array(), valueAt(i), valueBytes));
            }
        }
        positions.clear();
        offsets.clear();
        records.clear();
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
        return offsets.getInt(index) + RunFile.RECORD_HEADER_BYTES;
    }

    private int valueAt(int index) {
        return keyAt(index) + records.getInt(offsets.getInt(index));
    }
}
