package io.lhstore.core.txn;

import static io.lhstore.protocol.ScanFilters.scanOf;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Span;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.view.Batch;
import io.lhstore.core.txn.view.Cell;
import io.lhstore.core.txn.view.Cells;
import io.lhstore.core.txn.view.Sweeping;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Waits until no lock is in one page's way, and the rows show the page's snapshot. A listing's page ends with the first
 * slice of the leader's memory for which it waits, or else after a few, so it costs little however many locks its row has.
 */
@NullMarked
final class PageLocks {
    /** A lock that has lasted this long has its primary in a bucket without a quorum, or a very slow owner. */
    private static final int UNDECIDED_MILLIS = 10_000;

    /** With fewer, a listing could pass new keys more slowly than they are appended, and never end. */
    private static final int SLICES_PER_LISTING = 16;

    /**
     * What may be read.
     *
     * @param request the call's, or that for the first part of its listing
     * @param rest where the listing goes on after that part, or null if this is all of it
     * @param undecided the locked keys that the page leaves out
     */
    record Cleared(Request request, @Nullable ByteString rest, Set<ByteString> undecided) {}

    private final Context context;
    private final Cells cells;
    private final Call call;
    private final Request request;
    private final Consumer<Cleared> then;

    /** A lock with a higher number will commit above the snapshot. */
    private final long lastLock;

    private final Set<ByteString> undecided = new TreeSet<>(Keys.ORDER);
    private Batch newest = Batch.PAST;
    private int slicesLeft = SLICES_PER_LISTING;

    /** The call must have left its read mark. */
    PageLocks(Context context, Cells cells, Call call, Consumer<Cleared> then) {
        this.context = context;
        this.cells = cells;
        this.call = call;
        this.then = then;
        request = call.request();
        lastLock = cells.lastLockNumber();
    }

    void await() {
        Request.Scan scan = scanOf(request);
        Span span = Span.of(new Range(0, ScanFilters.last(scan.getFilter(), Range.ALL.last())))
                .startingAt(request.getKey());
        if (scan.getPrefix().size() >= Keys.POSITION_BYTES) {
            span = span.withPrefix(scan.getPrefix());
        }
        if (!request.getScan().getEnd().isEmpty()) {
            span = span.endingAt(scan.getEnd());
        }
        // A sweep's page also depends on keys outside it.
        search(request.getChanges().getFilter().getJob() != 0 ? Span.of(Range.ALL) : span);
    }

    private void search(Span span) {
        boolean listing = RowSpan.isBound(request.getScan().getPrefix())
                && !request.getScan().hasFilter();
        cells.search(span, request.getScan().getBackwards(), call, slice -> {
            if (!isClear(slice)) {
                return false;
            } else if (slice.rest() != null && (!listing || --slicesLeft > 0)) {
                return true;
            }
            Cleared cleared = without(slice.rest());
            cells.proposals.afterWritten(
                    Plants.isOn("scan-before-rows") && newest.applied ? Batch.PAST : newest,
                    call,
                    () -> then.accept(cleared));
            return false;
        });
    }

    private Cleared without(@Nullable Span rest) {
        if (rest == null) {
            return new Cleared(request, null, undecided);
        } else if (request.getScan().getBackwards()) {
            return new Cleared(request.toBuilder().setKey(rest.to()).build(), rest.to(), undecided);
        }
        Request.Builder part = request.toBuilder();
        part.getScanBuilder().setEnd(rest.from());
        return new Cleared(part.build(), rest.from(), undecided);
    }

    /**
     * If not, it searches on from this slice after a wait. It waits for one lock at a time, so that a call holds one place
     * however many are in its way. It picks the newest, which tends to go last.
     */
    private boolean isClear(Cells.Slice slice) {
        Cell locked = null;
        List<ByteString> skipped = new ArrayList<>();
        for (Cell cell : slice.cells()) {
            boolean blocks = cell.blocks(request.getTimestamp()) && cell.lockNumber() <= lastLock;
            if ((blocks || cell.outcomes != null)
                    && (Scans.isWithin(request, cell.key) || Sweeping.concerns(request, cell.key))) {
                if (blocks) {
                    cells.want(cell);
                }
                if (blocks
                        && scanOf(request).getFilter().getSkipUndecided()
                        && context.now() - cell.lockedAt > patienceMillis()) {
                    skipped.add(cell.key);
                } else if (blocks && (locked == null || cell.lockNumber() > locked.lockNumber())) {
                    locked = cell;
                }
                if (cell.outcomes != null && cell.outcomes.batch.number > newest.number) {
                    newest = cell.outcomes.batch;
                }
            }
        }
        if (locked == null) {
            undecided.addAll(skipped);
            return true;
        }
        context.count(Counter.LOCK_WAITS);
        if (patienceMillis() < Math.min(UNDECIDED_MILLIS, 2 * context.settings.get(Setting.WAIT_MILLIS))) {
            // Its client would time out before a call that waits here is looked at again.
            call.reply(Response.Code.RETRY, String.valueOf(locked.describeLock(context.now())));
            return false;
        }
        slicesLeft = 0;
        Cell awaited = locked;
        Span rest = slice.sought();
        cells.afterUnlock(
                awaited, call, () -> cells.proposals.afterApplied(awaited.lastBatch, call, () -> search(rest)));
        return false;
    }

    private int patienceMillis() {
        int asked = scanOf(request).getFilter().getUndecidedMillis();
        return asked > 0 ? Math.min(asked, UNDECIDED_MILLIS) : UNDECIDED_MILLIS;
    }
}
