package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Page;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pages of some stretches of keys, in order. Several are read ahead by one page each, which bounds the memory. */
public final class Pager {
    private static final int STRETCHES_AHEAD = 16;
    /** A caller that wants only the first few columns should not pay for a full page. */
    static final int FIRST_PAGE_KEYS = 256;

    static final int PAGE_KEYS = 4096;

    interface Pages {
        CompletableFuture<Page> fetch(ByteString from, int limit);
    }

    /** Some keys from the first on. Each of its pages can be asked for only once the one before has come. */
    record Stretch(ByteString first, Pages pages) {
        Stretch through(UnaryOperator<Pages> wrapper) {
            return new Stretch(first, wrapper.apply(pages));
        }
    }

    private record Cursor(Pages pages, CompletableFuture<Page> page) {}

    private final Iterator<Cursor> opened;
    private final Deque<Cursor> cursors = new ArrayDeque<>();
    private int limit;

    /** The stretches are in key order, and each is taken only when it is about to be read. */
    Pager(Stream<Stretch> stretches) {
        this(stretches, FIRST_PAGE_KEYS);
    }

    private Pager(Stream<Stretch> stretches, int firstLimit) {
        opened = Gapless.map(stretches, stretch -> new Cursor(stretch.pages, stretch.pages.fetch(stretch.first, limit)))
                .iterator();
        limit = firstLimit;
    }

    /** For a caller that reads to the end. */
    static Pager withFullPages(Stream<Stretch> stretches) {
        return new Pager(stretches, PAGE_KEYS);
    }

    /** With values as they are stored. A page may be empty, and null is the end. */
    public @Nullable List<Response.Entry> next() {
        return next(STRETCHES_AHEAD);
    }

    /** The same, with at most so many pages fetched or under way. */
    public @Nullable List<Response.Entry> next(int ahead) {
        while (cursors.size() < ahead && opened.hasNext()) {
            cursors.add(opened.next());
        }
        limit = PAGE_KEYS;
        if (cursors.isEmpty()) {
            return null;
        }
        // The cursor is removed only after its page has come, so that a failure can't make a gap.
        Page fetched = Driver.join(cursors.element().page);
        Pages pages = cursors.element().pages;
        Cursor following = fetched.resume().isEmpty() ? null : new Cursor(pages, pages.fetch(fetched.resume(), limit));
        cursors.remove();
        if (following != null) {
            cursors.addFirst(following);
        }
        return fetched.entries();
    }
}
