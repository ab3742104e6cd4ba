package io.lhstore.protocol.rights;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.TableIds;
import java.nio.ByteBuffer;

/**
 * A <em>scope</em> is a table and a row, or the start of one, as bytes that compare by prefix. A named table's begin with
 * ff and its id. The default table's are the row itself, with ff doubled if it comes first, and no id begins with that. So
 * no row of one table is within a scope of another. The empty scope has all rows of all tables, so that of the default
 * table's empty prefix is written like a named table's, with the id 0.
 */
public final class Scopes {
    private static final byte MARK = (byte) 0xff;
    private static final ByteString MARKED = ByteString.copyFrom(new byte[] {MARK});

    private static final ByteString DEFAULT_TABLE = MARKED.concat(ByteString.copyFrom(new byte[TableIds.BYTES]));

    private Scopes() {}

    /** For a right that names no table. Its empty prefix stands for all tables. */
    public static ByteString of(ByteString row) {
        return row.isEmpty() ? row : of(TableIds.DEFAULT, row);
    }

    static boolean includes(ByteString scope, ByteString narrower) {
        return narrower.startsWith(scope)
                || (scope.equals(DEFAULT_TABLE)
                        && !narrower.isEmpty()
                        && (narrower.byteAt(0) != MARK || (narrower.size() > 1 && narrower.byteAt(1) == MARK)));
    }

    public static ByteString of(long table, ByteString row) {
        if (table == TableIds.DEFAULT) {
            return row.isEmpty() ? DEFAULT_TABLE : row.startsWith(MARKED) ? MARKED.concat(row) : row;
        } else if (!TableIds.isValid(table)) {
            // It has no rows, and must not pass for the default table.
            return MARKED;
        }
        return ByteString.copyFrom(ByteBuffer.allocate(1 + TableIds.BYTES)
                        .put(MARK)
                        .putLong(table)
                        .array())
                .concat(row);
    }

    /** Of the key's row, or of as much of it as these bytes have. */
    static ByteString ofKey(ByteString key) {
        if (key.size() < Keys.HEADER_BYTES) {
            return ByteString.EMPTY;
        }
        ByteString stored =
                key.substring(Keys.HEADER_BYTES, Math.min(key.size(), Keys.HEADER_BYTES + Keys.rowLength(key)));
        if (!Keys.isInNamedTable(key)) {
            return of(TableIds.DEFAULT, stored);
        }
        return TableIds.isValid(Keys.table(key)) ? MARKED.concat(stored) : MARKED;
    }

    public static long table(ByteString scope) {
        return scope.size() > TableIds.BYTES && scope.byteAt(0) == MARK && scope.byteAt(1) != MARK
                ? scope.substring(1).asReadOnlyByteBuffer().getLong()
                : TableIds.DEFAULT;
    }

    public static ByteString row(ByteString scope) {
        return stored(scope).substring(table(scope) == TableIds.DEFAULT ? 0 : TableIds.BYTES);
    }

    /** As it follows a key's header. */
    static ByteString stored(ByteString scope) {
        return scope.equals(DEFAULT_TABLE) ? ByteString.EMPTY : scope.startsWith(MARKED) ? scope.substring(1) : scope;
    }
}
