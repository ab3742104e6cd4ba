package io.lhstore.core.control.retention;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedReading;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The last acknowledgements of one feed, with no gaps. Only the control group's leader knows them. Without them a feed
 * would never move while each batch is opened before the one before it is acknowledged.
 */
final class RecentAcknowledgements {
    /** Several for each part. */
    private static final int MOST = 4 * FeedParts.MOST;

    private record Given(long number, long reader, Range rows, long snapshot) {}

    private final Deque<Given> all = new ArrayDeque<>();

    void add(long number, FeedReading reading, FeedPart done) {
        if (!isNext(number)) {
            all.clear();
        } else if (all.size() == MOST) {
            all.removeFirst();
        }
        all.addLast(new Given(number, reading.getReader(), FeedParts.range(done), done.getTimestamp()));
    }

    /** The earliest snapshot that others have acknowledged for these rows since the batch was opened, or 0 if unknown. */
    long earliestOfOthers(long number, FeedReading reading, FeedPart done) {
        if (!isNext(number) || all.getFirst().number > reading.getSeen() + 1) {
            return 0;
        }
        Range rows = FeedParts.range(done);
        return all.reversed().stream()
                .takeWhile(given -> given.number > reading.getSeen())
                .filter(given -> given.reader != reading.getReader() && given.rows.overlaps(rows))
                .mapToLong(Given::snapshot)
                .min()
                .orElse(0);
    }

    /** A feed that is created again counts anew. */
    private boolean isNext(long number) {
        return !all.isEmpty() && all.getLast().number == number - 1;
    }
}
