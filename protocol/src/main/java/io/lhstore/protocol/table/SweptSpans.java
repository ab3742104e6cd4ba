package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.wire.SweptSpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/** The stretches of keys that a stopped deletion has done. The table carries them, so they may say too little, but never too much. */
@NullMarked
public final class SweptSpans {
    private static final int MOST = 256;

    private SweptSpans() {}

    /** The end is cut to its position, which lowers it, since the table outlasts the erasure of a deleted key's name. */
    public static SweptSpan of(long first, ByteString end) {
        return SweptSpan.newBuilder()
                .setFirst(first)
                .setEnd(end.substring(0, Math.min(end.size(), Keys.POSITION_BYTES)))
                .build();
    }

    /** The lowest of those that have the same keys, and don't touch. */
    public static List<SweptSpan> union(Stream<SweptSpan> spans) {
        List<SweptSpan> merged = new ArrayList<>();
        spans.filter(span -> RowSpan.isBelow(from(span), span.getEnd()))
                .sorted(Comparator.comparing(SweptSpans::from, Keys.ORDER))
                .forEachOrdered(span -> add(merged, span));
        return List.copyOf(merged.subList(0, Math.min(merged.size(), MOST)));
    }

    private static void add(List<SweptSpan> merged, SweptSpan span) {
        int last = merged.size() - 1;
        ByteString reached = last < 0 ? ByteString.EMPTY : merged.get(last).getEnd();
        if (last < 0 || !(RowSpan.isBelow(from(span), reached) || from(span).equals(reached))) {
            merged.add(span);
        } else if (!reached.isEmpty() && RowSpan.isBelow(reached, span.getEnd())) {
            merged.set(last, of(merged.get(last).getFirst(), span.getEnd()));
        }
    }

    static boolean include(List<SweptSpan> spans, ByteString key) {
        long position = Keys.position(key);
        return spans.stream()
                .anyMatch(span ->
                        Long.compareUnsigned(span.getFirst(), position) <= 0 && RowSpan.isBelow(key, span.getEnd()));
    }

    private static ByteString from(SweptSpan span) {
        return Keys.startOf(span.getFirst());
    }
}
