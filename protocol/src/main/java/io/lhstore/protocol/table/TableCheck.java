package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.ScanFilter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps reads and locks out of tables that don't exist. What ends a transaction always passes, and so do sweeps, which
 * delete the keys of dropped tables.
 */
public final class TableCheck {
    private TableCheck() {}

    /** Null if the request may go on. */
    public static Response.@Nullable Builder refusal(Request request, Layout layout) {
        return switch (request.getOperationCase()) {
            case GET, RECHECK -> refusal(request.getKey(), layout);
            case PREWRITE -> {
                Response.Builder refusal = refusal(request.getKey(), layout);
                yield refusal == null || KeyKind.of(request.getPrewrite().getPrimary()) == KeyKind.TALLY
                        ? null
                        : refusal;
            }
            case SCAN, CHANGES ->
                takesOneTableForAll(request, layout.catalog())
                        ? Response.newBuilder()
                                .setCode(Code.INVALID)
                                .setDetail(
                                        "the cluster has tables, which a command of an earlier release would leave out: upgrade it")
                        : refusal(ScanFilters.scanOf(request), layout.catalog());
            default -> null;
        };
    }

    /** Only a backup, even an incremental one, asks for dates, and only `verify` for digests. Both must see every key. */
    private static boolean takesOneTableForAll(Request request, Catalog catalog) {
        ScanFilter filter = request.getScan().getFilter();
        return (filter.getDated() || filter.getDigest())
                && !filter.getAllTables()
                && catalog.hasAnyAt(request.getTimestamp());
    }

    /** The same for a read or a lock of one key. For most it looks at one byte, and it allocates only a refusal. */
    public static Response.@Nullable Builder refusal(ByteString key, Layout layout) {
        return refusal(Keys.table(key), layout.catalog());
    }

    private static Response.@Nullable Builder refusal(Request.Scan scan, Catalog catalog) {
        long table = ScanFilters.table(scan);
        String replaced = replaced(table, scan.getSince(), catalog);
        if (replaced != null) {
            return Response.newBuilder().setCode(Code.TOO_OLD).setDetail(replaced + ". Start again from 0");
        }
        return scan.getFilter().getJob() != 0 ? null : refusal(table, catalog);
    }

    private static Response.@Nullable Builder refusal(long table, Catalog catalog) {
        if (catalog.exists(table) || Plants.isOn("dropped-table-serves")) {
            return null;
        } else if (catalog.isTooOldFor(table)) {
            return Response.newBuilder()
                    .setCode(Code.RETRY)
                    .setDetail("the node has not heard of the table " + TableIds.text(table));
        }
        return Response.newBuilder().setCode(Code.INVALID).setDetail(gone(table, catalog));
    }

    /** Why that table has no changes since then, or null. */
    public static @Nullable String replaced(long table, long since, Catalog catalog) {
        return table != TableIds.DEFAULT && since != 0 && catalog.hasReplacedOneSince(table, since)
                ? "timestamp " + since + " is too old: the table " + catalog.nameOf(table)
                        + " has been dropped and created again since"
                : null;
    }

    public static String gone(long table, Catalog catalog) {
        return "the table " + catalog.nameOf(table) + " has been dropped. A new one of its name must be opened again";
    }
}
