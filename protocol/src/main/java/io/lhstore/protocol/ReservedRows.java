package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** The rows that are the store's own. No user writes them, and no scan, list of changes or observer shows them. */
public final class ReservedRows {
    public static final String OBSERVERS_ROW = "the row ff 6c 68 6e 6f 74 65 ff is reserved";

    private static final long STAND_IN_PREFIX = 0xFF6C_6870_7269_6DFFL;
    private static final int STAND_IN_BYTES = 2 * Long.BYTES;

    /** A restore of 0.2.0 gives this key a value before it loads its first key, and deletes it after its last. */
    public static final ByteString RESTORE_MARK = standIn(0);

    private ReservedRows() {}

    /** A short key that nobody else uses. To delete it changes nothing, and leaves the record that a primary needs. */
    public static ByteString standIn(long start) {
        return Keys.encode(
                ByteBuffer.allocate(STAND_IN_BYTES)
                        .putLong(STAND_IN_PREFIX)
                        .putLong(start)
                        .array(),
                new byte[0]);
    }

    public static boolean isStandIn(ByteString key) {
        return Keys.rowLength(key) == STAND_IN_BYTES
                && Keys.position(key.substring(Keys.HEADER_BYTES)) == STAND_IN_PREFIX;
    }

    public static boolean isObserversRow(ByteString row) {
        return row.size() == Long.BYTES && Notices.isInternal(Keys.encode(row.toByteArray(), new byte[1]));
    }

    /** Throws {@link IllegalArgumentException} if a user may not put that key. */
    public static void refuse(ByteString key) {
        if (isObserversRow(key.substring(Keys.HEADER_BYTES, Keys.HEADER_BYTES + Keys.rowLength(key)))) {
            throw new IllegalArgumentException(OBSERVERS_ROW);
        } else if (isStandIn(key)) {
            throw new IllegalArgumentException("rows of 16 bytes that begin with ff 6c 68 70 72 69 6d ff are reserved");
        }
    }
}
