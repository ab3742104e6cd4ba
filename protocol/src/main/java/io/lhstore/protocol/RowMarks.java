package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.NullMarked;

/**
 * The {@linkplain KeyKind internal keys} by which an import knows that a row was deleted whole, even if it had no column
 * yet. They are in the row's bucket, and are only ever deleted.
 */
@NullMarked
public final class RowMarks {
    /** The feature level from which nodes take them. */
    public static final int LEVEL = 7;

    private static final String DELETION = "d";
    private static final String GUARD = "g";

    private RowMarks() {}

    /** Only a deletion of the key's whole row writes it. A hold keeps it as it keeps the deletions of users' keys. */
    public static ByteString deletion(ByteString key) {
        return mark(DELETION, key);
    }

    /** A deletion of the key's whole row and an import into that row both write it, so that they conflict. */
    public static ByteString guard(ByteString key) {
        return mark(GUARD, key);
    }

    /** Whether clean-up may take the deletion of that key whatever the holds say, since no read of changes asks for it. */
    public static boolean isNeverAskedFor(ByteString key) {
        KeyKind kind = KeyKind.of(key);
        return kind.isInternal()
                && !(kind == KeyKind.ROW_MARK && Notices.observer(key).equals(DELETION));
    }

    private static ByteString mark(String name, ByteString key) {
        return Notices.encode(
                Keys.position(key), KeyKind.ROW_MARK, name, RowSpan.rowOf(key).substring(Keys.POSITION_BYTES));
    }
}
