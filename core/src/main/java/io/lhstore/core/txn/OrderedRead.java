package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.txn.view.DoubtCheck;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Positions;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The worker's part of an {@link OrderedScan}. It takes the names from the index, and lists the rows of those that are in
 * its buckets. A page ends between two rows, unless one row fills it.
 */
final class OrderedRead {
    /** Some positions of a bucket whose rows show the snapshot, for as long as the tenure lasts. */
    record Part(Range range, Tenure tenure, Predicate<Version> hidden, DoubtCheck doubts, LongSupplier oldest) {
        boolean isOver() {
            return tenure.isOver() && !Plants.isOn("ordered-outlasts-tenure");
        }
    }

    /** The page holds only if the tenures of these parts have lasted. */
    record Result(Response page, List<Part> parts) {}

    // A name or a key that is passed counts as one, whether or not it is wanted.
    private static final int WORK_PER_ROW = 32;
    private static final int BRIEF_WORK = 8192;
    private static final int MOST_WORK = 16 * BRIEF_WORK;

    private static final int NAMES_AT_ONCE = 256;
    private static final int DEFAULT_LIMIT = 10_000;

    /** The client can use only what is below the lowest end of all nodes' pages, so each gives a little more than its share. */
    private static final double SLACK = 1.25;

    private final Request request;
    private final Request.Scan scan;
    private final ScanFilter filter;
    private final List<Part> ready;
    private final List<List<Range>> others;
    private final int mostBytes;

    private final NavigableMap<Long, Part> parts = new TreeMap<>(Long::compareUnsigned);
    private final Response.Builder page = Response.newBuilder();
    private int limit;
    private int bytesLimit;
    private long bytes;
    private long work;

    OrderedRead(Request request, List<Part> ready, List<List<Range>> others, int mostBytes) {
        this.request = request;
        this.ready = ready;
        this.others = new ArrayList<>(others);
        this.mostBytes = mostBytes;
        scan = request.getScan();
        filter = scan.getFilter();
    }

    /** No row of the page is below this. */
    static ByteString firstRow(Request.Scan scan) {
        ByteString from = scan.getOrdered().getFrom();
        return RowOrder.higher(RowOrder.lowest(scan.getFilter()), from.isEmpty() ? from : Keys.rowName(from));
    }

    Result from(Rows rows) {
        List<Range> ended = new ArrayList<>();
        for (Part part : ready) {
            if (part.isOver()) {
                ended.add(part.range);
            } else {
                parts.put(part.range.first(), part);
            }
        }
        others.add(ended);
        List<Range> covered = parts.values().stream().map(Part::range).toList();
        double share =
                Math.min(1, SLACK * Positions.width(covered) / scan.getOrdered().getWidth());
        limit = (int) Math.ceil(share * (scan.getLimit() > 0 ? scan.getLimit() : DEFAULT_LIMIT));
        bytesLimit = (int) Math.min(mostBytes, Math.ceil(share * (scan.getBytes() > 0 ? scan.getBytes() : mostBytes)));

        Response.Builder refusal = readRows(rows);
        if (refusal != null) {
            return new Result(refusal.build(), List.of());
        }
        page.getCoverageBuilder().addAllRanges(Positions.encode(Positions.merged(covered)));
        others.stream()
                .filter(ranges -> !ranges.isEmpty())
                .forEach(ranges -> page.getCoverageBuilder()
                        .addOthersBuilder()
                        .addAllRanges(Positions.encode(Positions.merged(ranges))));
        return new Result(
                PageCounts.ifAsked(scan, scan.getOrdered().getFrom(), page).build(), List.copyOf(parts.values()));
    }

