package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.NullMarked;

/** Lets the locks that a transaction takes in a row share one copy of its primary's key, and of its footprint. */
@NullMarked
public final class LastPrimary {
    private final UnaryOperator<ByteString> keeping;
    private ByteString primary = ByteString.EMPTY;
    private ByteString footprint = ByteString.EMPTY;

    /** The function gives bytes that keep no others alive. */
    LastPrimary(UnaryOperator<ByteString> keeping) {
        this.keeping = keeping;
    }

    /** For bytes that keep no others alive. */
    public LastPrimary() {
        this(UnaryOperator.identity());
    }

    /** Of the lock on that key. */
    public ByteString primary(ByteString named, ByteString key) {
        if (!primary.equals(named)) {
            primary = key.equals(named) ? key : keeping.apply(named);
        }
        return primary;
    }

    public ByteString footprint(ByteString named) {
        if (!footprint.equals(named)) {
            footprint = keeping.apply(named);
        }
        return footprint;
    }
}
