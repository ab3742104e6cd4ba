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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pages of a {@link Scan} at a timestamp that the caller keeps readable. */
public final class ScanPages {
    /** A full bucket has some hundreds of pages, and a new one none. */
    private static final int FIRST_LEVELS_WITHIN_BUCKET = 5;

    /** No narrowing divides a long row. */
    private static final int MOST_LEVEL = 32;

    /** A third of what a node sends while transactions run. */
    private static final int SHORT_PAGE_BYTES = 80 << 10;

    /** Changes are read in stretches of about a bucket, and in at least 2 to the power of this if they may be many. */
    private static final int LEVEL_FOR_MANY = 10;

    private final Driver driver;
    private final long timestamp;
    private final Scan scan;

    /** Null for a plain scan. */
    private final Request.@Nullable Scan changes;

    /** A plain scan's entries have their commits too. */
    private final boolean dated;

    /** The positions of the next stretch agree in this many bits. */
    private volatile int level;

    /** The bucket that was last skipped. Each of its other stretches would wait out the timeout again. */
    private volatile @Nullable Range skipped;

    private ScanPages(
            Driver driver, long timestamp, Scan scan, Request.@Nullable Scan changes, boolean dated, int level) {
        this.level = level;
        this.driver = driver;
        this.timestamp = timestamp;
        this.scan = scan;
        this.changes = changes;
        this.dated = dated;
    }

    /** See {@code Snapshot.changes}. Each entry has its commit, and says whether it is a deletion. */
    public static Pager changes(Driver driver, long since, long timestamp, Scan scan, boolean keysOnly) {
        requireOrder(since, timestamp);
        Request.Scan changes =
                Request.Scan.newBuilder().setSince(since).setKeysOnly(keysOnly).build();
        int level = Math.max(bucketLevel(driver), ScanFilters.isRecent(since, timestamp) ? 0 : LEVEL_FOR_MANY);
        return Pager.withFullPages(new ScanPages(driver, timestamp, scan, changes, false, level).stretches());
    }

    static void requireOrder(long since, long timestamp) {
        if (since < 0 || since > timestamp) {
            throw new IllegalArgumentException(
                    "changes are read from an earlier snapshot to a later one, not from " + since + " to " + timestamp);
        }
    }

    public static Pager of(Driver driver, long timestamp, Scan scan, boolean dated) {
        return new Pager(plain(driver, timestamp, scan, dated));
    }

    static Stream<Pager.Stretch> plain(Driver driver, long timestamp, Scan scan, boolean dated) {
        int level = Math.max(Byte.SIZE, bucketLevel(driver) + FIRST_LEVELS_WITHIN_BUCKET);
        return new ScanPages(driver, timestamp, scan, null, dated, level).stretches();
    }

    private static int bucketLevel(Driver driver) {
        return Lh.level(driver.awaitInTime(engine -> CompletableFuture.completedFuture(engine.image())));
    }

    private Stream<Pager.Stretch> stretches() {
        return Stream.iterate(
                        ScanFilters.isBeyond(scan.filter(), scan.from()) ? null : new Part(scan.from()),
                        Objects::nonNull,
                        part -> part.last == scan.filter().getLast() ? null : new Part(Keys.startOf(part.last + 1)))
                .map(part -> new Pager.Stretch(part.first, part));
    }

    /**
     * One stretch. Only different ones are read side by side, so a plain scan makes them about a page long: narrower
     * after one that took more, and wider after one that had little.
     */
    private final class Part implements Pager.Pages {
        final int ownLevel = level;
        final ByteString first;
        final long last;

        Part(ByteString first) {
            this.first = first;
            last = ScanFilters.last(scan.filter(), Keys.position(first) | -1L >>> ownLevel);
        }

        @Override
        public CompletableFuture<Page> fetch(ByteString from, int limit) {
            return ScanPages.this.fetch(from, last, limit).thenApply(page -> {
                if (changes == null && limit == Pager.PAGE_KEYS) {
                    adapt(page, from.equals(first));
                }
                return page;
            });
        }

        private void adapt(Page page, boolean isFirst) {
            if (!page.resume().isEmpty()) {
                level = Math.min(MOST_LEVEL, ownLevel + 1);
            } else if (isFirst && isShort(page.entries())) {
                level = Math.max(Byte.SIZE, ownLevel - 1);
            }
        }
    }

    private static boolean isShort(List<Response.Entry> entries) {
        return entries.size() < Pager.PAGE_KEYS / 3
                && entries.stream().mapToLong(Response.Entry::getSerializedSize).sum() < SHORT_PAGE_BYTES;
    }

    private CompletableFuture<Page> fetch(ByteString from, long last, int limit) {
        Gaps gaps = scan.gaps();
        Range lost = skipped;
        if (gaps != null && lost != null && lost.contains(Keys.position(from))) {
            return CompletableFuture.completedFuture(skip(from, last, lost, gaps));
        }
        Request.Builder request = Request.newBuilder().setKey(from).setTimestamp(timestamp);
        // A page that waited out the timeout behind a lock would pass for a silent bucket.
        int patience = gaps == null ? 0 : (int) Math.min(Integer.MAX_VALUE, driver.timeoutMillis() / 2);
        ScanFilter filter = scan.filter().toBuilder()
                .setLast(last)
                .setDated(dated)
                .setUndecidedMillis(patience)
                .build();
        (changes == null
                        ? request.getScanBuilder()
                                .setPrefix(from.substring(0, 1))
                                .setKeysOnly(scan.isKeysOnly())
                        : request.getChangesBuilder().mergeFrom(changes))
                .setLimit(limit)
                .mergeFilter(filter);
        CompletableFuture<Page> page = ask(request).thenApply(response -> page(response, filter));
        return gaps == null
                ? page
                : page.exceptionallyCompose(failure -> isClustersFault(Engine.cause(failure))
                        ? skipBucket(from, last, gaps)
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
    private CompletableFuture<Page> skipBucket(ByteString from, long last, Gaps gaps) {
        return ask(Request.newBuilder().setFetchTable(Request.FetchTable.getDefaultInstance()))
                .thenApply(response -> {
                    Layout layout = new Layout();
                    layout.apply(response.getTable());
                    Placement bucket = Objects.requireNonNull(layout.placement(layout.owner(Keys.hash(from))));
                    Range lost = Range.of(bucket.getGroup(), bucket.getLevel());
                    skipped = lost;
                    return skip(from, last, lost, gaps);
                });
    }

    private Page skip(ByteString from, long end, Range bucket, Gaps gaps) {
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
