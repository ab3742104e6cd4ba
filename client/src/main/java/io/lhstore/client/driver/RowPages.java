package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Columns;
import io.lhstore.client.engine.Page;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The pages of one listing. It reads one ahead, but asks for no more keys than the listing's limit needs. */
final class RowPages {
    interface Source {
        CompletableFuture<Page> fetch(ByteString from, Request.Scan.Builder scan);
    }

    private final ByteString prefix;
    private final Columns columns;
    private final Source source;
    private ByteString from;
    private ByteString end;
    private long needed;
    private int pageKeys = Pager.FIRST_PAGE_KEYS;
    private @Nullable CompletableFuture<Page> asked;

    RowPages(ByteString prefix, RowSpan span, Columns columns, Source source) {
        this.prefix = prefix;
        this.columns = columns;
        this.source = source;
        from = span.from();
        end = Objects.requireNonNull(span.end());
    }

    /** Each of the transaction's own writes may hide a key. */
    void open(int ownWrites) {
        needed = Math.min(columns.limit(), Long.MAX_VALUE - ownWrites) + ownWrites;
        if (columns.limit() != Long.MAX_VALUE) {
            ask();
        }
    }

    private void ask() {
        if (asked == null && needed > 0) {
            asked = source.fetch(
                    from,
                    Request.Scan.newBuilder()
                            .setPrefix(prefix)
                            .setEnd(end)
                            .setBackwards(columns.isBackwards())
                            .setLimit((int) Math.min(needed, pageKeys)));
        }
    }

    /** A page may be empty, and null is the end. After a failure, it never goes on beyond the page that failed. */
    @Nullable
    List<Response.Entry> next() {
        ask();
        if (asked == null) {
            return null;
        }
        Page page = Driver.join(asked);
        needed = page.resume().isEmpty() ? 0 : needed - page.entries().size();
        if (columns.isBackwards()) {
            end = page.resume();
        } else {
            from = page.resume();
        }
        pageKeys = Pager.PAGE_KEYS;
        asked = null;
        try {
            ask();
        } catch (RuntimeException | Error failure) {
            asked = CompletableFuture.failedFuture(failure);
            throw failure;
        }
        return page.entries();
    }
}
