package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Count;
import io.lhstore.client.Entry;
import io.lhstore.client.Scan;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.reads.CountRound;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.wire.Counted;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.ScanPart;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Counts the keys and rows of a {@link Scan}. */
final class Counts {
    private Counts() {}

    static Count onNodes(Session session, Txn txn, Scan scan, Runnable checkOpen) {
        Request.Scan asked = Request.Scan.newBuilder().setFilter(scan.filter()).build();
        long keys = 0;
        long rows = 0;
        for (List<ScanPart> rest = firstParts(session, scan); !rest.isEmpty(); ) {
            checkOpen.run();
            List<ScanPart> parts = rest;
            Counted round = Driver.join(session.submit(engine -> txn.count(asked, scan.isInOrder(), parts)));
            keys += round.getKeys();
            rows += round.getRows();
            rest = round.getRestList();
        }
        return new Count(keys, rows);
    }

    private static List<ScanPart> firstParts(Session session, Scan scan) {
        Range positions = scan.positions().orElse(null);
        if (positions == null) {
            return List.of();
        }
        return scan.isInOrder()
                ? session.awaitInTime(engine -> CompletableFuture.completedFuture(
                        CountRound.inOrder(engine.layout(), scan.filter(), positions, scan.fromInOrder())))
                : CountRound.byHash(scan.from(), positions.last());
    }

    /** A row's keys come together. */
    static Count of(Stream<Entry> entries) {
        long keys = 0;
        long rows = 0;
        ByteString row = ByteString.EMPTY;
        for (Iterator<Entry> each = entries.iterator(); each.hasNext(); keys++) {
            ByteString next = RowSpan.rowOf(each.next().key().encoded());
            rows += next.equals(row) ? 0 : 1;
            row = next;
        }
        return new Count(keys, rows);
    }
}
