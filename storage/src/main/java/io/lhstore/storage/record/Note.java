package io.lhstore.storage.record;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.CommitMarker;
import io.lhstore.protocol.Footprints;
import java.nio.ByteBuffer;

/**
 * Something that lasts until the safe point passes its time, and that compactions cannot remove by themselves. The
 * whole note is a RocksDB key. Its value is its stamp, and for a commit marker then the commit and the footprint.
 *
 * @param time a marker's start, or the commit of a deletion
 */
public record Note(ByteString key, long time, Kind kind) {
    public enum Kind {
        /** A reminder to remove a deletion from the versions. */
        DELETION(0),
        ROLLBACK(1),
        COMMIT(2);

        private final byte code;

        Kind(int code) {
            this.code = (byte) code;
        }

        private static Kind of(byte code) {
            return code == DELETION.code ? DELETION : code == ROLLBACK.code ? ROLLBACK : COMMIT;
        }
    }

    private static final int FOOTPRINT_AT = 2 * Long.BYTES;
    private static final int SUFFIX_BYTES = Long.BYTES + 1;

    public byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(key.size() + SUFFIX_BYTES);
        key.copyTo(out);
        return out.putLong(time).put(kind.code).array();
    }

    public static Note decode(byte[] bytes) {
        int keyBytes = bytes.length - SUFFIX_BYTES;
        return new Note(
                ByteString.copyFrom(bytes, 0, keyBytes),
                ByteBuffer.wrap(bytes).getLong(keyBytes),
                Kind.of(bytes[bytes.length - 1]));
    }

    public static long commitIn(byte[] value) {
        return ByteBuffer.wrap(value).getLong(Long.BYTES);
    }

    /** It follows a byte with its length, which markers from before disk format 7 lack. */
    public static ByteString footprintIn(byte[] value) {
        return value.length == FOOTPRINT_AT
                ? Footprints.ANYWHERE
                : ByteString.copyFrom(value, FOOTPRINT_AT + 1, value[FOOTPRINT_AT]);
    }

    public static ByteBuffer encodeCommit(long stamp, CommitMarker marker, ByteBuffer out) {
        marker.footprint().copyTo(out.putLong(stamp).putLong(marker.commit()).put((byte)
                marker.footprint().size()));
        return out;
    }
}
