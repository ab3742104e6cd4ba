package io.lhstore.transport;

import com.google.protobuf.UnknownFieldSet;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.List;

/**
 * Reads the preamble, then frames, which share no memory with any buffer. After bad input it throws one {@link
 * CorruptedFrameException} and ignores the rest. One for each connection.
 */
public final class FrameDecoder extends ByteToMessageDecoder {
    private static final int TLS_HEADER_BYTES = 5;

    private boolean greeted;
    private boolean failed;
    private int lastFrameBytes;

    /** The memory that an unfinished frame takes. */
    public int heldBytes() {
        return internalBuffer().capacity();
    }

    /** The length of the frame that the next handler is reading. */
    public int lastFrameBytes() {
        return lastFrameBytes;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (failed) {
            in.skipBytes(in.readableBytes());
        } else if (!greeted) {
            readPreamble(in);
        } else if (in.readableBytes() >= Wire.HEADER_BYTES) {
            readFrame(in, out);
        }
    }

    private void readPreamble(ByteBuf in) {
        if (in.readableBytes() >= TLS_HEADER_BYTES && in.getInt(in.readerIndex()) != Wire.MAGIC) {
            throw fail(
                    SslHandler.isEncrypted(in, false)
                            ? "the other side uses TLS, and this side does not"
                            : "the other side does not speak lhstore's protocol");
        }
        if (in.readableBytes() < Wire.PREAMBLE_BYTES) {
            return;
        }
        int version = in.skipBytes(Integer.BYTES).readInt();
        if (version != Wire.VERSION) {
            throw fail("the other side speaks wire version " + version + ", and this side version " + Wire.VERSION);
        }
        greeted = true;
    }

    private void readFrame(ByteBuf in, List<Object> out) {
        long claimed = in.getUnsignedInt(in.readerIndex());
        if (claimed > Limits.FRAME_BYTES) {
            throw fail("a frame of " + claimed + " bytes is over the limit of " + Limits.FRAME_BYTES);
        }
        int length = (int) claimed;
        if (in.readableBytes() < Wire.HEADER_BYTES + length) {
            return;
        }
        lastFrameBytes = length;
        int checksum = in.skipBytes(Integer.BYTES).readInt();
        byte[] bytes = Wire.scratch(length);
        in.readBytes(bytes, 0, length);
        if (checksum != Wire.checksum(bytes, length)) {
            throw fail("a frame fails its checksum");
        }
        try {
            if (!PartCount.isWithinLimit(bytes, length)) {
                throw fail("a frame has more than " + PartCount.LIMIT + " parts");
            }
            out.add(withoutOwnUnknownFields(Frame.parser().parseFrom(bytes, 0, length)));
        } catch (IOException e) {
            throw fail("a frame is malformed: " + e.getMessage());
        }
    }

    /** The messages inside keep theirs, since they may be forwarded. A frame never is. */
    private static Frame withoutOwnUnknownFields(Frame frame) {
        return frame.getUnknownFields().isEmpty()
                ? frame
                : frame.toBuilder()
                        .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                        .build();
    }

    private CorruptedFrameException fail(String reason) {
        failed = true;
        return new CorruptedFrameException(reason);
    }
}
