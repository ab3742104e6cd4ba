package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Scan;
import io.lhstore.client.engine.Page;
import io.lhstore.client.engine.Txn;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The pages of a {@link Scan} of an ordered table. Each needs the end of the one before, so they are one stretch. */
final class OrderedPages implements Pager.Pages {
    /** A scan that goes on after a key spends its first on the rest of that row. */
    private static final int BRIEF_PAGES = 2;

    private static final int BRIEF_KEYS = 1024;
    private static final int PAGE_KEYS = 4 * Pager.PAGE_KEYS;

    private final Session session;
    private final Txn txn;
    private final Scan scan;
    private final Range positions;
    private final AtomicInteger pages = new AtomicInteger();

    private OrderedPages(Session session, Txn txn, Scan scan, Range positions) {
        this.session = session;
        this.txn = txn;
        this.scan = scan;
        this.positions = positions;
    }

    static Stream<Pager.Stretch> of(Session session, Txn txn, Scan scan) {
        return scan.positions().stream()
                .map(positions ->
                        new Pager.Stretch(scan.fromInOrder(), new OrderedPages(session, txn, scan, positions)));
    }

    @Override
    public CompletableFuture<Page> fetch(ByteString from, int limit) {
        boolean isBrief = pages.getAndIncrement() < BRIEF_PAGES;
        Request.Scan asked = Request.Scan.newBuilder()
                .setFilter(scan.filter())
                .setKeysOnly(scan.isKeysOnly())
                .setLimit(isBrief ? BRIEF_KEYS : PAGE_KEYS)
                .build();
        return session.submit(engine -> txn.scanInOrder(asked, positions, from, isBrief));
    }
}
