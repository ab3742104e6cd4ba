package io.lhstore.storage.lookup;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Goes through the entries of one unpacked block. Each shares the start of its key with the one before, except at
 * <em>restarts</em>, whose offsets and number end the block.
 */
final class Block {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** The only flag beside the number of restarts that leaves the layout as it is. */
    private static final int EVENLY_SPREAD = 1 << 29;

    private final byte[] bytes;
    private final int restarts;
    private final int end;
    private final Numbers in;

    private byte[] key = new byte[256];
    private int keyLength;
    private int valueAt;

    Block(byte[] bytes, int length) throws Doubt {
        this.bytes = bytes;
        restarts = intAt(bytes, length - Integer.BYTES) & ~EVENLY_SPREAD;
        Doubt.unless(restarts > 0 && restarts < length / Integer.BYTES, "a block has an unknown layout");
        end = length - (restarts + 1) * Integer.BYTES;
        in = new Numbers(bytes);
    }

    static int intAt(byte[] bytes, int at) {
        return (int) INTS.get(bytes, at);
    }

    /** Returns false at the end. */
    boolean next() {
        if (in.at >= end) {
            return false;
        }
        int shared = in.next();
        int own = in.next();
        int valueLength = in.next();
        readKey(shared, own);
        in.at += valueLength;
        return true;
    }

    /** The same in an index, whose values are extents and have no length. */
    boolean nextInIndex() throws Doubt {
        if (in.at >= end) {
            return false;
        }
        Doubt.unless(in.next() == 0, "an index has entries between its restarts");
        readKey(0, in.next());
        extent();
        return true;
    }

    private void readKey(int shared, int own) {
        keyLength = shared + own;
        if (keyLength > key.length) {
            key = Arrays.copyOf(key, keyLength);
        }
        System.arraycopy(bytes, in.at, key, shared, own);
        in.at += own;
        valueAt = in.at;
    }

    /** Goes to the first entry whose key, less a suffix of that length, is not below this one. Returns false if there is none. */
    boolean seek(byte[] wanted, int suffix) {
        int low = 0;
        for (int high = restarts - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            in.at = intAt(bytes, end + middle * Integer.BYTES);
            if (next() && compareKey(wanted, suffix) < 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        in.at = intAt(bytes, end + low * Integer.BYTES);
        while (next()) {
            if (compareKey(wanted, suffix) >= 0) {
                return true;
            }
        }
        return false;
    }

    int compareKey(byte[] other, int suffix) {
        return Arrays.compareUnsigned(key, 0, keyLength - suffix, other, 0, other.length);
    }

    byte[] key(int suffix) {
        return Arrays.copyOf(key, keyLength - suffix);
    }

    byte keyByteFromEnd(int distance) {
        return key[keyLength - distance];
    }

    byte[] value() {
        return Arrays.copyOfRange(bytes, valueAt, in.at);
    }

    /** The value, if it names another block. */
    Extent extent() {
        in.at = valueAt;
        int start = in.next();
        return new Extent(start, start + in.next() + BlockReader.TRAILER_BYTES);
    }
}
