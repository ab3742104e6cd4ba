package io.lhstore.client.recipes;

import com.google.protobuf.ByteString;
import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.protocol.Keys;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The same listing of several rows, as one in the order of the columns. It reads each only as far as it must. */
final class MergedRows extends Spliterators.AbstractSpliterator<Entry> {
    private record Head(ByteString column, Entry entry, Iterator<Entry> rest) {}

    private final PriorityQueue<Head> heads;
    private final Deque<Iterator<Entry>> unread = new ArrayDeque<>();

    private MergedRows(List<Stream<Entry>> rows, boolean backwards) {
        super(Long.MAX_VALUE, ORDERED | NONNULL);
        heads = new PriorityQueue<>(Comparator.comparing(Head::column, backwards ? Keys.ORDER.reversed() : Keys.ORDER));
        rows.forEach(row -> unread.add(row.iterator()));
    }

    static Stream<Entry> of(List<Stream<Entry>> rows, Columns listed) {
        return StreamSupport.stream(new MergedRows(rows, listed.isBackwards()), false)
                .limit(listed.limit());
    }

    @Override
    public boolean tryAdvance(Consumer<? super Entry> action) {
        // A row is removed only once it has answered, so that a failure can't make a gap.
        for (; !unread.isEmpty(); unread.remove()) {
            Iterator<Entry> row = unread.element();
            if (row.hasNext()) {
                Entry entry = row.next();
                heads.add(new Head(ByteString.copyFrom(entry.key().column()), entry, row));
            }
        }
        Head first = heads.poll();
        if (first != null) {
            unread.add(first.rest);
            action.accept(first.entry);
        }
        return first != null;
    }
}
