package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Comparator;

/**
 * Keys as they are sent, logged and ordered: the position (8 bytes), the row's length (2 bytes), the row and the
 * column. Numbers are big-endian, so byte order keeps a bucket together, and a row's columns in order.
 *
 * <p>In a named table, the length has its top bit set, and the row has the {@linkplain TableIds table's id} in front. No
 * row is long enough to set that bit, so none can pass for a table's. The id has no part in the position: rows of one
 * name are in one bucket, whatever their tables.
 */
public final class Keys {
    public static final int POSITION_BYTES = 8;
    public static final int HEADER_BYTES = POSITION_BYTES + 2;
    public static final Comparator<ByteString> ORDER = Keys::compare;

    private static final int IN_TABLE = 0x8000;

    /** Keys of different rows differ by then, and so do most short ones of one row. */
    private static final int COMPARED_SINGLY = 16;

    /** The buffers for a faster comparison are 250 bytes of garbage, which short keys don't earn back. */
    private static final int SHORT_BYTES = 128;

    private static final Hasher64 XXH3 = Hashing.xxh3_64();

    private Keys() {}

    /** Unsigned. The keys of one row share its whole name, which is passed many bytes at a time. */
    private static int compare(ByteString one, ByteString other) {
        int shared = Math.min(one.size(), other.size());
        int at = 0;
        int singly = shared <= SHORT_BYTES ? shared : COMPARED_SINGLY;
        while (at < singly && one.byteAt(at) == other.byteAt(at)) {
            at++;
        }
        if (at == singly && singly < shared) {
            at = one.asReadOnlyByteBuffer().mismatch(other.asReadOnlyByteBuffer());
        }
        return at < 0 || at == shared
                ? one.size() - other.size()
                : Byte.compareUnsigned(one.byteAt(at), other.byteAt(at));
    }

    /** A row, a column or a prefix. {@code getBytes} would turn half a character into "?", and so name another key. */
    public static byte[] utf8(String text) {
        if (hasSurrogate(text) && !UTF_8.newEncoder().canEncode(text)) {
            throw new IllegalArgumentException("a row or column holds half of a surrogate pair: give it as bytes");
        }
        return text.getBytes(UTF_8);
    }

    private static boolean hasSurrogate(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                return true;
            }
        }
        return false;
    }

    public static long hashOfRow(byte[] row) {
        return XXH3.hashBytesToLong(row);
    }

    /** The row must be within {@link Limits#ROW_BYTES}. */
    public static ByteString encode(byte[] row, byte[] column) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(HEADER_BYTES + row.length + column.length)
                .putLong(Long.reverse(hashOfRow(row)))
                .putShort((short) row.length)
                .put(row)
                .put(column)
                .array());
    }

    public static ByteString encode(long table, byte[] row, byte[] column) {
        if (table == TableIds.DEFAULT) {
            return encode(row, column);
        }
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.allocate(HEADER_BYTES + TableIds.BYTES + row.length + column.length)
                        .putLong(Long.reverse(hashOfRow(row)))
                        .putShort((short) (IN_TABLE | (TableIds.BYTES + row.length)))
                        .putLong(table)
                        .put(row)
                        .put(column)
                        .array());
    }

    /** Takes any bytes. For a key of the default table it looks at one. */
    public static long table(ByteString key) {
        return key.size() >= HEADER_BYTES + TableIds.BYTES && isInNamedTable(key)
                ? longAt(key, HEADER_BYTES)
                : TableIds.DEFAULT;
    }

    /** The bytes must have a header. */
    public static boolean isInNamedTable(ByteString key) {
        return key.byteAt(POSITION_BYTES) < 0;
    }

    /** Takes any bytes. For a key of the default table it looks at one, and for any other at two. */
    public static boolean isInOrderedTable(ByteString key) {
        return key.size() >= HEADER_BYTES + TableIds.BYTES
                && isInNamedTable(key)
                && key.byteAt(HEADER_BYTES) == TableIds.ORDERED_KIND;
    }

    /** What every choice of keys by their rows comes to. */
    public static boolean rowStartsWith(ByteString key, long table, ByteString prefix) {
        return table(key) == table && rowStartsWith(key, prefix);
    }

    /** In whatever table. */
    static boolean rowStartsWith(ByteString key, ByteString prefix) {
        return prefix.isEmpty() || rowName(key).startsWith(prefix);
    }

    private static int rowAt(ByteString key) {
        return isInNamedTable(key) ? HEADER_BYTES + TableIds.BYTES : HEADER_BYTES;
    }

    /** Sorts before every key at this position, and after all at earlier ones. */
    public static ByteString startOf(long position) {
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.allocate(POSITION_BYTES).putLong(position).array());
    }

    public static long position(ByteString key) {
        return longAt(key, 0);
    }

    static long longAt(ByteString key, int offset) {
        long number = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            number = number << 8 | (key.byteAt(offset + i) & 0xff);
        }
        return number;
    }

    public static long hash(ByteString key) {
        return Long.reverse(position(key));
    }

    /** Without its table. */
    public static byte[] row(ByteString key) {
        return rowName(key).toByteArray();
    }

    /** The same, with no copy. */
    public static ByteString rowName(ByteString key) {
        return key.substring(rowAt(key), HEADER_BYTES + rowLength(key));
    }

    public static byte[] column(ByteString key) {
        return key.substring(HEADER_BYTES + rowLength(key)).toByteArray();
    }

    public static boolean columnStartsWith(ByteString key, ByteString prefix) {
        return key.substring(HEADER_BYTES + rowLength(key)).startsWith(prefix);
    }

    /** Whether {@link #encode} gives these bytes for some table, row and column within the limits, or {@link Notices} does. */
    public static boolean isValid(ByteString key) {
        return KeyKind.of(key).isInternal()
                ? Notices.isValid(key)
                : hasValidLengths(key) && hashOfRow(row(key)) == hash(key);
    }

    /** Whether its parts are all there, and within the limits. Its position may yet be another row's. */
    public static boolean hasValidLengths(ByteString key) {
        if (key.size() < HEADER_BYTES) {
            return false;
        }
        int column = key.size() - HEADER_BYTES - rowLength(key);
        int row = HEADER_BYTES + rowLength(key) - rowAt(key);
        return row >= 0
                && row <= Limits.ROW_BYTES
                && column >= 0
                && column <= Limits.COLUMN_BYTES
                && (!isInNamedTable(key) || TableIds.isValid(table(key)));
    }

    /** From the header to the column, and so with a table's id. */
    public static int rowLength(ByteString key) {
        return (key.byteAt(POSITION_BYTES) & 0x7f) << 8 | (key.byteAt(POSITION_BYTES + 1) & 0xff);
    }
}
