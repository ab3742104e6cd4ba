package io.lhstore.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** Reads past one frame as its bytes come, and keeps only what it takes to refuse its requests. */
final class SkippedFrame {
    private static final int MOST_REQUESTS = 4096;

    /** Enough for a field's tag and length, and for a request's id, which every encoder puts first. */
    private static final int HEAD_BYTES = 32;

    private static final int ID_TAG = Request.ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int LOOP_TAG = Frame.TO_LOOP_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

    private final ByteBuffer header = ByteBuffer.allocate(Wire.HEADER_BYTES);
    /** The beginning of the next field. */
    private final ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES);

    private final CRC32C crc = new CRC32C();
    private final LongStream.Builder ids = LongStream.builder();
    private int requests;
    private int loop;
    private int readBytes;
    private int nextFieldAt;

    /** Takes this frame's bytes, and says whether it has ended. */
    boolean read(ByteBuf in) throws IOException {
        fill(header, in);
        if (header.hasRemaining()) {
            return false;
        }
        int length = header.getInt(0);
        if (length < 0 || length > Limits.FRAME_BYTES) {
            throw new IOException("it is too long");
        }
        ByteBuf part = in.readSlice(Math.min(in.readableBytes(), length - readBytes));
        crc.update(part.nioBuffer());
        int partAt = readBytes;
        readBytes += part.readableBytes();
        while (nextFieldAt < readBytes) {
            fill(head, part.readerIndex(nextFieldAt + head.position() - partAt));
            if (head.hasRemaining() && readBytes < length) {
                break;
            }
            readField(length - nextFieldAt);
        }
        if (readBytes == length && (int) crc.getValue() != header.getInt(Integer.BYTES)) {
            throw new IOException("it fails its checksum");
        }
        return readBytes == length;
    }

    private static void fill(ByteBuffer buffer, ByteBuf from) {
        while (buffer.hasRemaining() && from.isReadable()) {
            buffer.put(from.readByte());
        }
    }

    private void readField(int mostBytes) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(head.array(), 0, head.position());
        int tag = in.readTag();
        long valueBytes = 0;
        if (tag == LOOP_TAG) {
            loop = in.readUInt32();
        } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            valueBytes = Integer.toUnsignedLong(in.readRawVarint32());
        } else {
            in.skipField(tag);
        }
        long bytes = in.getTotalBytesRead() + valueBytes;
        if (bytes > mostBytes) {
            throw new IOException("it ends in the middle of a field");
        }
        if (WireFormat.getTagFieldNumber(tag) == Frame.REQUESTS_FIELD_NUMBER
                && valueBytes > 0
                && in.readTag() == ID_TAG) {
            if (++requests > MOST_REQUESTS) {
                throw new IOException("it has more than " + MOST_REQUESTS + " requests");
            }
            ids.add(in.readUInt64());
        }
        nextFieldAt += (int) bytes;
        head.flip().position((int) Math.min(bytes, head.limit())).compact();
    }

    /** Once it has ended: its loop, and its requests with nothing but their ids. */
    Frame outline() {
        Frame.Builder outline = Frame.newBuilder().setToLoop(loop);
        ids.build().forEach(id -> outline.addRequests(Request.newBuilder().setId(id)));
        return outline.build();
    }
}
