package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import java.nio.ByteBuffer;
import java.util.Base64;

/** Names a transaction to its primary. As text, it can be stored and used by another process. */
record Handle(long start, ByteString primary) {
    static Handle parse(String text) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
        if (bytes.remaining() > Long.BYTES) {
            Handle handle = new Handle(bytes.getLong(), ByteString.copyFrom(bytes));
            if (Keys.isValid(handle.primary)) {
                return handle;
            }
        }
        throw new IllegalArgumentException("not the handle of a commit: " + text);
    }

    String text() {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + primary.size()).putLong(start);
        primary.copyTo(bytes);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
    }
}
