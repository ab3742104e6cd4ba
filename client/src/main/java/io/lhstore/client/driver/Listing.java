package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The keys of some pages, with a transaction's own writes merged in. */
final class Listing extends BoundedSplits<Entry> {
    private final Supplier<@Nullable List<Response.Entry>> pages;
    private final Comparator<ByteString> direction;
    private final Consumer<@Nullable ByteString> trail;
    private final boolean keysOnly;
    private long left;
    private final Deque<Map.Entry<ByteString, Optional<ByteString>>> own;
    private Iterator<Response.Entry> page = Collections.emptyIterator();
    private Response.@Nullable Entry stored;

    /** Both are in the scan's order. */
    Listing(Pager pages, List<Map.Entry<ByteString, Optional<ByteString>>> own, Scan scan) {
        this(pages::next, own, scan.isKeysOnly() ? Columns.all().keysOnly() : Columns.all(), orderOf(scan), key -> {});
    }

    static Comparator<ByteString> orderOf(Scan scan) {
        return scan.isInOrder() ? RowOrder.KEYS : Keys.ORDER;
    }

    /**
     * @param own in key order, whatever the direction
     * @param trail told of each key before it is shown, and of null before the end of the keys is
     */
    Listing(
            Supplier<@Nullable List<Response.Entry>> pages,
            List<Map.Entry<ByteString, Optional<ByteString>>> own,
            Columns columns,
            Comparator<ByteString> order,
            Consumer<@Nullable ByteString> trail) {
        super(ORDERED | DISTINCT | NONNULL, BoundedSplits::sizeOf);
        this.pages = pages;
        boolean backwards = columns.isBackwards();
        keysOnly = columns.isKeysOnly();
        this.own = new ArrayDeque<>(own.size());
        own.forEach(backwards ? this.own::addFirst : this.own::addLast);
        this.trail = trail;
        direction = backwards ? order.reversed() : order;
        left = columns.limit();
    }

    @Override
    public boolean tryAdvance(Consumer<? super Entry> action) {
        if (left == 0) {
            return false;
        }
        Entry entry = merged();
        trail.accept(entry == null ? null : entry.key().encoded());
        if (entry == null) {
            return false;
        }
        left--;
        action.accept(entry);
        return true;
    }

    private @Nullable Entry merged() {
        while (true) {
            Response.Entry next = stored != null ? stored : nextStored();
            stored = next;
            if (next == null && own.isEmpty()) {
                return null;
            }
            int order = next == null
                    ? 1
                    : own.isEmpty()
                            ? -1
                            : direction.compare(next.getKey(), own.element().getKey());
            if (next != null && order < 0) {
                // It is passed only once it is unpacked, so that a failure can't make a gap.
                byte[] value = keysOnly ? new byte[0] : ValueCodec.unpack(next.getValue());
                stored = null;
                return new Entry(Key.decode(next.getKey()), value);
            } else if (order == 0) {
                stored = null;
            }
            Map.Entry<ByteString, Optional<ByteString>> written = own.remove();
            if (written.getValue().isPresent()) {
                return new Entry(
                        Key.decode(written.getKey()),
                        keysOnly ? new byte[0] : written.getValue().get().toByteArray());
            }
        }
    }

    private Response.@Nullable Entry nextStored() {
        while (!page.hasNext()) {
            List<Response.Entry> entries = pages.get();
            if (entries == null) {
                return null;
            }
            page = entries.iterator();
        }
        return page.next();
    }
}
