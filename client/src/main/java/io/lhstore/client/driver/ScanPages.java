package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.Scan;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Page;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pages of a {@link Scan} at a timestamp that the caller keeps readable. */
public final class ScanPages implements Pager.Pages {
    private static final int FIRST_BYTE_SHIFT = Long.SIZE - Byte.SIZE;

    /** Changes are read in stretches of about a bucket, and in at least 2 to the power of this if they may be many. */
    private static final int LEVEL_FOR_MANY = 10;

    private final Driver driver;
    private final long timestamp;
    private final Scan scan;

    /** Null for a plain scan. */
    private final Request.@Nullable Scan changes;

    /** A plain scan's entries have their commits too. */
    private final boolean dated;

    /** The positions of one stretch differ only in these bits. */
    private final long stretchMask;

    /** The bucket that was last skipped. Each of its other stretches would wait out the timeout again. */
    private volatile @Nullable Range skipped;

    ScanPages(Driver driver, long timestamp, Scan scan) {
        this(driver, timestamp, scan, null, false, Byte.SIZE);
    }

    private ScanPages(
            Driver driver, long timestamp, Scan scan, Request.@Nullable Scan changes, boolean dated, int level) {
        stretchMask = -1L >>> level;
        this.driver = driver;
        this.timestamp = timestamp;
        this.scan = scan;
        this.changes = changes;
        this.dated = dated;
    }

    /** See {@code Snapshot.changes}. Each entry has its commit, and says whether it is a deletion. */
    public static Pager changes(Driver driver, long since, long timestamp, Scan scan, boolean keysOnly) {
        if (since < 0 || since > timestamp) {
            throw new IllegalArgumentException(
                    "changes are read from an earlier snapshot to a later one, not from " + since + " to " + timestamp);
        }
        Request.Scan changes =
                Request.Scan.newBuilder().setSince(since).setKeysOnly(keysOnly).build();
        int buckets = driver.awaitInTime(engine -> CompletableFuture.completedFuture(engine.image()));
        int level = Math.max(Lh.level(buckets), ScanFilters.isRecent(since, timestamp) ? 0 : LEVEL_FOR_MANY);
        ScanPages pages = new ScanPages(driver, timestamp, scan, changes, false, level);
        return Pager.sparse(pages, pages.stretches(), scan.from());
    }

    /** The first key of each. */
    private Iterator<ByteString> stretches() {
        return Stream.iterate(
                        ScanFilters.isBeyond(scan.filter(), scan.from()) ? null : scan.from(),
                        Objects::nonNull,
                        start -> lastOf(start) == scan.filter().getLast() ? null : Keys.startOf(lastOf(start) + 1))
                .iterator();
    }

    /** The last position to read in the key's stretch. */
    private long lastOf(ByteString key) {
        return ScanFilters.last(scan.filter(), Keys.position(key) | stretchMask);
    }

    public static Pager dated(Driver driver, long timestamp, Scan scan) {
        return new Pager(new ScanPages(driver, timestamp, scan, null, true, Byte.SIZE), prefixes(scan), scan.from());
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
        Gaps gaps = scan.gaps();
        Range lost = skipped;
        if (gaps != null && lost != null && lost.contains(Keys.position(from))) {
            return CompletableFuture.completedFuture(skip(from, lost, gaps));
        }
        Request.Builder request = Request.newBuilder().setKey(from).setTimestamp(timestamp);
        ScanFilter filter =
                scan.filter().toBuilder().setLast(lastOf(from)).setDated(dated).build();
        (changes == null
                        ? request.getScanBuilder().setPrefix(prefix)
                        : request.getChangesBuilder().mergeFrom(changes))
                .setLimit(limit)
                .setFilter(filter);
        CompletableFuture<Page> page = ask(request).thenApply(response -> page(response, filter));
        return gaps == null
                ? page
                : page.exceptionallyCompose(failure -> isClustersFault(Engine.cause(failure))
                        ? skipBucket(from, gaps)
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isClustersFault(Throwable failure) {
        return failure instanceof UnavailableException && failure.getCause() == null;
    }

    private Page page(Response response, ScanFilter filter) {
        Gaps gaps = scan.gaps();
        if (gaps != null) {
            response.getGapsList().forEach(gap -> gaps.add(Gap.decode(gap)));
        }
        ByteString resume = response.getResume();
        return new Page(
                response.getEntriesList().stream()
                        .filter(entry -> ScanFilters.accepts(filter, entry.getKey()))
                        .toList(),
                resume.isEmpty() || ScanFilters.isBeyond(filter, resume) ? ByteString.EMPTY : resume);
    }

    /** If no node gives the table either, it is not one bucket that is unavailable, and the scan fails. */
    private CompletableFuture<Page> skipBucket(ByteString from, Gaps gaps) {
        return ask(Request.newBuilder().setFetchTable(Request.FetchTable.getDefaultInstance()))
                .thenApply(response -> {
                    Layout layout = new Layout();
                    layout.apply(response.getTable());
                    Placement bucket = Objects.requireNonNull(layout.placement(layout.owner(Keys.hash(from))));
                    Range lost = Range.of(bucket.getGroup(), bucket.getLevel());
                    skipped = lost;
                    return skip(from, lost, gaps);
                });
    }

    private Page skip(ByteString from, Range bucket, Gaps gaps) {
        long end = lastOf(from);
        long last = Long.compareUnsigned(bucket.last(), end) < 0 ? bucket.last() : end;
        gaps.add(new Gap(Keys.position(from), last, null));
        return new Page(List.of(), last == end ? ByteString.EMPTY : Keys.startOf(last + 1));
    }

    private CompletableFuture<Response> ask(Request.Builder request) {
        return driver.call(null, request.build(), driver.timeoutMillis()).thenApply(response -> {
            if (response.getCode() != Response.Code.OK) {
                throw Engine.failure(response);
            }
            return response;
        });
    }
}
