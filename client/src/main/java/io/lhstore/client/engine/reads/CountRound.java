package io.lhstore.client.engine.reads;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Counted;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.ScanPart;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One round of a count: a page of each of its parts, side by side. The nodes send only numbers. The result has the sums,
 * and the parts for the next round, so nothing else is kept between two.
 */
public final class CountRound {
    /** A count in hash order has 2 to the power of this many parts. */
    private static final int LEVEL = 4;

    private final ScanParts.Sender sender;
    private final Request.Scan scan;
    private final Counted.Builder sum = Counted.newBuilder();

    private CountRound(ScanParts.Sender sender, Request.Scan scan) {
        this.sender = sender;
        this.scan = scan;
    }

    /**
     * The parts of the first round, for an ordered table. The key may be empty. None begins outside the filter's rows, since
     * a part may go back to a client that is shown no other keys.
     */
    public static List<ScanPart> inOrder(Layout table, ScanFilter filter, Range within, ByteString from) {
        ByteString end = RowOrder.end(filter);
        if (from.isEmpty() || Keys.ORDER.compare(Keys.rowName(from), RowOrder.lowest(filter)) < 0) {
            return ScanParts.byLeader(table, within, ByteString.EMPTY);
        }
        return end != null && Keys.ORDER.compare(Keys.rowName(from), end) >= 0
                ? List.of()
                : ScanParts.byLeader(table, within, from);
    }

    /** The same in hash order, from a key or a position on. */
    public static List<ScanPart> byHash(ByteString from, long last) {
        List<ScanPart> parts = new ArrayList<>();
        long step = (last - Keys.position(from)) >>> LEVEL;
        for (ByteString first = from; Long.compareUnsigned(Keys.position(first), last) <= 0; ) {
            long position = Keys.position(first);
            long end = Long.compareUnsigned(last - position, step) <= 0 ? last : position + step;
            parts.add(ScanPart.newBuilder()
                    .addRanges(position)
                    .addRanges(end)
                    .setFrom(first)
                    .build());
            if (end == last) {
                break;
            }
            first = Keys.startOf(end + 1);
        }
        return parts;
    }

    public static CompletableFuture<Counted> take(
            ScanParts.Sender sender, Request.Scan scan, boolean inOrder, List<ScanPart> parts) {
        CountRound round = new CountRound(sender, scan);
        return ScanParts.all(parts.stream()
                        .map(inOrder ? round::countInOrder : round::countByHash)
                        .toList())
                .thenApply(done -> round.sum.build());
    }

    private Request.Scan.Builder counting(ScanPart part) {
        return scan.toBuilder().setCount(Request.Scan.Count.newBuilder().setRowCounted(part.getRowCounted()));
    }

    private CompletableFuture<Void> countByHash(ScanPart part) {
        Request.Scan.Builder asked = counting(part);
        ScanFilter filter = asked.getFilterBuilder().setLast(part.getRanges(1)).build();
        return sender.send(part.getFrom(), asked).thenAccept(answer -> {
            ByteString resume = answer.getResume();
            add(answer, part.getRangesList(), resume.isEmpty() || ScanFilters.isBeyond(filter, resume));
        });
    }

    private CompletableFuture<Void> countInOrder(ScanPart part) {
        Request.Scan.Builder asked = counting(part);
        // No answer has to keep step with another, so each may be a whole page. The first of a part waits for no scan.
        asked.getOrderedBuilder()
                .setWidth(Double.MIN_NORMAL)
                .setBrief(part.getFrom().isEmpty());
        return ScanParts.askInOrder(sender, asked.build(), part).thenAccept(answer -> {
            sum.addAllRest(ScanParts.others(part, answer));
            add(answer, answer.getCoverage().getRangesList(), answer.getResume().isEmpty());
        });
    }

    private void add(Response answer, List<Long> ranges, boolean isLast) {
        Counted counted = answer.getCounted();
        sum.setKeys(sum.getKeys() + counted.getKeys()).setRows(sum.getRows() + counted.getRows());
        if (!isLast) {
            sum.addRestBuilder()
                    .addAllRanges(ranges)
                    .setFrom(answer.getResume())
                    .setRowCounted(counted.getRowCounted());
        }
    }
}
