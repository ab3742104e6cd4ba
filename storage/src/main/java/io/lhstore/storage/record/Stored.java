package io.lhstore.storage.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.Footprints;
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
 *
 * <p>It has the stamp, the commit, the start and a byte, then the footprint, and then the value or its address. That byte
 * has the kind in its two lowest bits, and above them 1 more than the footprint's length, or 0 before disk format 7.
 */
public final class Stored {
    /** From this many bytes of key and value on, the value is in the {@link ValueLog}. */
    public static final int LARGE_BYTES = 1024;

    public static final int HEADER_BYTES = 3 * Long.BYTES + 1;
    public static final int MAX_BYTES = HEADER_BYTES + Footprints.MOST_BYTES + LARGE_BYTES;

    private static final int KIND_AT = HEADER_BYTES - 1;
    private static final int KIND_BITS = 2;
    private static final int KIND_MASK = (1 << KIND_BITS) - 1;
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

    private int kind() {
        return bytes.get(KIND_AT) & KIND_MASK;
    }

    private int footprintCode() {
        return Byte.toUnsignedInt(bytes.get(KIND_AT)) >>> KIND_BITS;
    }

    private int valueAt() {
        return HEADER_BYTES + Math.max(0, footprintCode() - 1);
    }

    /** A copy. */
    public ByteString footprint() {
        return switch (footprintCode()) {
            case 0 -> Footprints.ANYWHERE;
            case 1 -> Footprints.ONE_ROW;
            default -> ByteString.copyFrom(bytes.array(), HEADER_BYTES, valueAt() - HEADER_BYTES);
        };
    }

    public boolean isDeletion() {
        return kind() == DELETION;
    }

    public boolean isLarge() {
        return kind() == LARGE;
    }

    /** Of a stored form, or of a removal's empty one. */
    public static boolean isLarge(ByteBuffer stored) {
        return stored.limit() > KIND_AT && (stored.get(KIND_AT) & KIND_MASK) == LARGE;
    }

    public boolean pointsTo(long address) {
        return isLarge() && address() == address;
    }

    /** Of a large value. */
    public long address() {
        return bytes.getLong(valueAt());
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
        return new Version(key, start(), commit(), isDeletion() ? null : ByteString.EMPTY, footprint());
    }

    public int valueBytes() {
        return isLarge() ? largeBytes() : bytes.limit() - valueAt();
    }

    private int largeBytes() {
        return bytes.getInt(valueAt() + Long.BYTES);
    }

    private @Nullable Version with(@Nullable ByteString value) {
        return value == null ? null : new Version(key, start(), commit(), value, footprint());
    }

    private Version inline() {
        ByteString value = isDeletion()
                ? null
                : UnsafeByteOperations.unsafeWrap(bytes.array(), valueAt(), bytes.limit() - valueAt());
        return new Version(key, start(), commit(), value, footprint());
    }

    public static int bytesOf(Version version) {
        return version.key().size()
                + (version.value() == null ? 0 : version.value().size());
    }

    /** Appends a large value to the value log. */
    public static void encode(Version version, long stamp, ValueLog values, ByteBuffer out) {
        ByteString value = version.value();
        out.putLong(stamp).putLong(version.commit()).putLong(version.start());
        int kind = value == null ? DELETION : bytesOf(version) >= LARGE_BYTES ? LARGE : INLINE;
        ByteString footprint = version.footprint();
        if (footprint.size() > Footprints.MOST_BYTES || footprint.equals(Footprints.ANYWHERE)) {
            out.put((byte) kind);
        } else {
            footprint.copyTo(out.put((byte) (((footprint.size() + 1) << KIND_BITS) | kind)));
        }
        if (value != null && kind == LARGE) {
            out.putLong(values.append(version.key(), value)).putInt(value.size());
        } else if (value != null) {
            value.copyTo(out);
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
