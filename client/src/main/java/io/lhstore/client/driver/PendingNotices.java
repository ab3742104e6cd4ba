package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Entry;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.BucketBacklog;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The notices of a snapshot, bucket by bucket: first the pages that it lists, and then those of its ledger. */
final class PendingNotices extends BoundedSplits<ByteString> {
    private final Driver driver;
    private final BlockingTransaction snapshot;
    private final long last;
    private Iterator<ByteString> notices = Collections.emptyIterator();
    private Iterator<Entry> ledger = Collections.emptyIterator();

    /** Those of the last page, which the next one or the ledger may have too. */
    private Set<ByteString> listed = Set.of();

    private long bucketStart;
    private ByteString from;
    private boolean lastBucket;

    PendingNotices(Driver driver, BlockingTransaction snapshot, Range range) {
        super(NONNULL, ByteString::size);
        this.driver = driver;
        this.snapshot = snapshot;
        bucketStart = range.first();
        from = Keys.startOf(bucketStart);
        last = range.last();
    }

    @Override
    public boolean tryAdvance(Consumer<? super ByteString> action) {
        while (!notices.hasNext()) {
            if (ledger.hasNext()) {
                notices = unlisted(Backlogs.noticesIn(ledger.next().value()));
            } else if (lastBucket) {
                return false;
            } else {
                nextPage();
            }
        }
        action.accept(notices.next());
        return true;
    }

    private void nextPage() {
        long timestamp = snapshot.timestamp();
        BucketBacklog page = driver.awaitInTime(engine -> Backlogs.page(engine, from, timestamp));
        notices = unlisted(page.getNoticesList());
        listed = new HashSet<>(page.getNoticesList());
        from = page.getResume();
        if (from.isEmpty()) {
            ledger = snapshot.list(Notices.ledger(bucketStart)).iterator();
            lastBucket = Long.compareUnsigned(page.getLastPosition(), last) >= 0;
            bucketStart = page.getLastPosition() + 1;
            from = Keys.startOf(bucketStart);
        }
    }

    private Iterator<ByteString> unlisted(List<ByteString> found) {
        Set<ByteString> known = listed;
        return found.stream().filter(notice -> !known.contains(notice)).iterator();
    }
}
