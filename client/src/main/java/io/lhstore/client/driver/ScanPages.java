package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.Scan;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Page;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The pages of a {@link Scan} at a timestamp that the caller keeps readable. */
public final class ScanPages implements Pager.Pages {
    private static final int FIRST_BYTE_SHIFT = Long.SIZE - Byte.SIZE;

    private final Driver driver;
    private final long timestamp;
    private final Scan scan;

    /** Null for a plain scan. */
    private final Request.@Nullable Scan changes;

    ScanPages(Driver driver, long timestamp, Scan scan) {
        this(driver, timestamp, scan, null);
    }

    private ScanPages(Driver driver, long timestamp, Scan scan, Request.@Nullable Scan changes) {
        this.driver = driver;
        this.timestamp = timestamp;
        this.scan = scan;
        this.changes = changes;
    }

    /** See {@code Snapshot.changes}. Each entry has its commit, and says whether it is a deletion. */
    public static Pager changes(Driver driver, long since, long timestamp, Scan scan, boolean keysOnly) {
        if (since < 0 || since > timestamp) {
            throw new IllegalArgumentException(
                    "changes are read from an earlier snapshot to a later one, not from " + since + " to " + timestamp);
        }
        Request.Scan changes =
                Request.Scan.newBuilder().setSince(since).setKeysOnly(keysOnly).build();
        return new Pager(new ScanPages(driver, timestamp, scan, changes), prefixes(scan), scan.from());
    }

    public static Pager of(Driver driver, long timestamp, Scan scan) {
        return new Pager(new ScanPages(driver, timestamp, scan), prefixes(scan), scan.from());
    }

    /** The first bytes of its keys. */
    static List<ByteString> prefixes(Scan scan) {
        return ScanFilters.isBeyond(scan.filter(), scan.from())
                ? List.of()
                : IntStream.rangeClosed(scan.from().byteAt(0) & 0xff, (int)
                                (scan.filter().getLast() >>> FIRST_BYTE_SHIFT))
                        .mapToObj(first -> ByteString.copyFrom(new byte[] {(byte) first}))
                        .toList();
    }

    @Override
    public CompletableFuture<Page> fetch(ByteString prefix, ByteString from, int limit) {
        Request.Builder request = Request.newBuilder().setKey(from).setTimestamp(timestamp);
        (changes == null
                        ? request.getScanBuilder()
                        : request.getChangesBuilder().mergeFrom(changes))
                .setPrefix(prefix)
                .setLimit(limit)
                .setFilter(scan.filter());
        CompletableFuture<Page> page = ask(request).thenApply(this::page);
        Gaps gaps = scan.gaps();
        return gaps == null
                ? page
                : page.exceptionallyCompose(failure -> Engine.cause(failure) instanceof UnavailableException
                        ? skipBucket(from, gaps)
                        : CompletableFuture.failedFuture(failure));
    }

    private Page page(Response response) {
        Gaps gaps = scan.gaps();
        if (gaps != null) {
            response.getGapsList().forEach(gap -> gaps.add(Gap.decode(gap)));
        }
        ByteString resume = response.getResume();
        return new Page(
                response.getEntriesList().stream()
                        .filter(entry -> ScanFilters.accepts(scan.filter(), entry.getKey()))
                        .toList(),
                resume.isEmpty() || ScanFilters.isBeyond(scan.filter(), resume) ? ByteString.EMPTY : resume);
    }

    /** If no node gives the table either, it is not one bucket that is unavailable, and the scan fails. */
    private CompletableFuture<Page> skipBucket(ByteString from, Gaps gaps) {
        return ask(Request.newBuilder().setFetchTable(Request.FetchTable.getDefaultInstance()))
                .thenApply(response -> {
                    Layout layout = new Layout();
                    layout.apply(response.getTable());
                    Placement bucket = Objects.requireNonNull(layout.placement(layout.owner(Keys.hash(from))));
                    long first = Keys.position(from);
                    long end = ScanFilters.last(scan.filter(), first | -1L >>> Byte.SIZE);
                    long bucketEnd =
                            Range.of(bucket.getGroup(), bucket.getLevel()).last();
                    long last = Long.compareUnsigned(bucketEnd, end) < 0 ? bucketEnd : end;
                    gaps.add(new Gap(first, last, null));
                    return new Page(List.of(), last == end ? ByteString.EMPTY : Keys.startOf(last + 1));
                });
    }

    private CompletableFuture<Response> ask(Request.Builder request) {
        return driver.submit(engine -> engine.call(null, request.build(), driver.timeoutMillis()))
                .thenApply(response -> {
                    if (response.getCode() != Response.Code.OK) {
                        throw Engine.failure(response);
                    }
                    return response;
                });
    }
}
