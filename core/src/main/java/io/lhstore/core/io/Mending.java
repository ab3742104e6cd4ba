package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import java.util.List;

/** What the parts of a node that read its rows need to know of the mending of {@link Holes}. */
public interface Mending {
    /** Nothing is ever mended, and nothing is given up. */
    Mending NONE = new Mending() {};

    /** A read waits for this key, so it is mended first. */
    default void hasten(ByteString key) {}

    /** The key, or the damaged stretch that it is in, for people. */
    default String name(ByteString key) {
        return "some keys";
    }

    /** The parts of the span of which no replica has a sound copy, in order. */
    default List<Span> lostIn(Span span) {
        return List.of();
    }

    /** Whether no replica has a sound copy of any key in the span. Until that is known, a hole must not be copied. */
    default boolean isLost(Span span) {
        return false;
    }

    /** Whether a snapshot of these keys must wait for a mend. */
    default boolean putsOffSnapshot(Span span) {
        return false;
    }
}
