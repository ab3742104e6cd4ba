package io.lhstore.storage.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.storage.values.ClosedValues;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A version as RocksDB holds it: under its key and a <em>stamp</em>, which is RocksDB's user-defined timestamp.
 *
 * <p>RocksDB needs a key's timestamps to rise in the order of writing, and commit timestamps do not when a cleared
 * range is filled again. So a stamp comes from the node's own counter, which rises with every change and is never
 * below the commit timestamp. A version whose stamp is below the safe point was therefore committed below it, and
 * compactions may drop the versions under it.
 */
public final class Stored {
    /** From this many bytes of key and value on, the value is in the {@link ValueLog}. */
    public static final int LARGE_BYTES = 1024;

    public static final int HEADER_BYTES = 3 * Long.BYTES + 1;
    public static final int MAX_BYTES = HEADER_BYTES + LARGE_BYTES;

    private static final int KIND_AT = HEADER_BYTES - 1;
    private static final byte DELETION = 0;
    private static final byte INLINE = 1;
    private static final byte LARGE = 2;

    public final ByteString key;
    private final ByteBuffer bytes;

    public Stored(ByteString key, byte[] bytes) {
        this.key = key;
        this.bytes = ByteBuffer.wrap(bytes);
    }

    /** Not a copy. */
    public byte[] encoded() {
        return bytes.array();
    }

    public long stamp() {
        return bytes.getLong(0);
    }

    public Stored withStamp(long stamp) {
        Stored copy = new Stored(key, encoded().clone());
        copy.bytes.putLong(0, stamp);
        return copy;
    }

    public long commit() {
        return bytes.getLong(8);
    }

    /** Of the stored form that begins at that index. */
    public static long commitAt(ByteBuffer bytes, int index) {
        return bytes.getLong(index + Long.BYTES);
    }

    public long start() {
        return bytes.getLong(16);
    }

    public boolean isDeletion() {
        return bytes.get(KIND_AT) == DELETION;
    }

    public boolean isLarge() {
        return bytes.get(KIND_AT) == LARGE;
    }

    public boolean pointsTo(long address) {
        return isLarge() && address() == address;
    }

    /** Of a large value. */
    public long address() {
        return bytes.getLong(HEADER_BYTES);
    }

    /** Null if the value is large and its file has been freed since this was looked up. */
    public @Nullable Version load(ValueLog values) {
        return isLarge() ? with(values.read(address(), key, largeBytes())) : inline();
    }

    /** Has the disk begin to read a large value. */
    public void willLoad(ValueLog values) {
        if (isLarge()) {
            values.willRead(address(), key, largeBytes());
        }
    }

    /** Null if the value is large and not in memory. */
    public @Nullable Version loadAtOnce(ValueLog values) {
        return isLarge() ? with(values.readAtOnce(address(), key, largeBytes())) : inline();
    }

    /** From the value files of a closed folder. Null if the value is large, and missing or damaged there. */
    public @Nullable Version loadFrom(Path values) throws IOException {
        return isLarge() ? with(ClosedValues.read(values, address(), key, largeBytes())) : inline();
    }

    /** The value is empty, unless this is a deletion. */
    public Version withoutValue() {
        return new Version(key, start(), commit(), isDeletion() ? null : ByteString.EMPTY);
    }

    public int valueBytes() {
        return isLarge() ? largeBytes() : bytes.limit() - HEADER_BYTES;
    }

    private int largeBytes() {
        return bytes.getInt(HEADER_BYTES + Long.BYTES);
    }

    private @Nullable Version with(@Nullable ByteString value) {
        return value == null ? null : new Version(key, start(), commit(), value);
    }

    private Version inline() {
        ByteString value = isDeletion()
                ? null
                : UnsafeByteOperations.unsafeWrap(bytes.array(), HEADER_BYTES, bytes.limit() - HEADER_BYTES);
        return new Version(key, start(), commit(), value);
    }

    public static int bytesOf(Version version) {
        return version.key().size()
                + (version.value() == null ? 0 : version.value().size());
    }

    /** Appends a large value to the value log. */
    public static void encode(Version version, long stamp, ValueLog values, ByteBuffer out) {
        ByteString value = version.value();
        out.putLong(stamp).putLong(version.commit()).putLong(version.start());
        if (value == null) {
            out.put(DELETION);
        } else if (bytesOf(version) >= LARGE_BYTES) {
            out.put(LARGE).putLong(values.append(version.key(), value)).putInt(value.size());
        } else {
            value.copyTo(out.put(INLINE));
        }
    }

    public static byte[] stamped(byte[] key, long stamp) {
        return ByteBuffer.wrap(Arrays.copyOf(key, key.length + Long.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(key.length, stamp)
                .array();
    }

    public static byte[] stampBytes(long stamp) {
        return stamped(new byte[0], stamp);
    }
}
