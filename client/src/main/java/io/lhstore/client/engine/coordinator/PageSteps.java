package io.lhstore.client.engine.coordinator;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.reads.CountRound;
import io.lhstore.client.engine.reads.OrderedPage;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Coordinated;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanPart;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes a thin client's request for a page of a listing, a scan, its changes or a count. */
record PageSteps(Engine engine, Coordinate.Page page, ByteString client, long timestamp, long deadline) {
    private static final int ORDERED_KEYS = 4096;

    CompletableFuture<Response.Builder> take() {
        Request.Scan.Builder scan = Request.Scan.newBuilder()
                .setLimit(page.getLimit())
                .setBytes(page.getBytes())
                .setKeysOnly(page.getKeysOnly())
                .setDated(page.getDated());
        if (page.hasRow()) {
            return list(scan).thenApply(this::named);
        }
        scan.setFilter(ScanFilters.of(page));
        if (page.getCount()) {
            return count(scan.build());
        } else if (!page.getOrdered()) {
            return send(start(), scan).thenApply(this::named);
        }
        scan.setLimit(page.getLimit() > 0 ? page.getLimit() : ORDERED_KEYS);
        return OrderedPage.fetch(this::send, engine.layout(), scan.build(), within(), page.getResume(), page.getBrief())
                .thenApply(this::named);
    }

    private ByteString start() {
        return RowOrder.higher(page.getResume(), Keys.startOf(0));
    }

    private Range within() {
        return new Range(page.getFirst(), page.hasLast() ? page.getLast() : Range.ALL.last());
    }

    private CompletableFuture<Response> list(Request.Scan.Builder scan) {
        ByteString prefix = Keys.encode(
                page.getTable(),
                page.getRow().toByteArray(),
                page.getColumnPrefix().toByteArray());
        scan.setPrefix(prefix).setEnd(RowSpan.endAt(prefix, page.getToColumn())).setBackwards(page.getBackwards());
        ByteString first = RowOrder.higher(prefix, RowSpan.rowOf(prefix).concat(page.getFromColumn()));
        if (page.getBackwards() && !page.getResume().isEmpty()) {
            scan.setEnd(page.getResume());
        }
        return send(page.getBackwards() ? first : RowOrder.higher(page.getResume(), first), scan);
    }

    private CompletableFuture<Response.Builder> count(Request.Scan scan) {
        List<ScanPart> parts = page.getRestList();
        if (parts.isEmpty()) {
            parts = page.getOrdered()
                    ? CountRound.inOrder(engine.layout(), scan.getFilter(), within(), page.getResume())
                    : CountRound.byHash(start(), within().last());
        }
        return CountRound.take(this::send, scan, page.getOrdered(), parts)
                .thenApply(
                        counted -> Response.newBuilder().setTimestamp(timestamp).setCounted(counted));
    }

    private CompletableFuture<Response> send(ByteString from, Request.Scan.Builder scan) {
        Request.Builder request = Calls.request(from, timestamp).setClient(client);
        return engine.call(
                        page.hasSince() ? request.setChanges(scan.setSince(page.getSince())) : request.setScan(scan),
                        deadline)
                .thenApply(response -> {
                    if (response.getCode() != Response.Code.OK) {
                        throw Engine.failure(response);
                    }
                    return response;
                });
    }

    private Response.Builder named(Response response) {
        Coordinated.Builder items = Coordinated.newBuilder();
        for (Response.Entry entry : response.getEntriesList()) {
            items.addItems(Coordinated.Item.newBuilder()
                    .setTable(Keys.table(entry.getKey()))
                    .setRow(ByteString.copyFrom(Keys.row(entry.getKey())))
                    .setColumn(ByteString.copyFrom(Keys.column(entry.getKey())))
                    .setValue(entry.getValue())
                    .setDeleted(entry.getDeleted())
                    .setCommit(page.getDated() ? entry.getCommit() : 0)
                    .build());
        }
        return Response.newBuilder()
                .setTimestamp(timestamp)
                .setResume(response.getResume())
                .setCoordinated(items);
    }
}
