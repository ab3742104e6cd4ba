package io.lhstore.transport;

import com.google.protobuf.UnknownFieldSet;
import io.lhstore.protocol.Fields;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Pieces;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads the preamble, then frames, which share no memory with any buffer. After bad input it throws one {@link
 * CorruptedFrameException} and ignores the rest. One for each connection.
 */
public final class FrameDecoder extends ByteToMessageDecoder {
    private static final int TLS_HEADER_BYTES = 5;

    /** Is asked about each long request to a coordinator, before it is parsed. */
    public interface Gate {
        /** If true, the request has been answered, and is left out of its frame. */
        boolean refuses(long id, long parsedBytes);
    }

    /** The event that follows a frame that was skipped. The requests of its outline have nothing but their ids. */
    public record Skipped(Frame outline) {}

    private @Nullable SkippedFrame skipping;
    private Gate gate = (id, parsedBytes) -> false;
    private boolean greeted;
    private boolean failed;
    private int lastFrameBytes;

    public void guardWith(Gate gate) {
        this.gate = gate;
    }

    /** The memory that an unfinished frame takes. */
    public int heldBytes() {
        return internalBuffer().capacity();
    }

    /** Lets go of the unfinished frame, and reads past its rest. Returns false if no frame has begun. */
    public boolean skipUnfinished(ChannelPipeline pipeline) throws Exception {
        if (!greeted || failed || actualReadableBytes() == 0) {
            return false;
        }
        skipping = new SkippedFrame();
        super.channelRead(pipeline.context(this), Unpooled.EMPTY_BUFFER);
        return true;
    }

    public boolean isSkipping() {
        return skipping != null;
    }

    /** The length of the frame that the next handler is reading. */
    public int lastFrameBytes() {
        return lastFrameBytes;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        if (context.pipeline().get(SslHandler.class) == null) {
            context.channel().config().setRecvByteBufAllocator(ThreadReads.INSTANCE);
        }
    }

    /** Whole frames are read where they lie. Only the beginning of one is kept, as a copy. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        ByteBuf in = (ByteBuf) message;
        if (actualReadableBytes() > 0) {
            super.channelRead(context, in);
            return;
        }
        try {
            for (Frame frame = next(context, in); frame != null; frame = next(context, in)) {
                context.fireChannelRead(frame);
            }
            if (in.isReadable()) {
                super.channelRead(
                        context, context.alloc().ioBuffer(in.readableBytes()).writeBytes(in));
            }
        } finally {
            in.release();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        Frame frame = next(context, in);
        if (frame != null) {
            out.add(frame);
        }
    }

    private @Nullable Frame next(ChannelHandlerContext context, ByteBuf in) {
        if (failed) {
            in.skipBytes(in.readableBytes());
        } else if (!greeted) {
            readPreamble(in);
        } else if (skipping != null) {
            skip(context, skipping, in);
        }
        return greeted && in.readableBytes() >= Wire.HEADER_BYTES ? readFrame(in) : null;
    }

    private void skip(ChannelHandlerContext context, SkippedFrame frame, ByteBuf in) {
        try {
            if (frame.read(in)) {
                skipping = null;
                context.fireUserEventTriggered(new Skipped(frame.outline()));
            }
        } catch (IOException e) {
            throw fail("a frame found no room, and can't be answered: " + e.getMessage());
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

    private @Nullable Frame readFrame(ByteBuf in) {
        long claimed = in.getUnsignedInt(in.readerIndex());
        if (claimed > Limits.FRAME_BYTES) {
            throw fail("a frame of " + claimed + " bytes is over the limit of " + Limits.FRAME_BYTES);
        }
        int length = (int) claimed;
        if (in.readableBytes() < Wire.HEADER_BYTES + length) {
            return null;
        }
        lastFrameBytes = length;
        int checksum = in.skipBytes(Integer.BYTES).readInt();
        try {
            Frame frame =
                    length <= Wire.SCRATCH_BYTES ? parseShort(in, length, checksum) : parseLong(in, length, checksum);
            return withoutOwnUnknownFields(frame);
        } catch (IOException e) {
            throw fail("a frame is malformed: " + e.getMessage());
        }
    }

    private Frame parseShort(ByteBuf in, int length, int checksum) throws IOException {
        byte[] bytes = Wire.scratch(length);
        in.readBytes(bytes, 0, length);
        verify(checksum, Wire.checksum(bytes, length));
        return Frame.parser().parseFrom(bytes, 0, length);
    }

    /** Straight from the buffer, so that the heap has only what is made of it. */
    private Frame parseLong(ByteBuf in, int length, int checksum) throws IOException {
        ByteBuffer bytes = in.readSlice(length).nioBuffer();
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate());
        verify(checksum, (int) crc.getValue());
        if (!PartCount.isWithinLimit(bytes)) {
            throw fail("a frame has more than " + PartCount.LIMIT + " parts");
        }
        return Frame.parser().parseFrom(Fields.without(bytes, Frame.REQUESTS_FIELD_NUMBER, this::isRefused));
    }

    private boolean isRefused(ByteBuffer request) throws IOException {
        if (request.remaining() <= Wire.SCRATCH_BYTES) {
            return false;
        }
        Pieces head = Fields.without(request, Request.COORDINATE_FIELD_NUMBER, order -> true);
        return head.available() < request.remaining()
                && gate.refuses(
                        Request.parseFrom(head).getId(), PartCount.parsedBytes(request, Request.getDescriptor()));
    }

    private void verify(int claimed, int checksum) {
        if (claimed != checksum) {
            throw fail("a frame fails its checksum");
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
