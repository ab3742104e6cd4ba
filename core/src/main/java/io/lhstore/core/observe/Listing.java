package io.lhstore.core.observe;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.Notification;
import io.lhstore.core.bucket.Shelf;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Shelved;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Response;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Answers with a page of the notices that were pending in a snapshot. Each is in the rows, or in memory at some moment
 * while they are read, so it must be {@linkplain #add told} of all that enter the memory until it has answered.
 */
final class Listing {
    private static final int ROWS = 10_000;

    /** So long it reads on while it finds nothing. A busy row may gain more rows in a round trip than one read passes. */
    private static final long SEARCH_MILLIS = 250;

    private final Call call;
    private final Bucket bucket;
    private final Shelf shelf;
    private final Tenure tenure;
    private final BucketBacklog.Builder answer;

    private final long snapshot;
    private final ByteString first;
    private final Set<ByteString> notices = new LinkedHashSet<>();

    /** With an empty shelf, only rows that were deleted after the snapshot can be in it, and an index finds those. */
    private final boolean onlyHistory;

    private long searchesUntil;

    Listing(Call call, Bucket bucket, Tenure tenure, BucketBacklog.Builder answer) {
        this.call = call;
        this.bucket = bucket;
        this.tenure = tenure;
        this.answer = answer;
        shelf = bucket.pending().shelf();

        snapshot = call.request().getTimestamp();
        first = call.request().getKey();
        onlyHistory = shelf.isEmpty();
        searchesUntil = tenure.context().now() + SEARCH_MILLIS;
    }

    void start() {
        bucket.pending().all().forEach(this::add);
        // The caller reads the ledger next, and must find there whatever has left the memory by now.
        tenure.afterWritten(shelf.isInUse() ? () -> read(first) : () -> reply(null));
        tenure.context().rows.writeSoon();
    }

    void add(Notification notification) {
        if (!notification.isPage() && notification.since() < snapshot) {
            notices.add(notification.notice());
        }
    }

    boolean isOver() {
        return call.isAnswered();
    }

    private void read(ByteString from) {
        Rows.Query query = new Rows.Query(
                onlyHistory ? snapshot : 0,
                0,
                onlyHistory ? Long.MAX_VALUE : snapshot,
                from,
                ByteString.EMPTY,
                bucket.range().last(),
                ROWS,
                tenure.context().settings.getInt(Setting.BATCH_BYTES),
                true,
                key -> KeyKind.of(key) == KeyKind.SHELVED);
        tenure.context()
                .rows
                .inBulk(
                        (Rows rows) -> rows.changes(query),
                        tenure.whileLasting(this::found),
                        tenure.whileLasting(hole -> tenure.context().rows.refuse(call, hole)));
    }

    private void found(Rows.Page page) {
        for (RowChange.Version version : page.versions()) {
            Shelved row = Shelved.of(version.key());
            long dropped = row.isHistory() ? 0 : shelf.history().droppedAt(row);
            if (row.since() < snapshot && (dropped == 0 || dropped >= snapshot)) {
                notices.add(row.notice());
                searchesUntil = Long.MIN_VALUE;
            }
        }
        ByteString resume = page.resume();
        if (isOver()) {
            return;
        } else if (snapshot < tenure.context().safePoint()) {
            call.reply(Response.Code.TOO_OLD, "timestamp " + snapshot + " is too old");
        } else if (resume == null) {
            reply(null);
        } else if (tenure.context().now() >= searchesUntil && Keys.ORDER.compare(boundary(resume), first) > 0) {
            reply(boundary(resume));

        } else {
            read(resume);
        }
    }

    /** Between two pages, a notification may leave a row after the boundary and get one before it. */
    private ByteString boundary(ByteString resume) {
        if (KeyKind.of(resume) != KeyKind.SHELVED) {
            return resume;
        }
        Shelved next = Shelved.of(resume);
        return notices.contains(next.notice()) ? resume : next.stem();
    }

    private void reply(@Nullable ByteString resume) {
        for (ByteString notice : notices) {
            // One that is in memory belongs to the page that would have its rows, so that it may move between two
            // pages.
            ByteString stem = Shelved.history(notice, 0, 0).stem();
            if ((Keys.ORDER.compare(stem, first) >= 0 || first.startsWith(stem))
                    && (resume == null || Keys.ORDER.compare(stem, resume) < 0)) {
                answer.addNotices(notice);
            }
        }
        call.reply(Response.newBuilder().setBacklog(resume == null ? answer : answer.setResume(resume)));
    }
}
