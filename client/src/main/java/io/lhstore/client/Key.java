package io.lhstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.TableIds;
import org.jspecify.annotations.Nullable;

/**
 * A row and a column, each at most 8 KiB. Only the row decides where a key is stored, so a row's columns can be listed
 * in order. Strings are encoded as UTF-8. Keys are immutable, and equal if their tables and bytes are. Those that
 * {@code of} makes are in the default table, and {@link Table#key} makes the others.
 */
public final class Key {
    private static final byte[] NO_COLUMN = {};

    private final ByteString encoded;

    private Key(ByteString encoded) {
        this.encoded = encoded;
    }

    /** The row's empty column. */
    public static Key of(String row) {
        return of(Keys.utf8(row));
    }

    /** The row's empty column. */
    public static Key of(byte[] row) {
        return of(row, NO_COLUMN);
    }

    public static Key of(String row, String column) {
        return of(Keys.utf8(row), Keys.utf8(column));
    }

    /** Throws {@link LimitExceededException} if the row or the column is too long. */
    public static Key of(byte[] row, byte[] column) {
        return of(TableIds.DEFAULT, row, column);
    }

    static Key of(long table, byte[] row, byte[] column) {
        LimitExceededException.check("a row", row.length, Limits.ROW_BYTES, "bytes");
        LimitExceededException.check("a column", column.length, Limits.COLUMN_BYTES, "bytes");
        return new Key(Keys.encode(table, row, column));
    }

    /** The inverse of {@link #encoded}, for tools that speak the wire protocol. */
    public static Key decode(ByteString encoded) {
        return new Key(encoded);
    }

    /** The {@linkplain Table#id id} of its table, which is 0 for the default one. */
    public long tableId() {
        return Keys.table(encoded);
    }

    /** Another column of its row, in its table. */
    public Key withColumn(byte[] column) {
        return of(tableId(), row(), column);
    }

    public Key withColumn(String column) {
        return withColumn(Keys.utf8(column));
    }

    public byte[] row() {
        return Keys.row(encoded);
    }

    public byte[] column() {
        return Keys.column(encoded);
    }

    /** The key as the wire protocol carries it. */
    public ByteString encoded() {
        return encoded;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key key && encoded.equals(key.encoded);
    }

    @Override
    public int hashCode() {
        return encoded.hashCode();
    }

    /** For messages only: bytes that are not UTF-8 do not survive. */
    @Override
    public String toString() {
        if (KeyKind.of(encoded) == KeyKind.ROW_MARK && Keys.isValid(encoded)) {
            return "the whole row of " + decode(Notices.subject(encoded));
        }
        return "(" + new String(row(), UTF_8) + ", " + new String(column(), UTF_8) + ")"
                + (tableId() == TableIds.DEFAULT ? "" : " in table " + TableIds.text(tableId()));
    }
}
