package io.lhstore.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Takes an encoded message apart where it lies, so that a large field need not come onto the heap with the rest. */
public final class Fields {
    public interface Taker {
        /** Returns false to leave this value in the message. */
        boolean takes(ByteBuffer value) throws IOException;
    }

    private Fields() {}

    /** Offers each value of this field, whose type is {@code bytes} or a message. Returns the message without those taken. */
    public static Pieces without(ByteBuffer message, int field, Taker taker) throws IOException {
        ByteBuffer whole = message.slice();
        CodedInputStream in = CodedInputStream.newInstance(new Pieces().add(whole));
        Pieces rest = new Pieces();
        int keptFrom = 0;
        while (!in.isAtEnd()) {
            int start = in.getTotalBytesRead();
            int tag = in.readTag();
            if (tag == (field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
                int length = in.readRawVarint32();
                int at = in.getTotalBytesRead();
                in.skipRawBytes(length);
                if (taker.takes(whole.slice(at, length))) {
                    rest.add(whole.slice(keptFrom, start - keptFrom));
                    keptFrom = at + length;
                }
            } else if (!in.skipField(tag)) {
                throw new IOException("a group ends that never began");
            }
        }
        return rest.add(whole.slice(keptFrom, whole.limit() - keptFrom));
    }
}
