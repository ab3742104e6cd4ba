package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * A notification as a row of its own, at its key's position. The key says all. Only buckets write such rows, each once
 * and then its deletion, so the row is in just the snapshots in which the notification was pending.
 *
 * @param since it belongs to the snapshots above this
 * @param last its newest change, or 0 if the row is only history, and comes with its deletion
 * @param serial from its bucket's counter
 */
public record Shelved(ByteString notice, long since, long last, long serial) {
    private static final int SUFFIX_BYTES = 3 * Long.BYTES;

    public static Shelved of(ByteString key) {
        int end = key.size() - SUFFIX_BYTES;
        ByteBuffer suffix = key.substring(end).asReadOnlyByteBuffer();
        return new Shelved(
                Notices.unshelved(key.substring(0, end)), suffix.getLong(), suffix.getLong(), suffix.getLong());
    }

    public static Shelved history(ByteString notice, long since, long serial) {
        return new Shelved(notice, since, 0, serial);
    }

    public ByteString key() {
        return Notices.shelved(
                notice,
                ByteBuffer.allocate(SUFFIX_BYTES)
                        .putLong(since)
                        .putLong(last)
                        .putLong(serial)
                        .array());
    }

    /** The prefix of all rows of its notice, and of no other. */
    public ByteString stem() {
        return Notices.shelved(notice, new byte[0]);
    }

    public String observer() {
        return Notices.observer(notice);
    }

    public boolean isHistory() {
        return last == 0;
    }
}
