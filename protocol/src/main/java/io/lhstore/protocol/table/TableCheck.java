package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.ScanFilter;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The one judge of whether a table may be used at a timestamp. Clients only turn a name into the id that it has now. So
 * reads and locks are kept out of tables that don't exist, and out of the time at which a table's name meant another. What
 * ends a transaction always passes, and so do sweeps, which delete the keys of dropped tables.
 */
public final class TableCheck {
    private final Layout layout;
    private final LongPredicate isForeign;

    /** @param isForeign whether the control group does not know an id either, of which this node has not heard */
    public TableCheck(Layout layout, LongPredicate isForeign) {
        this.layout = layout;
        this.isForeign = isForeign;
    }

    /** Null if the request may go on. */
    public Response.@Nullable Builder refusal(Request request) {
        return switch (request.getOperationCase()) {
            case GET -> refusal(request.getKey(), request.getTimestamp());
            case RECHECK -> refusal(request.getKey(), request.getRecheck().getStart());
            case PREWRITE -> {
                Response.Builder refusal = refusal(request.getKey(), request.getTimestamp());
                yield refusal == null || isSweeps(request.getPrewrite().getPrimary()) ? null : refusal;
            }
            case SCAN, CHANGES ->
                takesOneTableForAll(request, layout.catalog())
                        ? answer(
                                Code.INVALID,
                                "the cluster has tables, which a command of an earlier release would leave out: upgrade it")
                        : refusal(ScanFilters.scanOf(request), request.getTimestamp());
            default -> null;
        };
    }

    private static boolean isSweeps(ByteString primary) {
        return KeyKind.of(primary) == KeyKind.TALLY;
    }

    /** Only a backup, even an incremental one, asks for dates, and only `verify` for digests. Both must see every key. */
    private static boolean takesOneTableForAll(Request request, Catalog catalog) {
        ScanFilter filter = request.getScan().getFilter();
        return (filter.getDated() || filter.getDigest())
                && !filter.getAllTables()
                && catalog.hasAnyAt(request.getTimestamp());
    }

    /** The same for a read or a lock of one key. For most it looks at one byte, and it allocates only a refusal. */
    public Response.@Nullable Builder refusal(ByteString key, long timestamp) {
        return refusal(Keys.table(key), timestamp);
    }

    /**
     * The same for the tables that a lock would add to, if its key is a record in a combiner's queue. A parked record is
     * judged when its import ends.
     */
    public Response.@Nullable Builder refusalOfAdditions(
            ByteString key, @Nullable ByteString value, ByteString primary) {
        if (value == null
                || !CombinerQueues.isRecord(key)
                || isSweeps(primary)
                || Plants.isOn("additions-to-dropped-table-commit")) {
            return null;
        }
        long missing =
                CombinerQueues.firstTable(value, table -> !layout.catalog().exists(table));
        return missing == TableIds.DEFAULT ? null : absence(missing);
    }

    private Response.@Nullable Builder refusal(Request.Scan scan, long timestamp) {
        long table = ScanFilters.table(scan);
        String replaced = replaced(table, scan.getSince(), layout.catalog());
        if (replaced != null) {
            return answer(Code.TOO_OLD, replaced + ". Start again from 0");
        }
        return scan.getFilter().getJob() != 0 ? null : refusal(table, timestamp);
    }

    private Response.@Nullable Builder refusal(long table, long timestamp) {
        if (!layout.catalog().exists(table)) {
            return Plants.isOn("dropped-table-serves") ? null : absence(table);
        }
        String replaced = replaced(table, timestamp, layout.catalog());
        return replaced == null || Plants.isOn("new-table-serves-old-snapshot") ? null : answer(Code.TOO_OLD, replaced);
    }

    private Response.Builder absence(long table) {
        if (!layout.catalog().isTooOldFor(table)) {
            return answer(Code.INVALID, gone(table, layout.catalog()));
        }
        return isForeign.test(table)
                ? answer(
                        Code.INVALID,
                        "this cluster has no table with the id " + TableIds.text(table)
                                + ": open the table again by its name")
                : answer(Code.RETRY, "the node has not heard of the table " + TableIds.text(table));
    }

    /** Why the table can't stand for its name at that timestamp, or null. 0 is the empty store, which suits every table. */
    public static @Nullable String replaced(long table, long timestamp, Catalog catalog) {
        long until = catalog.namesakeUntil(table);
        if (timestamp <= 0 || timestamp > until) {
            return null;
        }
        boolean isSure = catalog.withId(table).orElseThrow().getCreated() == until;
        return "timestamp " + timestamp + " is too old: the table " + catalog.nameOf(table)
                + (isSure
                        ? " has been dropped and created again since"
                        : " has been created since, perhaps in place of one that was dropped");
    }

    public static String gone(long table, Catalog catalog) {
        return "the table " + catalog.nameOf(table) + " has been dropped. A new one of its name must be opened again";
    }

    private static Response.Builder answer(Code code, String detail) {
        return Response.newBuilder().setCode(code).setDetail(detail);
    }
}
