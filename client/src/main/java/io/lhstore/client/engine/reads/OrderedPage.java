package io.lhstore.client.engine.reads;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Positions;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanPart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One page of an ordered table. It asks the leaders of all positions, and merges their answers up to the first place at
 * which one of them ends. So the next page needs nothing but a key. It runs on the engine's thread.
 */
public final class OrderedPage {
    /** Of all nodes together. Nobody knows a value's size beforehand, so what comes beyond twice this is let go. */
    private static final int BYTES = 2 << 20;

    private final ScanParts.Sender sender;
    private final Request.Scan scan;
    private final List<Response.Entry> entries = new ArrayList<>();

    /** The page has every key below this, or all if it is empty. */
    private ByteString end = ByteString.EMPTY;

    private long bytes;

    private OrderedPage(ScanParts.Sender sender, Request.Scan scan) {
        this.sender = sender;
        this.scan = scan;
    }

    /**
     * Gives an answer with {@code entries} and {@code resume}.
     *
     * @param scan with the most entries as its limit
     * @param from the lowest key, or empty
     * @param isFirst so that it is short, and waits for no other scan
     */
    public static CompletableFuture<Response> fetch(
            ScanParts.Sender sender, Layout table, Request.Scan scan, Range within, ByteString from, boolean isFirst) {
        Request.Scan.Builder asked = scan.toBuilder().setBytes(BYTES);
        Range wanted = within;
        ByteString next = ByteString.EMPTY;
        // Other nodes would give the same rows again for each page of a long one.
        if (isInsideRow(from, scan) && within.contains(Keys.position(from))) {
            wanted = new Range(Keys.position(from), Keys.position(from));
            ByteString nextRow = RowSpan.after(Keys.rowName(from));
            ByteString last = RowOrder.end(scan.getFilter());
            if (last == null || Keys.ORDER.compare(nextRow, last) < 0) {
                asked.getFilterBuilder()
                        .setRowPrefix(RowOrder.sharedPrefix(scan.getFilter()))
                        .setToRow(nextRow);
                next = RowOrder.startOf(scan.getFilter().getTable(), nextRow);
            }
        }
        asked.getOrderedBuilder().setWidth(Positions.width(List.of(wanted))).setBrief(isFirst);
        OrderedPage page = new OrderedPage(sender, asked.build());
        page.end = next;
        return page.ask(ScanParts.byLeader(table, wanted, from)).thenApply(done -> page.merged());
    }

    private static boolean isInsideRow(ByteString key, Request.Scan scan) {
        return !key.isEmpty()
                && key.size() > RowSpan.rowOf(key).size()
                && Keys.ORDER.compare(Keys.rowName(key), RowOrder.lowest(scan.getFilter())) >= 0;
    }

    private CompletableFuture<Void> ask(List<ScanPart> parts) {
        return ScanParts.all(parts.stream()
                .map(part -> ScanParts.askInOrder(sender, scan, part).thenCompose(answer -> {
                    add(answer);
                    return ask(Plants.isOn("ordered-trusts-table") ? List.of() : ScanParts.others(part, answer));
                }))
                .toList());
    }

    private void add(Response answer) {
        ByteString resume = answer.getResume();
        if (!resume.isEmpty() && (isBelowEnd(resume) || Plants.isOn("ordered-ends-with-last-answer"))) {
            end = resume;
        }
        for (Response.Entry entry : answer.getEntriesList()) {
            entries.add(entry);
            bytes += entry.getSerializedSize();
        }
        if (bytes > 4L * BYTES) {
            cut();
        }
    }

    private boolean isBelowEnd(ByteString key) {
        return end.isEmpty() || RowOrder.KEYS.compare(key, end) < 0;
    }

    private void cut() {
        entries.sort(Comparator.comparing(Response.Entry::getKey, RowOrder.KEYS));
        bytes = 0;
        int kept = 0;
        for (; kept < entries.size() && isBelowEnd(entries.get(kept).getKey()); kept++) {
            if (bytes >= 2L * BYTES || (kept == scan.getLimit() && kept > 0)) {
                end = entries.get(kept).getKey();
                // A page that begins inside a row has only that row.
                if (!end.startsWith(RowSpan.rowOf(entries.get(kept - 1).getKey()))) {
                    end = RowSpan.rowOf(end);
                }
                break;
            }
            bytes += entries.get(kept).getSerializedSize();
        }
        entries.subList(kept, entries.size()).clear();
    }

    private Response merged() {
        cut();
        return Response.newBuilder().addAllEntries(entries).setResume(end).build();
    }
}
