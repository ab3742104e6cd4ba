package io.lhstore.storage.log;

import com.google.protobuf.CodedOutputStream;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.storage.parity.Parity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The header of one batch on disk. A frame starts on a block boundary and is padded to one, so a torn write cannot
 * reach an earlier frame. The salt is secret, so a user's value that is left in a recycled segment cannot pass for a
 * header.
 *
 * <p>A frame is repaired whenever it can be, even if it was torn. A torn one that was dropped at one start and repaired
 * at a later one would compete with the batch that took its sequence.
 *
 * @param hasParity whether the payload's {@link Parity} follows it, as it does from format 5 on
 */
public record LogFrame(long sequence, int length, int checksum, boolean hasParity) {
    public static final int BLOCK = 4096;
    static final int HEADER_BYTES = 28;

    private static final Logger LOG = LoggerFactory.getLogger(LogFrame.class);
    private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

    /** A bit of the length's field. */
    private static final int HAS_PARITY = Integer.MIN_VALUE;

    /** The room that a new frame with this much payload takes. */
    static int span(int length) {
        return inBlocks(Math.addExact(HEADER_BYTES + Parity.BYTES, length));
    }

    int span() {
        return inBlocks(HEADER_BYTES + bodyBytes());
    }

    /** The payload with its parity. */
    int bodyBytes() {
        return length + (hasParity ? Parity.BYTES : 0);
    }

    private static int inBlocks(int bytes) {
        return Math.ceilDiv(bytes, BLOCK) * BLOCK;
    }

    /** Fills the start of the buffer, and returns how many bytes that took without the padding. */
    static int encode(LogBatch batch, long salt, ByteBuffer buffer) throws IOException {
        int length = batch.getSerializedSize();
        CodedOutputStream out = CodedOutputStream.newInstance(buffer.slice(HEADER_BYTES, length));
        batch.writeTo(out);
        out.flush();
        ByteBuffer payload = buffer.slice(HEADER_BYTES, length);
        buffer.putLong(0, salt)
                .putLong(8, batch.getSequence())
                .putInt(16, length | HAS_PARITY)
                .putInt(20, Parity.checksum(payload))
                .putInt(CHECKED_BYTES, Parity.checksum(buffer.slice(0, CHECKED_BYTES)))
                .put(HEADER_BYTES + length, Parity.of(payload));
        return HEADER_BYTES + length + Parity.BYTES;
    }

    /** Null unless the buffer starts with a header of this log in which at most one bit has flipped. */
    static @Nullable LogFrame parse(ByteBuffer header, long salt) {
        if (header.limit() < HEADER_BYTES || Long.bitCount(header.getLong(0) ^ salt) > 1) {
            return null;
        }
        LogFrame frame = parseIntact(header, salt);
        for (int bit = 0; frame == null && bit < HEADER_BYTES * Byte.SIZE; bit++) {
            byte[] flipped = new byte[HEADER_BYTES];
            header.get(0, flipped);
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            frame = parseIntact(ByteBuffer.wrap(flipped), salt);
        }
        return frame;
    }

    static @Nullable LogFrame parseIntact(ByteBuffer header, long salt) {
        if (header.getLong(0) != salt
                || header.getInt(CHECKED_BYTES) != Parity.checksum(header.slice(0, CHECKED_BYTES))) {
            return null;
        }
        int length = header.getInt(16);
        LogFrame frame =
                new LogFrame(header.getLong(8), length & ~HAS_PARITY, header.getInt(20), (length & HAS_PARITY) != 0);
        return frame.sequence > 0 && frame.length < Integer.MAX_VALUE - 2 * BLOCK ? frame : null;
    }

    /** Null unless the body gives the payload that was written under this header. */
    @Nullable
    LogBatch decode(ByteBuffer body) {
        if (body.limit() < length || !(Parity.checksum(body.slice(0, length)) == checksum || repair(body))) {
            return null;
        }
        ByteBuffer payload = body.slice(0, length);
        try {
            return payload.isDirect() ? LongBatches.parse(payload) : LogBatch.parseFrom(payload);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Log batch " + sequence + " is intact, but this lhstore cannot decode it. The data was kept.", e);
        }
    }

    private boolean repair(ByteBuffer body) {
        if (body.limit() < length + Parity.BYTES) {
            return false;
        }
        byte[] parity = new byte[Parity.BYTES];
        body.get(length, parity);
        boolean isRepaired =
                Parity.repair(body.slice(0, length), parity, checksum).isPresent();
        if (isRepaired) {
            LOG.warn("log batch {} was damaged or torn, and its parity has repaired it", sequence);
        }
        return isRepaired;
    }
}
