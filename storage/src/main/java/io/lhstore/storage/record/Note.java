package io.lhstore.storage.record;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * Something that lasts until the safe point passes its time, and that compactions cannot remove by themselves. The
 * whole note is a RocksDB key.
 *
 * @param time a rollback marker's start, or the commit of a deletion
 * @param isMarker false for a reminder to remove a deletion from the versions
 */
public record Note(ByteString key, long time, boolean isMarker) {
    private static final int SUFFIX_BYTES = Long.BYTES + 1;

    public byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(key.size() + SUFFIX_BYTES);
        key.copyTo(out);
        return out.putLong(time).put((byte) (isMarker ? 1 : 0)).array();
    }

    public static Note decode(byte[] bytes) {
        int keyBytes = bytes.length - SUFFIX_BYTES;
        return new Note(
                ByteString.copyFrom(bytes, 0, keyBytes),
                ByteBuffer.wrap(bytes).getLong(keyBytes),
                bytes[bytes.length - 1] == 1);
    }
}