    /** Returns a refusal, or null. */
    private Response.@Nullable Builder readRows(Rows rows) {
        ByteString from = firstRow(scan);
        NavigableSet<ByteString> names = new TreeSet<>(Keys.ORDER);
        for (Part part : parts.values()) {
            Response.Builder stale = DoubtfulPages.refusalOfStale(part.doubts, part.range);
            if (stale != null) {
                return stale;
            }
            addUnindexed(rows, part, from, names);
        }
        while (true) {
            List<ByteString> indexed = rows.names(filter.getTable(), from, RowOrder.end(filter), NAMES_AT_ONCE);
            if (indexed == null) {
                return Response.newBuilder()
                        .setCode(Response.Code.RETRY)
                        .setDetail("a node's index of row names was damaged, and is being rebuilt");
            }
            boolean isLast = indexed.size() < NAMES_AT_ONCE;
            names.addAll(indexed);
            while (!names.isEmpty() && (isLast || Keys.ORDER.compare(names.first(), indexed.getLast()) <= 0)) {
                ByteString row = RowOrder.startOf(filter.getTable(), names.removeFirst());
                if (isFull(0, 0)) {
                    page.setResume(row);
                    return null;
                }
                Response.Builder refusal = readRow(rows, row);
                if (refusal != null || !page.getResume().isEmpty()) {
                    return refusal;
                }
            }
            if (isLast) {
                return null;
            }
            from = RowSpan.after(indexed.getLast());
        }
    }

    /** A key that is damaged or in doubt may have no version, and must not pass for absent. */
    private void addUnindexed(Rows rows, Part part, ByteString from, NavigableSet<ByteString> names) {
        Span span = Span.of(part.range);
        List<ByteString> keys = new ArrayList<>();
        if (!part.doubts.marks().isEmpty()) {
            keys.addAll(part.doubts.marks().subMap(span.from(), span.to()).keySet());
        }
        for (Hole hole : rows.holes().within(span)) {
            if (hole.span().isOneKey()) {
                keys.add(hole.span().from());
            } else if (request.getTimestamp() > hole.since()) {
                throw new HoleException(hole.span().from());
            }
        }
        keys.stream()
                .filter(key -> KeyKind.of(key) == KeyKind.USER && ScanFilters.accepts(filter, key))
                .map(Keys::rowName)
                .filter(name -> Keys.ORDER.compare(name, from) >= 0)
                .forEach(names::add);
    }

    /** Without so many of its entries and bytes. */
    private boolean isFull(int entriesBefore, long bytesBefore) {
        return work > 0
                && (page.getEntriesCount() - entriesBefore >= limit
                        || bytes - bytesBefore >= bytesLimit
                        || work >= (scan.getOrdered().getBrief() ? BRIEF_WORK : MOST_WORK));
    }

    private Response.@Nullable Builder readRow(Rows rows, ByteString row) {
        work++;
        long position = Keys.position(row);
        Map.Entry<Long, Part> nearest = parts.floorEntry(position);
        if (nearest == null || !nearest.getValue().range.contains(position)) {
            return null;
        }
        Part part = nearest.getValue();
        int entriesBefore = page.getEntriesCount();
        long bytesBefore = bytes;
        ByteString prefix = row.concat(filter.getColumnPrefix());
        ByteString from = scan.getOrdered().getFrom().startsWith(row)
                ? RowOrder.higher(scan.getOrdered().getFrom(), prefix)
                : prefix;
        do {
            work += WORK_PER_ROW;
            Rows.Query query = new Rows.Query(
                    0,
                    0,
                    request.getTimestamp(),
                    from,
                    prefix,
                    position,
                    limit,
                    bytesLimit,
                    scan.getKeysOnly() || scan.hasCount(),
                    this::passes);
            Rows.Page listed = rows.changes(query);
            DoubtfulPages doubtful = new DoubtfulPages(part.doubts, Request.Scan.getDefaultInstance(), filter, query);
            doubtful.search(rows, listed, listed.resume(), part.hidden);
            Response.Builder refusal = doubtful.refusal();
            if (refusal != null) {
                return refusal;
            }
            listed.versions().stream()
                    .filter(version -> !part.hidden.test(version) && doubtful.shows(version.key()))
                    .forEach(this::add);
            from = doubtful.resume();
        } while (from != null && !isFull(entriesBefore, bytesBefore));
        page.setResume(Objects.requireNonNullElse(from, ByteString.EMPTY));
        return null;
    }

    private boolean passes(ByteString key) {
        work++;
        return ScanFilters.acceptsColumn(filter, key);
    }

    private void add(Version version) {
        bytes += version.bytes();
        page.addEntries(Response.Entry.newBuilder()
                .setKey(version.key())
                .setValue(Objects.requireNonNull(version.value()))
                .setCommit(scan.getDated() ? version.commit() : 0));
    }
}
