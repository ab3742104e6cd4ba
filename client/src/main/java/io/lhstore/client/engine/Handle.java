package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.calls.KnownCluster;
import io.lhstore.protocol.Keys;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * Names a transaction to its primary. As text, it can be stored and used by another process. A primary says "not
 * committed" of any transaction that it doesn't know, so the text has a checksum and names its cluster. The Python
 * client's are the same.
 *
 * @param commitAbove see {@code Request.Check.commit_above}
 */
record Handle(long cluster, long start, long commitAbove, ByteString primary) {
    private static final byte FORMAT = 2;
    private static final byte FORMAT_WITH_BOUND = 3;
    private static final int HEADER_BYTES = 1 + Integer.BYTES + 2 * Long.BYTES;

    static Handle parse(String text) {
        String whole = text.strip();
        // The decoder's own error would not say what is wrong.
        if (whole.matches("[\\w-]*") && whole.length() % 4 != 1) {
            ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(whole));
            if (bytes.remaining() > HEADER_BYTES + Long.BYTES) {
                bytes.position(1 + Integer.BYTES);
                Handle handle = new Handle(
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.get(0) == FORMAT_WITH_BOUND ? bytes.getLong() : 0,
                        ByteString.copyFrom(bytes));
                if (handle.text().equals(whole) && Keys.isValid(handle.primary)) {
                    return handle;
                }
            }
        }
        throw new IllegalArgumentException("not the whole handle of a commit: " + text);
    }

    void requireCluster(KnownCluster asked) {
        if (asked.id() != cluster && !asked.isEarlier(cluster)) {
            throw new IllegalArgumentException(
                    "the handle is from another cluster, from before a restore, or from after a"
                            + " recovery that the nodes in reach have not heard of, so this cluster can't tell whether it committed");
        }
    }

    String text() {
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + (commitAbove == 0 ? 0 : Long.BYTES) + primary.size());
        bytes.put(commitAbove == 0 ? FORMAT : FORMAT_WITH_BOUND)
                .putInt(0)
                .putLong(cluster)
                .putLong(start);
        primary.copyTo(commitAbove == 0 ? bytes : bytes.putLong(commitAbove));
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.array());
        bytes.putInt(1, (int) checksum.getValue());
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
    }
}
