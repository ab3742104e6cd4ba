package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.wire.Counted;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/** Puts the number of a page's keys and rows in place of its entries. A row may span pages, and counts in the first. */
final class PageCounts {
    private PageCounts() {}

    /** @param from the key that the page began at */
    static Response.Builder ifAsked(Request.Scan scan, ByteString from, Response.Builder page) {
        if (!scan.hasCount()) {
            return page;
        }
        ByteString row = scan.getCount().getRowCounted() && RowSpan.isBound(from) ? RowSpan.rowOf(from) : null;
        long rows = 0;
        for (Response.Entry entry : page.getEntriesList()) {
            if (!isIn(row, entry.getKey())) {
                row = RowSpan.rowOf(entry.getKey());
                rows++;
            }
        }
        return page.setCounted(Counted.newBuilder()
                        .setKeys(page.getEntriesCount())
                        .setRows(rows)
                        .setRowCounted(isIn(row, page.getResume())))
                .clearEntries();
    }

    private static boolean isIn(@Nullable ByteString row, ByteString key) {
        return row != null && key.startsWith(row);
    }
}
