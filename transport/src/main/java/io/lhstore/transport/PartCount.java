package io.lhstore.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.lhstore.protocol.Pieces;
import io.lhstore.protocol.wire.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Two bytes of a frame can become an object of a hundred, so a long frame's messages are counted before parsing. */
final class PartCount {
    /** Enough for the whole placement table of 800,000 buckets. */
    static final int LIMIT = 1 << 20;

    private static final int LEAST_BYTES_PER_PART = 2;
    private static final int PART_BYTES = 128;
    /** As in protobuf's parser. Some types contain themselves, so the schema sets no bound. */
    private static final int DEEPEST = 100;

    private PartCount() {}

    static boolean isWithinLimit(ByteBuffer frame) throws IOException {
        return frame.remaining() <= LIMIT * LEAST_BYTES_PER_PART || count(frame, Frame.getDescriptor()) <= LIMIT;
    }

    /** What the message takes on the heap once it is parsed. */
    static long parsedBytes(ByteBuffer message, Descriptor type) throws IOException {
        return message.remaining() + (long) PART_BYTES * count(message, type);
    }

    private static int count(ByteBuffer message, Descriptor type) throws IOException {
        return count(CodedInputStream.newInstance(new Pieces().add(message)), type, 0);
    }

    private static int count(CodedInputStream in, Descriptor type, int depth) throws IOException {
        if (depth > DEEPEST) {
            throw new IOException("its messages lie more than " + DEEPEST + " deep in each other");
        }
        int parts = 0;
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field != null
                    && field.getType() == FieldDescriptor.Type.MESSAGE
                    && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int outer = in.pushLimit(in.readRawVarint32());
                parts += 1 + count(in, field.getMessageType(), depth + 1);
                in.popLimit(outer);
            } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP) {
                throw new IOException("it holds a group, which no version sends");
            } else {
                // A field of a newer version is kept, so that it can be forwarded.
                parts += field == null ? 1 : 0;
                in.skipField(tag);
            }
        }
        return parts;
    }
}
