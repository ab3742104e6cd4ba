package io.lhstore.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.PageDigest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.RequestOrBuilder;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import java.util.List;

/** What a scan's filter means, on a node and in a client. */
public final class ScanFilters {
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
                && (filter.getColumnPrefix().isEmpty() || Keys.columnStartsWith(key, filter.getColumnPrefix()));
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
