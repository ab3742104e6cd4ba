package io.lhstore.protocol.request;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Positions;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.RequestOrBuilder;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.ScanPart;
import org.jspecify.annotations.Nullable;

/** The checks of ordered scans and of counts. Each says what is wrong, or returns null. */
final class ScanChecks {
    private static final String MALFORMED = "the positions or the first key of the scan are malformed";

    /** A count has about one for each loop of the cluster. */
    private static final int MOST_PARTS = 16_384;

    private ScanChecks() {}

    static @Nullable String count(RequestOrBuilder request) {
        Request.Scan scan = request.getScan();
        ScanFilter filter = scan.getFilter();
        boolean isPlain = scan.getPrefix().isEmpty()
                && scan.getEnd().isEmpty()
                && !scan.getBackwards()
                && scan.getReplicaIndex() == 0
                && !filter.getSkipUndecided()
                && !filter.getSkipLost()
                && !filter.getDigest()
                && !filter.getNoKeys()
                && filter.getJob() == 0;
        return isPlain ? Validation.scan(request) : "an ordered scan or a count chooses only by rows and columns";
    }

    static @Nullable String inOrder(RequestOrBuilder request) {
        String problem = count(request);
        ScanFilter filter = request.getScan().getFilter();
        Request.Scan.Ordered ordered = request.getScan().getOrdered();
        if (problem != null) {
            return problem;
        } else if (filter.getAllTables() || !TableIds.isOrdered(filter.getTable())) {
            return ScanFilters.NOT_ORDERED;
        }
        boolean isValid = Positions.areValid(ordered.getRangesList())
                && Positions.decode(ordered.getRangesList()).stream()
                        .anyMatch(range -> range.contains(Keys.position(request.getKey())))
                && ordered.getWidth() > 0
                && ordered.getWidth() <= 1
                && isPlaceIn(filter.getTable(), ordered.getFrom());
        return isValid ? null : MALFORMED;
    }

    /** Its row or its column may be a byte longer than any. */
    private static boolean isPlaceIn(long table, ByteString key) {
        return key.isEmpty()
                || (Keys.table(key) == table
                        && Keys.rowLength(key) >= TableIds.BYTES
                        && Keys.rowLength(key) <= TableIds.BYTES + Limits.ROW_BYTES + 1
                        && key.size() >= Keys.HEADER_BYTES + Keys.rowLength(key)
                        && Keys.hashOfRow(Keys.row(key)) == Keys.hash(key));
    }

    static @Nullable String page(Coordinate.Page page) {
        if (!page.getOrdered() && !page.getCount()) {
            return null;
        } else if (page.hasRow() || page.hasSince()) {
            return "an order or a count is for a scan";
        } else if (page.getOrdered() && !TableIds.isOrdered(page.getTable())) {
            return ScanFilters.NOT_ORDERED;
        }
        boolean isValid = (!page.hasLast() || Long.compareUnsigned(page.getFirst(), page.getLast()) <= 0)
                && (!page.getOrdered() || isPlaceIn(page.getTable(), page.getResume()))
                && page.getRestCount() <= MOST_PARTS
                && page.getRestList().stream().allMatch(part -> isPart(page, part));
        return isValid ? null : MALFORMED;
    }

    private static boolean isPart(Coordinate.Page page, ScanPart part) {
        return Positions.areValid(part.getRangesList())
                && (page.getOrdered() || part.getFrom().size() >= Keys.POSITION_BYTES);
    }
}
