package io.lhstore.transport;

import com.google.protobuf.CodedOutputStream;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToByteEncoder;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;

/** Writes frames, and the preamble with the first one. One for each connection. */
public final class FrameEncoder extends MessageToByteEncoder<Frame> {
    private boolean greeted;

    public FrameEncoder() {
        super(Frame.class);
    }

    @Override
    protected ByteBuf allocateBuffer(ChannelHandlerContext context, Frame frame, boolean preferDirect) {
        int length = frame.getSerializedSize();
        if (length > Limits.FRAME_BYTES) {
            throw new TooLongFrameException("a frame of " + length + " bytes is over the limit");
        }
        return context.alloc().ioBuffer(Wire.PREAMBLE_BYTES + Wire.HEADER_BYTES + length);
    }

    @Override
    protected void encode(ChannelHandlerContext context, Frame frame, ByteBuf out) throws IOException {
        append(frame, out);
    }

    void append(Frame frame, ByteBuf out) throws IOException {
        if (!greeted) {
            greeted = true;
            out.writeInt(Wire.MAGIC).writeInt(Wire.VERSION);
        }
        int length = frame.getSerializedSize();
        byte[] bytes = Wire.scratch(length);
        frame.writeTo(CodedOutputStream.newInstance(bytes, 0, length));
        out.writeInt(length).writeInt(Wire.checksum(bytes, length)).writeBytes(bytes, 0, length);
    }
}
