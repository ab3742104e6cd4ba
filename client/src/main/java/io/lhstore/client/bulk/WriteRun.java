package io.lhstore.client.bulk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.client.Key;
import io.lhstore.client.driver.ValueCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes by their number, in one run of bytes. As objects they would live just long enough to be copied by collections. */
public final class WriteRun {
    private ByteBuffer bytes = ByteBuffer.allocate(64 << 10);

    /** Where each key and each value begins, by turns. A value follows one spare byte, which a deletion lacks. */
    private int[] offsets = new int[1024];

    private int size;

    /** Null deletes the key. */
    public void add(Key key, byte @Nullable [] value) {
        int needed = key.encoded().size() + (value == null ? 0 : 1 + value.length);
        if (bytes.remaining() < needed) {
            bytes = ByteBuffer.allocate(2 * bytes.capacity() + needed).put(bytes.flip());
        }
        if (2 * size + 2 >= offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        key.encoded().copyTo(bytes);
        offsets[2 * size + 1] = bytes.position();
        if (value != null) {
            bytes.put((byte) 0).put(value);
        }
        offsets[2 * ++size] = bytes.position();
    }

    public Key key(int write) {
        return Key.decode(encodedKey(write));
    }

    public byte @Nullable [] value(int write) {
        return isDeletion(write)
                ? null
                : slice(valueAt(write) + 1, keyAt(write + 1)).toByteArray();
    }

    ByteString encodedKey(int write) {
        return slice(keyAt(write), valueAt(write));
    }

    /** Empty for a deletion. */
    ByteString storedValue(int write) {
        return isDeletion(write) ? ByteString.EMPTY : ValueCodec.pack(slice(valueAt(write) + 1, keyAt(write + 1)));
    }

    long position(int write) {
        return bytes.getLong(keyAt(write));
    }

    int bytesOf(int write) {
        return keyAt(write + 1) - keyAt(write);
    }

    /** In key order. Sorting numbers does all of the work, except within a row. */
    IntStream lastOfEachKey() {
        long[] order = new long[size];
        Arrays.setAll(order, write -> ((position(write) ^ Long.MIN_VALUE) & (-1L << Integer.SIZE)) | write);
        Arrays.sort(order);
        int[] sorted = new int[size];
        Arrays.setAll(sorted, i -> (int) order[i]);
        for (int from = 0, to = 0; from < size; from = to) {
            while (to < size && order[to] >> Integer.SIZE == order[from] >> Integer.SIZE) {
                to++;
            }
            if (to - from > 1) {
                int[] row = Arrays.stream(sorted, from, to)
                        .boxed()
                        .sorted(this::compare)
                        .mapToInt(write -> write)
                        .toArray();
                System.arraycopy(row, 0, sorted, from, row.length);
            }
        }
        return IntStream.range(0, size)
                .filter(i -> i + 1 == size
                        || order[i] >> Integer.SIZE != order[i + 1] >> Integer.SIZE
                        || compare(sorted[i], sorted[i + 1]) != 0)
                .map(i -> sorted[i]);
    }

    private int compare(int a, int b) {
        return Arrays.compareUnsigned(bytes.array(), keyAt(a), valueAt(a), bytes.array(), keyAt(b), valueAt(b));
    }

    private boolean isDeletion(int write) {
        return valueAt(write) == keyAt(write + 1);
    }

    private int keyAt(int write) {
        return offsets[2 * write];
    }

    private int valueAt(int write) {
        return offsets[2 * write + 1];
    }

    private ByteString slice(int from, int to) {
        return UnsafeByteOperations.unsafeWrap(bytes.array(), from, to - from);
    }
}
