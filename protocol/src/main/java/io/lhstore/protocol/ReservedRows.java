package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;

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

    /** The same for a client of that name, which is the only kind that a limited certificate may write. */
    public static ByteString standIn(long start, String client) {
        CRC32 hash = new CRC32();
        hash.update(client.getBytes(StandardCharsets.UTF_8));
        return standIn(start)
                .concat(ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) hash.getValue())
                        .array()));
    }

    public static boolean isStandInOf(String client, ByteString key) {
        int startAt = Keys.HEADER_BYTES + Long.BYTES;
        return KeyKind.of(key) == KeyKind.STAND_IN
                && key.size() > startAt + Long.BYTES
                && key.equals(standIn(Keys.longAt(key, startAt), client));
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
