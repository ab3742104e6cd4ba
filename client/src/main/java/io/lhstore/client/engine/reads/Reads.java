package io.lhstore.client.engine.reads;

import com.google.protobuf.ByteString;
import io.lhstore.client.LimitExceededException;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.RowSpan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt at a serializable transaction has read. Any thread may add to it until the commit. A read that would
 * break a limit throws {@link LimitExceededException}, changes nothing, and must not be shown.
 */
public final class Reads {
    /** A long listing is checked in parts, side by side. */
    private static final int SPAN_KEYS = 4096;

    private final Set<ByteString> keys = new LinkedHashSet<>();
    private final List<RowSpan> listed = new ArrayList<>(0);
    private long bytes;

    public synchronized void got(Collection<ByteString> read) {
        List<ByteString> fresh =
                read.stream().distinct().filter(key -> !keys.contains(key)).toList();
        makeRoom(fresh);
        keys.addAll(fresh);
    }

    /** Returns the span's index. */
    public synchronized int listed(RowSpan span) {
        makeRoom(List.of(span.from()));
        listed.add(span);
        return listed.size() - 1;
    }

    private synchronized void replace(int index, RowSpan span) {
        listed.set(index, span);
    }

    private void makeRoom(List<ByteString> more) {
        long allBytes = bytes + more.stream().mapToLong(ByteString::size).sum();
        String what = "what a serializable transaction reads";
        LimitExceededException.check(
                what, keys.size() + listed.size() + more.size(), Limits.TRANSACTION_KEYS, "keys and listings");
        LimitExceededException.check(what, allBytes, Limits.TRANSACTION_BYTES, "bytes of keys");
        bytes = allBytes;
    }

    /** All but the keys that it writes, whose locks vouch for them. */
    public synchronized List<RowSpan> toCheck(Set<ByteString> written) {
        List<RowSpan> spans = withoutOverlaps(listed);
        for (ByteString key : keys) {
            if (!written.contains(key)) {
                spans.add(new RowSpan(key, null));
            }
        }
        return spans;
    }

    /** Joins those that share keys, so that the check passes no key twice. */
    private static List<RowSpan> withoutOverlaps(List<RowSpan> spans) {
        List<RowSpan> sorted = new ArrayList<>(spans);
        sorted.sort(Comparator.comparing(RowSpan::from, Keys.ORDER));
        List<RowSpan> apart = new ArrayList<>();
        for (RowSpan span : sorted) {
            RowSpan last = apart.isEmpty() ? null : apart.get(apart.size() - 1);
            ByteString end = span.end();
            if (last == null || !last.contains(span.from())) {
                apart.add(span);
            } else if (end != null && (end.isEmpty() || (RowSpan.isBelow(span.from(), end) && !last.contains(end)))) {
                apart.set(apart.size() - 1, new RowSpan(last.from(), end));
            }
        }
        return apart;
    }

    /** Follows one listing, of which only so much counts as its caller has been shown. */
    public final class Trail {
        private final boolean backwards;
        /** The part that no finished span has. */
        private RowSpan rest;

        private int index = -1;
        private int shown;

        public Trail(RowSpan whole, boolean backwards) {
            this.rest = whole;
            this.backwards = backwards;
        }

        /** Takes each key that is shown, and null if the caller learns that there is no more. */
        public void reached(@Nullable ByteString key) {
            if (key == null) {
                extend(rest);
                return;
            }
            ByteString cut = backwards ? key : RowSpan.after(key);
            RowSpan below = new RowSpan(rest.from(), cut);
            RowSpan above = new RowSpan(cut, rest.end());
            extend(backwards ? above : below);
            if (++shown % SPAN_KEYS == 0) {
                rest = backwards ? below : above;
                index = -1;
            }
        }

        private void extend(RowSpan span) {
            if (index < 0) {
                index = listed(span);
            } else {
                replace(index, span);
            }
        }
    }
}
