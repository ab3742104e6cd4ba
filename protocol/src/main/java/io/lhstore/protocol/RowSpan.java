package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * One key, or some of a row's keys.
 *
 * @param from the lowest. If there are several it need not be a valid key, but it has the whole row.
 * @param end the first key beyond them, or empty for the row's end, or null for one key
 */
public record RowSpan(ByteString from, @Nullable ByteString end) {
    /** Turns are only advice, so a user's column of this name comes to no harm. */
    private static final ByteString WHOLE_ROW = ByteString.copyFrom("\377lhrow\377", ISO_8859_1);

    private static final ByteString ZERO = ByteString.copyFrom(new byte[1]);

    /** The key of the row's empty column, with which all its keys start. */
    public static ByteString rowOf(ByteString key) {
        return key.substring(0, Keys.HEADER_BYTES + Keys.rowLength(key));
    }

    /** Whether it can be a span's {@link #from}. */
    public static boolean isBound(ByteString key) {
        return key.size() >= Keys.HEADER_BYTES
                && key.size() >= Keys.HEADER_BYTES + Keys.rowLength(key)
                && key.size() <= Keys.HEADER_BYTES + Keys.rowLength(key) + Limits.COLUMN_BYTES + 1
                && Keys.isValid(rowOf(key));
    }

    /** The lowest bytes above these. */
    public static ByteString after(ByteString bytes) {
        return bytes.concat(ZERO);
    }

    /** The {@link #end} at that column of the key's row. An empty one stands for the row's end. */
    public static ByteString endAt(ByteString key, ByteString column) {
        return column.isEmpty() ? column : rowOf(key).concat(column);
    }

    /** Takes an empty end for none. */
    public static boolean isBelow(ByteString key, ByteString end) {
        return end.isEmpty() || Keys.ORDER.compare(key, end) < 0;
    }

    /** The key whose turn counts for the whole row of this one. */
    public static ByteString rowTurn(ByteString key) {
        return rowOf(key).concat(WHOLE_ROW);
    }

    public static boolean isRowTurn(ByteString key) {
        return key.size() == Keys.HEADER_BYTES + Keys.rowLength(key) + WHOLE_ROW.size() && key.endsWith(WHOLE_ROW);
    }

    /** The key whose turn keeps the span's writers away. */
    public ByteString turn() {
        return end == null ? from : rowTurn(from);
    }

    /** Without the keys above those that start with the prefix, as {@link #from} does. */
    public RowSpan within(ByteString prefix) {
        int last = prefix.size() - 1;
        while (prefix.byteAt(last) == (byte) 0xff) {
            last--;
        }
        if (end == null || last < Keys.HEADER_BYTES + Keys.rowLength(prefix)) {
            return this;
        }
        byte[] above = prefix.substring(0, last + 1).toByteArray();
        above[last]++;
        ByteString beyond = ByteString.copyFrom(above);
        return isBelow(beyond, end) ? new RowSpan(from, beyond) : this;
    }

    public boolean contains(ByteString key) {
        return end == null
                ? key.equals(from)
                : Keys.ORDER.compare(key, from) >= 0 && isBelow(key, end) && key.startsWith(rowOf(from));
    }
}
