package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Reads one page of a listing or a scan. It waits until the rows alone show the snapshot, and so merges nothing. */
public final class Scans {
    private static final int DEFAULT_LIMIT = 10_000;

    private final Tenure tenure;
    private final Context context;
    private final Cells cells;
    private final Lease lease;
    private final ReadMarks marks;
    private final Range range;

    Scans(Tenure tenure, Cells cells, Lease lease, ReadMarks marks, Range range) {
        this.tenure = tenure;
        this.cells = cells;
        this.lease = lease;
        this.marks = marks;
        this.range = range;
        context = tenure.context();
    }

    /** Answers from the rows as they are. {@code guard} drops the result if the replica has changed meanwhile. */
    public static void readPage(
            Call call, Range range, long applied, Context context, UnaryOperator<Consumer<Rows.Page>> guard) {
        Request request = call.request();
        ByteString prefix = request.getScan().getPrefix();
        int limit = request.getScan().getLimit() > 0 ? request.getScan().getLimit() : DEFAULT_LIMIT;
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        Function<Rows, Rows.Page> scan =
                rows -> rows.scan(request.getKey(), prefix, range.last(), request.getTimestamp(), limit, bytes);
        Consumer<Rows.Page> done = guard.apply(page -> {
            if (!SafePoint.refuses(call, context.safePoint(), context)) {
                call.reply(response(page, range, prefix).setAppliedIndex(applied));
            }
        });
        if (prefix.size() > Keys.POSITION_BYTES) {
            context.rows.read(scan, Rows.Page::bytes, done);
        } else {
            context.rows.inBulk(scan, done);
        }
    }

    void serve(Call call) {
        context.count(Counter.SCANS);
        context.hotRows.reads().count(call.request().getKey());
        long snapshot = call.request().getTimestamp();
        marks.scan(call.request().getScan().getPrefix(), snapshot);
        long lastLock = cells.lastLockNumber();
        if (lease.covers(snapshot)) {
            awaitLocks(call, lastLock);
        } else {
            lease.confirm(() -> awaitLocks(call, lastLock));
        }
    }

    /**
     * Waits for one lock at a time, so that a call holds one place however many are in its way. It picks the newest,
     * which tends to go last. A lock numbered above {@code lastLock} will commit above the snapshot.
     */
    private void awaitLocks(Call call, long lastLock) {
        Request request = call.request();
        Cell locked = null;
        Batch newest = Batch.PAST;
        for (Cell cell : cells.all()) {
            boolean blocks = cell.blocks(request.getTimestamp()) && cell.lockNumber() <= lastLock;
            if ((blocks || cell.outcomes != null) && isWithin(request, cell.key)) {
                if (blocks && (locked == null || cell.lockNumber() > locked.lockNumber())) {
                    locked = cell;
                }
                if (cell.outcomes != null && cell.outcomes.batch.number > newest.number) {
                    newest = cell.outcomes.batch;
                }
            }
        }
        if (locked == null) {
            cells.proposals.afterWritten(newest, call, () -> read(call));
            return;
        }
        context.count(Counter.LOCK_WAITS);
        Cell awaited = locked;
        cells.afterUnlock(
                awaited,
                call,
                () -> cells.proposals.afterApplied(awaited.lastBatch, call, () -> awaitLocks(call, lastLock)));
    }

    private static boolean isWithin(Request scan, ByteString key) {
        return key.startsWith(scan.getScan().getPrefix()) && Keys.ORDER.compare(key, scan.getKey()) >= 0;
    }

    private void read(Call call) {
        readPage(call, range, tenure.applied(), context, tenure::whileLasting);
    }

    private static Response.Builder response(Rows.Page page, Range range, ByteString prefix) {
        Response.Builder response = Response.newBuilder();
        for (Version version : page.versions()) {
            response.addEntries(Response.Entry.newBuilder()
                    .setKey(version.key())
                    .setValue(Objects.requireNonNull(version.value())));
        }
        if (page.resume() != null) {
            return response.setResume(page.resume());
        }
        ByteString nextBucket = Keys.startOf(range.last() + 1);
        return range.last() != Range.ALL.last() && nextBucket.startsWith(prefix)
                ? response.setResume(nextBucket)
                : response;
    }
}
