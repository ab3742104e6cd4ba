package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** What the parts of a node that read its rows need to know of the mending of {@link Holes}. */
public interface Mending {
    /** Nothing is ever mended, and nothing is given up. */
    Mending NONE = new Mending() {};

    /** A read waits for this key, so it is mended first. */
    default void hasten(ByteString key) {}

    /** Which keys no replica has, for people, if this is one of them. */
    default @Nullable String loss(ByteString key) {
        return null;
    }

    /** Whether no replica has a sound copy of any key in the span. Until that is known, a hole must not be copied. */
    default boolean isLost(Span span) {
        return false;
    }

    /** Whether a snapshot of this bucket must wait for a mend. The node that needs it is too far behind to help with that. */
    default boolean putsOffSnapshot(int bucket, Span span, int node) {
        return false;
    }
}
