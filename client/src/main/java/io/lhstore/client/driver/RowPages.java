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
    /** In one page of each of the listings that are read side by side. */
    private static final int SHARED_BYTES = 8 << 20;

    /** The same in keys, each of which takes more memory than its bytes. */
    private static final int SHARED_KEYS = 32_768;

    interface Source {
        CompletableFuture<Page> fetch(ByteString from, Request.Scan.Builder scan);
    }

    private final ByteString prefix;
    private final Columns columns;
    private final Source source;
    private ByteString from;
    private ByteString end;
    private long needed;

    /** How many more the caller will probably take. It reads ahead only for those. */
    private long expected;

    private final int mostPageKeys;
    private int pageKeys;
    private @Nullable CompletableFuture<Page> asked;

    RowPages(ByteString prefix, RowSpan span, Columns columns, Source source) {
        this.prefix = prefix;
        this.columns = columns;
        this.source = source;
        from = span.from();
        end = Objects.requireNonNull(span.end());
        mostPageKeys = Math.min(Pager.PAGE_KEYS, Math.max(1, SHARED_KEYS / Math.max(1, columns.listings())));
        pageKeys = Math.min(Pager.FIRST_PAGE_KEYS, mostPageKeys);
    }

    /** Each of the transaction's own writes may hide a key. */
    void open(int ownWrites) {
        needed = Math.min(columns.limit(), Long.MAX_VALUE - ownWrites) + ownWrites;
        expected = columns.listings() > 1 ? Math.min(needed, share() + ownWrites) : needed;
        if (columns.limit() != Long.MAX_VALUE || columns.listings() > 0) {
            ask();
        }
    }

    /** Of columns that are spread at random: the mean, and three standard deviations. */
    private long share() {
        double mean = (double) columns.limit() / columns.listings();
        return (long) (mean + 3 * Math.sqrt(mean)) + 3;
    }

    private void ask() {
        if (asked == null && needed > 0) {
            asked = source.fetch(
                    from,
                    Request.Scan.newBuilder()
                            .setPrefix(prefix)
                            .setEnd(end)
                            .setBackwards(columns.isBackwards())
                            .setKeysOnly(columns.isKeysOnly())
                            .setBytes(columns.listings() > 1 ? SHARED_BYTES / columns.listings() : 0)
                            .setLimit((int) Math.min(expected > 0 ? expected : needed, pageKeys)));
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
        expected -= page.entries().size();
        pageKeys = mostPageKeys;
        asked = null;
        try {
            if (expected > 0) {
                ask();
            }
        } catch (RuntimeException | Error failure) {
            asked = CompletableFuture.failedFuture(failure);
            throw failure;
        }
        return page.entries();
    }
}
