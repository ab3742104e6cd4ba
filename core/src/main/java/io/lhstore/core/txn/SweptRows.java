package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.ScanFilter;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The positions of the rows that one sweep of an ordered table can find in one bucket, so that it passes no others. A
 * sweep goes by positions, and the index by names, so they are gathered once for all its pages. It takes only keys that
 * were written before it began, and the first page has waited for those. Any worker may use it.
 */
final class SweptRows {
    // In names, each of which takes about as long as a key that is passed.
    private static final int WORK_PER_ROW = 50;
    private static final int LEAST_WORK = 32_768;
    private static final int BUCKET_BYTES_PER_WORK = 256;
    private static final int WORK_PER_PAGE = 16_384;

    private static final int NAMES_AT_ONCE = 256;

    private final ScanFilter filter;
    private final ByteString firstKey;
    private final Range range;
    private final LongSortedSet positions = new LongAVLTreeSet(Long::compareUnsigned);

    /** Once this is used up, to pass all the bucket's keys costs no more. */
    private long workLeft;

    /** Null once all are gathered. */
    private @Nullable ByteString nextName;

    /** The request's wait for locks is over. */
    SweptRows(Request first, Range bucket, long bucketBytes) {
        filter = first.getChanges().getFilter();
        firstKey = first.getKey();
        range = new Range(Keys.position(firstKey), bucket.last());
        workLeft = Math.max(LEAST_WORK, bucketBytes / BUCKET_BYTES_PER_WORK);
        nextName = RowOrder.lowest(filter);
    }

    static boolean helps(Request request) {
        ScanFilter filter = request.getChanges().getFilter();
        return TableIds.isOrdered(filter.getTable())
                && !filter.getAllTables()
                && !request.getChanges().getDoubts()
                && request.getChanges().getPrefix().isEmpty()
                && request.getChanges().getSince() == 0
                && filter.getStoredSince() == 0
                && filter.getWrittenBefore() > 0
                && filter.getWrittenBefore() <= request.getTimestamp();
    }

    /** Whether it has all that a later page needs. */
    boolean reaches(Request request) {
        return Keys.ORDER.compare(request.getKey(), firstKey) >= 0;
    }

    /** As {@link Rows#changes}, or null if it can't help. While it gathers, the pages are empty and lead to themselves. */
    synchronized Rows.@Nullable Page changes(Rows rows, Rows.Query query) {
        // A key in a hole may have no name.
        if (!query.end().isEmpty()
                || query.since() != 0
                || !rows.holes().within(Span.of(range)).isEmpty()) {
            workLeft = -1;
        }
        gather(rows);
        if (workLeft < 0) {
            positions.clear();
            return null;
        }
        return nextName == null ? read(rows, query) : new Rows.Page(List.of(), query.from());
    }

    private void gather(Rows rows) {
        for (int passed = 0; nextName != null && workLeft >= 0 && passed < WORK_PER_PAGE; passed += NAMES_AT_ONCE) {
            List<ByteString> names = rows.names(filter.getTable(), nextName, RowOrder.end(filter), NAMES_AT_ONCE);
            if (names == null) {
                workLeft = -1;
                return;
            }
            for (ByteString name : names) {
                long position = Long.reverse(Keys.hashOfRow(name.toByteArray()));
                workLeft -= range.contains(position) && positions.add(position) ? WORK_PER_ROW : 1;
            }
            nextName = names.size() < NAMES_AT_ONCE ? null : RowSpan.after(names.getLast());
        }
    }

    private Rows.Page read(Rows rows, Rows.Query query) {
        List<Version> found = new ArrayList<>();
        long bytes = 0;
        int[] work = {0};
        for (LongIterator rest = positions.tailSet(Keys.position(query.from())).iterator(); rest.hasNext(); ) {
            long position = rest.nextLong();
            ByteString start = Keys.startOf(position);
            if (Long.compareUnsigned(position, query.lastPosition()) > 0) {
                break;
            } else if (found.size() >= query.limit() || bytes >= query.bytes() || work[0] >= WORK_PER_PAGE) {
                return new Rows.Page(found, start);
            }
            work[0] += WORK_PER_ROW;
            Rows.Page row = rows.changes(new Rows.Query(
                    0,
                    query.until(),
                    query.before(),
                    RowOrder.higher(start, query.from()),
                    start,
                    position,
                    query.limit() - found.size(),
                    query.bytes(),
                    query.keysOnly(),
                    key -> ++work[0] > 0 && query.wanted().test(key)));
            found.addAll(row.versions());
            bytes += row.bytes();
            if (row.resume() != null) {
                return new Rows.Page(found, row.resume());
            }
        }
        return new Rows.Page(found, null);
    }
}
