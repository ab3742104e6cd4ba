package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** The rows that are the store's own. No user writes them, and no scan, list of changes or observer shows them. */
public final class ReservedRows {
    public static final String OBSERVERS_ROW = "the row ff 6c 68 6e 6f 74 65 ff is reserved";

    /** A restore of 0.2.0 gives this key a value before it loads its first key, and deletes it after its last. */
    public static final ByteString RESTORE_MARK = standIn(0);

    private ReservedRows() {}

    /** A short key that nobody else uses. To delete it changes nothing, and leaves the record that a primary needs. */
    public static ByteString standIn(long start) {
        return Keys.encode(
                ByteBuffer.allocate(KeyKind.STAND_IN_BYTES)
                        .putLong(KeyKind.STAND_IN_PREFIX)
                        .putLong(start)
                        .array(),
                new byte[0]);
    }

    public static boolean isObserversRow(ByteString row) {
        return row.size() == Long.BYTES
                && KeyKind.of(Keys.encode(row.toByteArray(), new byte[1])).isInternal();
    }

    /** Throws {@link IllegalArgumentException} if a user may not put that key. */
    public static void refuse(ByteString key) {
        if (isObserversRow(key.substring(Keys.HEADER_BYTES, Keys.HEADER_BYTES + Keys.rowLength(key)))) {
            throw new IllegalArgumentException(OBSERVERS_ROW);
        } else if (KeyKind.of(key) == KeyKind.STAND_IN) {
            throw new IllegalArgumentException("rows of 16 bytes that begin with ff 6c 68 70 72 69 6d ff are reserved");
        }
    }
}
