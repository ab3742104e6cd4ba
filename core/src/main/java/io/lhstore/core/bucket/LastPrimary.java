package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.NullMarked;

/** Lets the locks that a transaction takes in a row share one copy of its primary's key. */
@NullMarked
public final class LastPrimary {
    private ByteString last = ByteString.EMPTY;

    /** The last key if it is the same, or else this one, which must keep no other bytes alive. */
    public ByteString share(ByteString key) {
        if (!last.equals(key)) {
            last = key;
        }
        return last;
    }
}
