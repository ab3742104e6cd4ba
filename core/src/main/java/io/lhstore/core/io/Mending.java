package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the parts of a node that read its rows need to know of the mending of {@link Holes}. */
public interface Mending {
    /** Nothing is ever mended, and nothing is given up. */
    Mending NONE = new Mending() {};

    /** What has become of rows that are about to be cleared. */
    enum Keeping {
        /** They are copied aside, or none of them is this node's any more. */
        SAFE,
        COPYING,
        /** They must stay for now: too many others are being copied, or no copy could be made. */
        LATER
    }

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

    /** Whether these keys have a hole that another replica may yet mend. */
    default boolean awaitsMend(Span span) {
        return false;
    }

    /** Whether a bucket's rows here were read through a short while ago, and need no other replica's. Ask again if not. */
    default boolean vouchesFor(Range range) {
        return true;
    }

    /**
     * Reads a survivor's rows through, and has their damage mended. Gives the holes of which only older rows are left, which
     * are taken once their keys are in doubt. Null while the other replicas are still needed for any more: ask again.
     *
     * @param then runs if that is worthwhile at once
     */
    default @Nullable List<RowChange.Hole> mendSurvivor(Range range, Runnable then) {
        return List.of();
    }

    /**
     * Keeps a copy of a replica's rows until this node has newer ones.
     *
     * @param newBytes about what the other replicas have in that range
     * @param then runs when it is no longer {@link Keeping#COPYING}
     */
    default Keeping keep(Range range, long applied, long oldBytes, long newBytes, Runnable then) {
        return Keeping.SAFE;
    }

    /** Whether {@link #keep} has made its copy. */
    default boolean isKept(Range range, long applied) {
        return false;
    }

    /** The disk is full, and the bucket now has this size. A larger copy is replaced by the other replicas' rows. */
    default void shrinkKept(Range bucket, long bytes) {}

    /** Whether no other replica needs these rows of one that has applied only so much. Ask again if not. */
    default boolean mayGiveUp(Range range, long applied) {
        return true;
    }
}
