package io.lhstore.core.control.retention;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.FeedPart;
import java.util.ArrayList;
import java.util.List;

/** Arithmetic on a feed's parts, which cover all positions in order. */
final class FeedParts {
    private FeedParts() {}

    /** What they have from {@code first} to {@code last}. */
    static List<FeedPart> within(List<FeedPart> parts, long first, long last) {
        Range wanted = new Range(first, last);
        return parts.stream()
                .filter(part -> wanted.overlaps(new Range(part.getFirst(), part.getLast())))
                .map(part -> part.toBuilder()
                        .setFirst(wanted.contains(part.getFirst()) ? part.getFirst() : first)
                        .setLast(wanted.contains(part.getLast()) ? part.getLast() : last)
                        .build())
                .toList();
    }

    /** No position moves back. Neighbours that come to the same timestamp are joined. */
    static List<FeedPart> advanced(List<FeedPart> parts, FeedPart done) {
        List<FeedPart> next = new ArrayList<>();
        if (done.getFirst() != Range.ALL.first()) {
            next.addAll(within(parts, Range.ALL.first(), done.getFirst() - 1));
        }
        for (FeedPart part : within(parts, done.getFirst(), done.getLast())) {
            long timestamp = Math.max(part.getTimestamp(), done.getTimestamp());
            append(next, part.toBuilder().setTimestamp(timestamp).build());
        }
        if (done.getLast() != Range.ALL.last()) {
            within(parts, done.getLast() + 1, Range.ALL.last()).forEach(part -> append(next, part));
        }
        return next;
    }

    static long oldest(List<FeedPart> parts) {
        return parts.stream().mapToLong(FeedPart::getTimestamp).min().orElse(0);
    }

    private static void append(List<FeedPart> parts, FeedPart part) {
        boolean joins = !parts.isEmpty() && parts.getLast().getTimestamp() == part.getTimestamp();
        parts.add(joins ? parts.removeLast().toBuilder().setLast(part.getLast()).build() : part);
    }
}
