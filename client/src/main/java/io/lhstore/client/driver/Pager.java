package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Page;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The pages under some prefixes, in order. Several prefixes are read ahead by one page each, which bounds the memory. */
public final class Pager {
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
    private final ByteString from;
    private final boolean sparse;
    private final Deque<Cursor> cursors = new ArrayDeque<>();

    /** The prefixes are in key order. Keys before {@code from} are left out. */
    Pager(Pages pages, List<ByteString> prefixes, ByteString from) {
        this(pages, prefixes.iterator(), from, false);
    }

    private Pager(Pages pages, Iterator<ByteString> prefixes, ByteString from, boolean sparse) {
        this.pages = pages;
        this.prefixes = prefixes;
        this.from = from;
        this.sparse = sparse;
    }

    /** For many stretches of which most take one page. The first key of each stands for its prefix. */
    static Pager sparse(Pages pages, Iterator<ByteString> firstKeys, ByteString from) {
        return new Pager(pages, firstKeys, from, true);
    }

    /** With values as they are stored. A page may be empty, and null is the end. */
    public @Nullable List<Response.Entry> next() {
        return next(PREFIXES_AHEAD);
    }

    /** The same, with at most so many pages fetched or under way. */
    public @Nullable List<Response.Entry> next(int ahead) {
        while (cursors.size() < ahead && prefixes.hasNext()) {
            ByteString prefix = prefixes.next();
            cursors.add(
                    new Cursor(prefix, pages.fetch(prefix, firstKey(prefix), sparse ? PAGE_KEYS : FIRST_PAGE_KEYS)));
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
        return fetched.entries();
    }

    /** A request is routed by a whole position, so a shorter prefix is padded. */
    private ByteString firstKey(ByteString prefix) {
        ByteString first =
                prefix.concat(ByteString.copyFrom(new byte[Math.max(0, Keys.POSITION_BYTES - prefix.size())]));
        return Keys.ORDER.compare(first, from) < 0 ? from : first;
    }
}
