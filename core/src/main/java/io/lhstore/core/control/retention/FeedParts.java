package io.lhstore.core.control.retention;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedReading;
import java.util.ArrayList;
import java.util.List;

/** Arithmetic on a feed's parts, which cover all positions in order. */
final class FeedParts {
    /** Enough for 1,024 readers to take over from as many with other bounds. */
    static final int MOST = 2048;

    private FeedParts() {}

    static Range range(FeedPart part) {
        return new Range(part.getFirst(), part.getLast());
    }

    /** What they have from {@code first} to {@code last}. */
    static List<FeedPart> within(List<FeedPart> parts, long first, long last) {
        Range wanted = new Range(first, last);
        return parts.stream()
                .filter(part -> wanted.overlaps(range(part)))
                .map(part -> part.toBuilder()
                        .setFirst(wanted.contains(part.getFirst()) ? part.getFirst() : first)
                        .setLast(wanted.contains(part.getLast()) ? part.getLast() : last)
                        .build())
                .toList();
    }

    /**
     * The parts after an acknowledgement. Neighbours that come to be alike are joined.
     *
     * @param number of this acknowledgement, or 0 if the feature level has none
     * @param agreed no other reader that has overlapped with this one had an earlier snapshot. It may be 0
     */
    static List<FeedPart> advanced(List<FeedPart> parts, FeedPart done, FeedReading reading, long number, long agreed) {
        List<FeedPart> next = new ArrayList<>();
        if (done.getFirst() != Range.ALL.first()) {
            next.addAll(within(parts, Range.ALL.first(), done.getFirst() - 1));
        }
        for (FeedPart part : within(parts, done.getFirst(), done.getLast())) {
            FeedPart.Builder moved = acknowledged(part, done.getTimestamp(), reading, number, agreed).toBuilder();
            moved.setSkipped(Math.max(part.getSkipped(), done.getSkipped()));
            if (moved.getAcknowledgement() == number) {
                boolean follows = part.getReader() == FeedStates.NO_CLIENT;
                moved.setLostSince(follows ? Math.min(part.getLostSince(), done.getLostSince()) : done.getLostSince());
            }
            append(next, moved.build());
        }
        if (done.getLast() != Range.ALL.last()) {
            within(parts, done.getLast() + 1, Range.ALL.last()).forEach(part -> append(next, part));
        }
        return next;
    }

    /**
     * Of two readers that had a part at once, either may have written last. Their copy is right only for keys that have
     * not changed since the earlier snapshot, so the second acknowledgement leaves the position there at the latest.
     */
    private static FeedPart acknowledged(FeedPart part, long snapshot, FeedReading reading, long number, long agreed) {
        long timestamp = part.getTimestamp();
        if (overlaps(part, reading)) {
            long reachable = reading.getUnfinished() ? timestamp : FeedStates.reachable(part, reading);
            timestamp = Math.min(Math.max(reachable, agreed), snapshot);
        } else if (!reading.getUnfinished()) {
            if (timestamp >= snapshot) {
                return part;
            }
            timestamp = snapshot;
        }
        return part.toBuilder()
                .setTimestamp(Math.max(timestamp, part.getSkipped()))
                .setReader(reading.getReader())
                .setAcknowledgement(number)
                .setOthersAcknowledgement(FeedStates.lastOfOthers(part, reading))
                .build();
    }

    /** An acknowledgement that names no reader is taken at its word. */
    static boolean overlaps(FeedPart part, FeedReading reading) {
        return reading.getReader() != 0 && FeedStates.overtakes(part, reading);
    }

    static long oldest(List<FeedPart> parts) {
        return parts.stream().mapToLong(FeedPart::getTimestamp).min().orElse(0);
    }

    private static void append(List<FeedPart> parts, FeedPart part) {
        FeedPart last = parts.isEmpty() ? null : parts.getLast();
        if (last == null || last.getTimestamp() != part.getTimestamp() || last.getReader() != part.getReader()) {
            parts.add(part);
            return;
        }
        parts.set(
                parts.size() - 1,
                last.toBuilder()
                        .setLast(part.getLast())
                        .setSkipped(Math.min(last.getSkipped(), part.getSkipped()))
                        .setLostSince(Math.min(last.getLostSince(), part.getLostSince()))
                        .setAcknowledgement(Math.max(last.getAcknowledgement(), part.getAcknowledgement()))
                        .setOthersAcknowledgement(
                                Math.max(last.getOthersAcknowledgement(), part.getOthersAcknowledgement()))
                        .build());
    }
}
