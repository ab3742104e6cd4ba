package io.lhstore.storage.log;

import com.google.protobuf.CodedOutputStream;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.storage.parity.Parity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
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
 * <p>The package's comment has the layout.
 */
public record LogFrame(long sequence, int length, int checksum, Layout layout) {
    enum Layout {
        /** Before format 5. */
        PLAIN,
        /** A {@link Parity} of 512 bytes follows the payload, as in format 5. */
        SMALL_PARITY,
        /** The first two blocks each begin with the header, and share the parity of a whole block. Any one may be lost. */
        BLOCK_PARITY
    }

    public static final int BLOCK = 4096;
    static final int HEADER_BYTES = 28;

    /** The second block has the header, the part of the parity that the first has no room for, and then the payload. */
    static final int PAYLOAD_AT = BLOCK + 2 * HEADER_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(LogFrame.class);
    private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

    /** A bit of the length's field. */
    private static final int HAS_SMALL_PARITY = Integer.MIN_VALUE;

    /** A bit of the sequence's field. */
    private static final long HAS_BLOCK_PARITY = Long.MIN_VALUE;

    /** The room that a new frame with this much payload takes. */
    static int span(int length) {
        return inBlocks(Math.addExact(PAYLOAD_AT, length));
    }

    int span() {
        return inBlocks(bytes());
    }

    /** All of the frame but its padding. */
    int bytes() {
        return payloadAt() + length + (layout == Layout.SMALL_PARITY ? Parity.BYTES : 0);
    }

    private int payloadAt() {
        return layout == Layout.BLOCK_PARITY ? PAYLOAD_AT : HEADER_BYTES;
    }

    private static int inBlocks(int bytes) {
        return Math.ceilDiv(bytes, BLOCK) * BLOCK;
    }

    /** That of the header in the second block, which must not pass for the start of a frame. */
    static long secondSalt(long salt) {
        return ~salt;
    }

    /** Fills the start of the buffer, and returns how many bytes that took without the padding. */
    static int encode(LogBatch batch, long salt, ByteBuffer buffer) throws IOException {
        int length = batch.getSerializedSize();
        CodedOutputStream out = CodedOutputStream.newInstance(buffer.slice(PAYLOAD_AT, length));
        batch.writeTo(out);
        out.flush();
        LogFrame frame = new LogFrame(
                batch.getSequence(), length, Parity.checksum(buffer.slice(PAYLOAD_AT, length)), Layout.BLOCK_PARITY);
        frame.putHeadersAndParity(salt, buffer);
        return frame.bytes();
    }

    /** For a frame with a block's parity, whose payload is in the buffer. */
    void putHeadersAndParity(long salt, ByteBuffer buffer) {
        byte[] parity = Parity.of(blocksWithOnlyPayload(buffer), BLOCK);
        buffer.put(0, parity).put(BLOCK + HEADER_BYTES, parity, 0, HEADER_BYTES);
        putHeader(salt, buffer);
        putHeader(secondSalt(salt), buffer.slice(BLOCK, HEADER_BYTES));
    }

    void putHeader(long salt, ByteBuffer buffer) {
        buffer.putLong(0, salt)
                .putLong(8, sequence | (layout == Layout.BLOCK_PARITY ? HAS_BLOCK_PARITY : 0))
                .putInt(16, length | (layout == Layout.SMALL_PARITY ? HAS_SMALL_PARITY : 0))
                .putInt(20, checksum)
                .putInt(CHECKED_BYTES, Parity.checksum(buffer.slice(0, CHECKED_BYTES)));
    }

    /** It clears what precedes the payload in them. */
    private ByteBuffer blocksWithOnlyPayload(ByteBuffer frame) {
        return frame.put(BLOCK, new byte[PAYLOAD_AT - BLOCK]).slice(BLOCK, bytes() - BLOCK);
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
        long sequence = header.getLong(8);
        int length = header.getInt(16);
        Layout layout = (sequence & HAS_BLOCK_PARITY) != 0
                ? Layout.BLOCK_PARITY
                : (length & HAS_SMALL_PARITY) != 0 ? Layout.SMALL_PARITY : Layout.PLAIN;
        LogFrame frame =
                new LogFrame(sequence & ~HAS_BLOCK_PARITY, length & ~HAS_SMALL_PARITY, header.getInt(20), layout);
        return frame.sequence > 0 && frame.length < Integer.MAX_VALUE - 3 * BLOCK ? frame : null;
    }

    /** Null unless the frame's bytes give the payload that was written under this header. */
    @Nullable
    LogBatch decode(ByteBuffer frame) {
        if (frame.limit() < payloadAt() + length) {
            return null;
        }
        ByteBuffer payload = frame.slice(payloadAt(), length);
        if (Parity.checksum(payload) != checksum) {
            if (frame.limit() < bytes() || repair(frame).isEmpty() || Parity.checksum(payload) != checksum) {
                return null;
            }
            LOG.warn("log batch {} was damaged or torn, and its parity has repaired it", sequence);
        }
        try {
            return payload.isDirect() ? LongBatches.parse(payload) : LogBatch.parseFrom(payload);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Log batch " + sequence + " is intact, but this lhstore cannot decode it. The data was kept.", e);
        }
    }

    private OptionalInt repair(ByteBuffer frame) {
        return switch (layout) {
            case PLAIN -> OptionalInt.empty();
            case SMALL_PARITY -> {
                byte[] parity = new byte[Parity.BYTES];
                frame.get(HEADER_BYTES + length, parity);
                yield Parity.repair(frame.slice(HEADER_BYTES, length), parity, checksum);
            }
            case BLOCK_PARITY -> {
                byte[] parity = new byte[BLOCK];
                frame.get(0, parity).get(BLOCK + HEADER_BYTES, parity, 0, HEADER_BYTES);
                yield Parity.repair(blocksWithOnlyPayload(frame), PAYLOAD_AT - BLOCK, parity, checksum);
            }
        };
    }
}
