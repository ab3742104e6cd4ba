package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowSpan;

/** The keys from {@code from} on, and before {@code to}. Neither has to be a key, but each begins with a position. */
public record Span(ByteString from, ByteString to) {
    private static final ByteString LOWEST = ByteString.copyFrom(new byte[] {0});

    /** No row's length starts with this byte. */
    private static final ByteString HIGHEST = ByteString.copyFrom(new byte[] {(byte) 0xff});

    public static Span of(ByteString key) {
        return closed(key, key);
    }

    public static Span of(Range range) {
        return new Span(
                Keys.startOf(range.first()),
                range.last() == Range.ALL.last()
                        ? Keys.startOf(range.last()).concat(HIGHEST)
                        : Keys.startOf(range.last() + 1));
    }

    public static Span of(RowSpan span) {
        ByteString end = span.end();
        if (end == null) {
            return of(span.from());
        }
        Span rest = of(Range.ALL).startingAt(span.from()).withPrefix(RowSpan.rowOf(span.from()));
        return end.isEmpty() ? rest : rest.endingAt(end);
    }

    public static Span closed(ByteString first, ByteString last) {
        return new Span(first, last.concat(LOWEST));
    }

    public boolean isEmpty() {
        return !isBefore(from, to);
    }

    public boolean isOneKey() {
        return to.size() == from.size() + 1 && equals(of(from));
    }

    public boolean contains(ByteString key) {
        return !isBefore(key, from) && isBefore(key, to);
    }

    public boolean overlaps(Span other) {
        return !within(other).isEmpty();
    }

    /** What both have, which may be nothing. */
    public Span within(Span other) {
        return startingAt(other.from).endingAt(other.to);
    }

    /** The least span that has both. */
    public Span joined(Span other) {
        return new Span(isBefore(from, other.from) ? from : other.from, isBefore(to, other.to) ? other.to : to);
    }

    /** Without the keys before this one. */
    public Span startingAt(ByteString key) {
        return isBefore(from, key) ? new Span(key, to) : this;
    }

    /** Without this key and the later ones. */
    public Span endingAt(ByteString key) {
        return isBefore(key, to) ? new Span(from, key) : this;
    }

    /** Without the keys that start otherwise. */
    public Span withPrefix(ByteString prefix) {
        for (int last = prefix.size() - 1; last >= 0; last--) {
            if (prefix.byteAt(last) != (byte) 0xff) {
                byte[] beyond = new byte[Math.max(last + 1, Keys.POSITION_BYTES)];
                prefix.substring(0, last + 1).copyTo(beyond, 0);
                beyond[last]++;
                return startingAt(prefix).endingAt(ByteString.copyFrom(beyond));
            }
        }
        return startingAt(prefix);
    }

    /** Those at which it may have keys. */
    public Range positions() {
        return new Range(Keys.position(from), Keys.position(to) - (to.size() == Keys.POSITION_BYTES ? 1 : 0));
    }

    private static boolean isBefore(ByteString key, ByteString other) {
        return Keys.ORDER.compare(key, other) < 0;
    }
}
