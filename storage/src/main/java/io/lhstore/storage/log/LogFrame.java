package io.lhstore.storage.log;

import com.google.protobuf.CodedOutputStream;
import io.lhstore.core.io.DamagedException;
import io.lhstore.protocol.wire.LogBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of one batch on disk. A frame starts on a block boundary and is padded to one, so a torn write cannot
 * reach an earlier frame. The salt is secret, so a user's value that is left in a recycled segment cannot pass for a
 * header.
 */
public record LogFrame(long sequence, int length, int checksum) {
    public static final int BLOCK = 4096;
    static final int HEADER_BYTES = 28;

    private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

    /** The room that a frame with this much payload takes. */
    static int span(int length) {
        return Math.ceilDiv(Math.addExact(HEADER_BYTES, length), BLOCK) * BLOCK;
    }

    /** Fills the first {@link #span} bytes of the buffer. */
    static void encode(LogBatch batch, long salt, ByteBuffer buffer) throws IOException {
        int length = batch.getSerializedSize();
        CodedOutputStream out = CodedOutputStream.newInstance(buffer.slice(HEADER_BYTES, length));
        batch.writeTo(out);
        out.flush();
        buffer.putLong(0, salt)
                .putLong(8, batch.getSequence())
                .putInt(16, length)
                .putInt(20, crc(buffer.slice(HEADER_BYTES, length)))
                .putInt(CHECKED_BYTES, crc(buffer.slice(0, CHECKED_BYTES)));
    }

    /** Null unless the buffer starts with an intact header of this log. */
    static @Nullable LogFrame parse(ByteBuffer header, long salt) {
        if (header.limit() < HEADER_BYTES
                || header.getLong(0) != salt
                || header.getInt(CHECKED_BYTES) != crc(header.slice(0, CHECKED_BYTES))) {
            return null;
        }
        LogFrame frame = new LogFrame(header.getLong(8), header.getInt(16), header.getInt(20));
        return frame.sequence > 0 && frame.length >= 0 && frame.length < Integer.MAX_VALUE - 2 * BLOCK ? frame : null;
    }

    /** Null unless this is the payload that was written under this header. */
    @Nullable
    LogBatch decode(ByteBuffer payload) {
        if (payload.remaining() != length || crc(payload.slice()) != checksum) {
            return null;
        }
        try {
            LogBatch batch = payload.isDirect() ? LongBatches.parse(payload) : LogBatch.parseFrom(payload);
            if (batch.getSequence() != sequence) {
                throw new DamagedException("Log batch " + sequence + " calls itself " + batch.getSequence(), null);
            }
            return batch;
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Log batch " + sequence + " is intact, but this lhstore cannot decode it. The data was kept.", e);
        }
    }

    private static int crc(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
