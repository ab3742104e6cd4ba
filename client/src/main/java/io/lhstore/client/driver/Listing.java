package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.engine.Page;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys under some prefixes, in order, with a transaction's own writes merged in. Several prefixes are read ahead by
 * one page each, which bounds the memory.
 */
final class Listing extends Spliterators.AbstractSpliterator<Entry> {
    private static final int PREFIXES_AHEAD = 16;
    /** A caller that wants only the first few columns should not pay for a full page. */
    private static final int FIRST_PAGE_KEYS = 256;

    private static final int PAGE_KEYS = 4096;

    interface Pages {
        CompletableFuture<Page> fetch(ByteString prefix, ByteString from, int limit);
    }

    private record Cursor(ByteString prefix, CompletableFuture<Page> page) {}

    private final Pages pages;
    private final Iterator<ByteString> prefixes;
    private final Deque<Map.Entry<ByteString, Optional<ByteString>>> own;
    private final Deque<Cursor> cursors = new ArrayDeque<>();
    private Iterator<Response.Entry> page = Collections.emptyIterator();
    private Response.@Nullable Entry stored;

    /** Both lists are in key order. */
    Listing(Pages pages, List<ByteString> prefixes, List<Map.Entry<ByteString, Optional<ByteString>>> own) {
        super(Long.MAX_VALUE, ORDERED | DISTINCT | NONNULL);
        this.pages = pages;
        this.prefixes = prefixes.iterator();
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
            while (cursors.size() < PREFIXES_AHEAD && prefixes.hasNext()) {
                ByteString prefix = prefixes.next();
                cursors.add(new Cursor(prefix, pages.fetch(prefix, firstKey(prefix), FIRST_PAGE_KEYS)));
            }
            if (cursors.isEmpty()) {
                return null;
            }
            // The cursor is removed only after its page has come, so that a failure can't make a gap.
            Page fetched = Driver.join(cursors.element().page);
            ByteString prefix = cursors.element().prefix;
            Cursor following = fetched.resume().isEmpty()
                    ? null
                    : new Cursor(prefix, pages.fetch(prefix, fetched.resume(), PAGE_KEYS));
            cursors.remove();
            if (following != null) {
                cursors.addFirst(following);
            }
            page = fetched.entries().iterator();
        }
        return page.next();
    }

    /** A request is routed by a whole position, so a shorter prefix is padded. */
    private static ByteString firstKey(ByteString prefix) {
        return prefix.concat(ByteString.copyFrom(new byte[Math.max(0, Keys.POSITION_BYTES - prefix.size())]));
    }
}
