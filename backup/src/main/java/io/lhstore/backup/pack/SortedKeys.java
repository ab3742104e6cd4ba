package io.lhstore.backup.pack;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** Keys in order, each once. */
interface SortedKeys {
    interface Taker {
        /** The value is as nodes store it, and empty for a deletion. */
        void take(ByteString key, ByteString value) throws IOException;
    }

    void giveTo(Taker taker) throws IOException;
}
