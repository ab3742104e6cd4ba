package io.lhstore.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.PageDigest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.RequestOrBuilder;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a scan's filter means, on a node and in a client. */
public final class ScanFilters {
    public static final String NOT_ORDERED =
            "only an ordered table has ranges of rows, and this one is not: see `lhstore table create --ordered`";

    private static final long RECENT_MILLIS = 5000;

    private ScanFilters() {}

    /** What a scan or a request for changes asks for. */
    public static Request.Scan scanOf(RequestOrBuilder request) {
        return request.hasChanges() ? request.getChanges() : request.getScan();
    }

    /** Whether the changes since then are those of the last few seconds, which a follower asks for. */
    public static boolean isRecent(long since, long now) {
        return since != 0 && now - since < Timestamps.ofMillis(RECENT_MILLIS);
    }

    /** The last position to read, in a bucket that ends there. */
    public static long last(ScanFilter filter, long end) {
        return filter.hasLast() && Long.compareUnsigned(filter.getLast(), end) < 0 ? filter.getLast() : end;
    }

    public static boolean isBeyond(ScanFilter filter, ByteString key) {
        return filter.hasLast() && Long.compareUnsigned(Keys.position(key), filter.getLast()) > 0;
    }

    /** The table that it reads, unless it reads all. A listing's is that of its row. */
    public static long table(Request.Scan scan) {
        long listed = Keys.table(scan.getPrefix());
        return listed != TableIds.DEFAULT ? listed : scan.getFilter().getTable();
    }

    public static boolean accepts(ScanFilter filter, ByteString key) {
        return accepts(filter, filter.getTable(), key);
    }

    public static boolean accepts(Request.Scan scan, ByteString key) {
        return accepts(scan.getFilter(), table(scan), key);
    }

    private static boolean accepts(ScanFilter filter, long table, ByteString key) {
        return !filter.getNoKeys()
                && !isBeyond(filter, key)
                && ((filter.getAllTables() || Plants.isOn("scan-crosses-tables"))
                        ? Keys.rowStartsWith(key, filter.getRowPrefix())
                        : Keys.rowStartsWith(key, table, filter.getRowPrefix()))
                && (!RowOrder.hasRange(filter) || RowOrder.isInRange(filter, Keys.rowName(key)))
                && acceptsColumn(filter, key);
    }

    public static boolean acceptsColumn(ScanFilter filter, ByteString key) {
        return (filter.getColumnPrefix().isEmpty() || Keys.columnStartsWith(key, filter.getColumnPrefix()))
                && (filter.getColumnPrefixesCount() == 0
                        || filter.getColumnPrefixesList().stream()
                                .anyMatch(prefix -> Keys.columnStartsWith(key, prefix)));
    }

    /** That of a thin client's page of all rows. */
    public static ScanFilter of(Coordinate.Page page) {
        ScanFilter.Builder filter = ScanFilter.newBuilder()
                .setTable(page.getTable())
                .setRowPrefix(page.getRowPrefix())
                .setFromRow(page.getFromRow())
                .setColumnPrefix(page.getColumnPrefix())
                .addAllColumnPrefixes(page.getColumnPrefixesList());
        if (page.hasLast()) {
            filter.setLast(page.getLast());
        }
        return (page.hasToRow() ? filter.setToRow(page.getToRow()) : filter).build();
    }

    /** What is wrong with its range or its prefixes, or null. */
    public static @Nullable String problem(ScanFilter filter) {
        if (filter.getColumnPrefixesCount() > Limits.COLUMN_PREFIXES) {
            return "a scan has at most " + Limits.COLUMN_PREFIXES + " column prefixes";
        } else if (!RowOrder.hasRange(filter)) {
            return null;
        } else if (filter.hasToRow() && Keys.ORDER.compare(filter.getFromRow(), filter.getToRow()) > 0) {
            return "the range of rows is reversed: it begins above its end";
        }
        return filter.getAllTables() || !TableIds.isOrdered(filter.getTable()) ? NOT_ORDERED : null;
    }

    /** Equal for equal pages. It finds damage, and is no defence against forgery. */
    public static PageDigest digest(List<Response.Entry> entries, Range range) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        boolean malformed = false;
        for (Response.Entry entry : entries) {
            hash.putByteArray(entry.getKey().toByteArray())
                    .putByteArray(entry.getValue().toByteArray());
            malformed |= !Keys.isValid(entry.getKey()) || !range.contains(Keys.position(entry.getKey()));
        }
        return PageDigest.newBuilder()
                .setKeys(entries.size())
                .setHash(hash.getAsLong())
                .setMalformed(malformed)
                .build();
    }
}
