package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Spliterators;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The keys of some pages, with a transaction's own writes merged in. */
final class Listing extends Spliterators.AbstractSpliterator<Entry> {
    private final Pager pages;
    private final Deque<Map.Entry<ByteString, Optional<ByteString>>> own;
    private Iterator<Response.Entry> page = Collections.emptyIterator();
    private Response.@Nullable Entry stored;

    /** Both are in key order. */
    Listing(Pager pages, List<Map.Entry<ByteString, Optional<ByteString>>> own) {
        super(Long.MAX_VALUE, ORDERED | DISTINCT | NONNULL);
        this.pages = pages;
        this.own = new ArrayDeque<>(own);
    }

    @Override
    public boolean tryAdvance(Consumer<? super Entry> action) {
        while (true) {
            Response.Entry next = stored != null ? stored : nextStored();
            stored = next;
            if (next == null && own.isEmpty()) {
                return false;
            }
            int order = next == null
                    ? 1
                    : own.isEmpty()
                            ? -1
                            : Keys.ORDER.compare(next.getKey(), own.element().getKey());
            if (order <= 0) {
                stored = null;
            }
            if (next != null && order < 0) {
                action.accept(new Entry(Key.decode(next.getKey()), ValueCodec.unpack(next.getValue())));
                return true;
            }
            Map.Entry<ByteString, Optional<ByteString>> written = own.remove();
            if (written.getValue().isPresent()) {
                action.accept(new Entry(
                        Key.decode(written.getKey()), written.getValue().get().toByteArray()));
                return true;
            }
        }
    }

    private Response.@Nullable Entry nextStored() {
        while (!page.hasNext()) {
            List<Response.Entry> entries = pages.next();
            if (entries == null) {
                return null;
            }
            page = entries.iterator();
        }
        return page.next();
    }
}
