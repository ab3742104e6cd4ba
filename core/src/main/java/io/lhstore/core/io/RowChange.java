package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.Range;
import org.jspecify.annotations.Nullable;

/** One change to the {@link Rows}. After a restart, changes since the checkpoint are made again, in the same order. */
public sealed interface RowChange {
    /** A committed write; a null value is a deletion. See {@link Footprints}. */
    record Version(
            ByteString key,
            long start,
            long commit,
            @Nullable ByteString value,
            ByteString footprint,
            long bytes) implements RowChange {
        public Version(ByteString key, long start, long commit, @Nullable ByteString value, ByteString footprint) {
            this(key, start, commit, value, footprint, key.size() + (value == null ? 0L : value.size()));
        }

        /** One that no other row's write belongs to. */
        public Version(ByteString key, long start, long commit, @Nullable ByteString value) {
            this(key, start, commit, value, Footprints.ONE_ROW);
        }

        public Version with(@Nullable ByteString other) {
            return new Version(key, start, commit, other, footprint);
        }

        public CommitMarker marker() {
            return new CommitMarker(key, start, commit, footprint);
        }
    }

    /** The transaction that started then was rolled back on this key. */
    record RollbackMarker(ByteString key, long start) implements RowChange {}

    /** The transaction that started then committed on this key. It outlasts the version: see {@link Rows#keepCommitsFrom}. */
    record CommitMarker(ByteString key, long start, long commit, ByteString footprint) implements RowChange {
        public CommitMarker(ByteString key, long start, long commit) {
            this(key, start, commit, Footprints.ONE_ROW);
        }
    }

    /** Removes every version and marker in the range. It may be filled again, with older versions too. */
    record Clear(Range range) implements RowChange {}

    /**
     * In this span, versions that committed and markers that started up to that timestamp may be missing, and older
     * versions may show in their place. A clear or a mend of the span ends it.
     *
     * @param since no version that committed before this is missing
     */
    record Hole(Span span, long since, long through) implements RowChange {
        public Hole(Span span, long through) {
            this(span, 0, through);
        }

        public static Hole ofValue(ByteString key, long commit) {
            return new Hole(Span.of(key), commit, commit);
        }

        public Hole in(Span other) {
            return new Hole(other, since, through);
        }

        /** In this one's span, with the times of both. */
        public Hole and(Hole other) {
            return new Hole(span, Math.min(since, other.since), Math.max(through, other.through));
        }
    }

    /**
     * Replaces all versions and holes in the span by these versions and holes, and adds these markers. No read sees a part
     * of it, also after a crash. It is in no log: if a crash loses it, the holes are back. Of a span with very many
     * keys, only the first may be mended.
     *
     * @param rows are read twice, and need not fit the heap. If that throws a {@link HoleException}, the span stays a hole.
     */
    record Mend(Span span, Iterable<RowChange> rows) implements RowChange {}

    /** Replaces the stored checkpoint. */
    record SaveCheckpoint(Encoding checkpoint) implements RowChange {}
}
