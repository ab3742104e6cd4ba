package io.lhstore.client.recipes;

import com.google.protobuf.ByteString;
import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.driver.BoundedSplits;
import io.lhstore.protocol.Keys;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The same listing of several rows, as one in the order of the columns. It reads each only as far as it must. */
final class MergedRows extends BoundedSplits<Entry> {
    private record Head(ByteString column, Entry entry, Iterator<Entry> rest) {}

    private final PriorityQueue<Head> heads;
    private final Deque<Iterator<Entry>> unread = new ArrayDeque<>();

    /** A stream's own limit would gather all entries, if that were parallel. */
    private long left;

    private MergedRows(List<Stream<Entry>> rows, Columns listed) {
        super(ORDERED | NONNULL, BoundedSplits::sizeOf);
        left = listed.limit();
        heads = new PriorityQueue<>(
                Comparator.comparing(Head::column, listed.isBackwards() ? Keys.ORDER.reversed() : Keys.ORDER));
        rows.forEach(row -> unread.add(row.iterator()));
    }

    /** @param list lists the row of that number */
    static Stream<Entry> of(int rows, Columns listed, BiFunction<Integer, Columns, Stream<Entry>> list) {
        Columns shared = listed.oneOf(rows);
        return StreamSupport.stream(
                new MergedRows(
                        IntStream.range(0, rows)
                                .mapToObj(row -> list.apply(row, shared))
                                .toList(),
                        listed),
                false);
    }

    @Override
    public boolean tryAdvance(Consumer<? super Entry> action) {
        if (left == 0) {
            return false;
        }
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
            left--;
            unread.add(first.rest);
            action.accept(first.entry);
        }
        return first != null;
    }
}
