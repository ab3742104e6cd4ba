package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.SlowReads;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.txn.view.Batch;
import io.lhstore.core.txn.view.Cell;
import io.lhstore.core.txn.view.Cells;
import io.lhstore.core.txn.view.Lease;
import io.lhstore.core.txn.view.ReadMarks;
import io.lhstore.core.txn.view.SafePoint;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Tells a serializable transaction whether what it has read is unchanged at its commit timestamp. This is a read at that
 * timestamp, through the lease and with a mark, so a writer that comes later commits above it.
 *
 * <p>The asker holds locks. It waits for a younger transaction's lock and gives way to an older one's, so no two wait
 * for each other, and of two in each other's way the older commits.
 *
 * <p>A <em>detached</em> one asks from a snapshot that may be another transaction's start or commit.
 */
final class Rechecks {
    private final Tenure tenure;
    private final Context context;
    private final Cells cells;
    private final Lease lease;
    private final ReadMarks marks;

    Rechecks(Tenure tenure, Cells cells, Lease lease, ReadMarks marks) {
        this.tenure = tenure;
        this.cells = cells;
        this.lease = lease;
        this.marks = marks;
        context = tenure.context();
    }

    void serve(Call call) {
        context.count(Counter.RECHECKS);
        tenure.<Boolean>beginOnce(call, call.request().getRecheck(), this::begin, changed -> answer(call, changed));
    }

    /** Clean-up may have taken a deletion that followed an old start. */
    private void answer(Call call, boolean changed) {
        if (changed) {
            context.count(Counter.RECHECK_CONFLICTS);
            Prewrites.refuse(call, context);
        } else if (!SafePoint.refuses(call, call.request().getRecheck().getStart(), cells.oldest(), context)) {
            call.reply(Code.OK);
        }
    }

    private void begin(SlowReads.Read<Boolean> read) {
        Recheck recheck = new Recheck(read);
        if (recheck.span.end() == null) {
            marks.get(recheck.span.from(), recheck.commit);
        } else {
            marks.scan(recheck.span.from(), Plants.isOn("recheck-leaves-no-mark") ? recheck.start : recheck.commit);
        }
        if (lease.covers(recheck.commit) || Plants.isOn("recheck-without-lease")) {
            recheck.searchMemory();
        } else {
            lease.confirm(recheck::searchMemory);
        }
    }

    private final class Recheck {
        private final SlowReads.Read<Boolean> call;
        private final RowSpan span;
        private final long start;
        private final long commit;
        private final boolean detached;
        /** The newest commit that the asker has seen. */
        private final long seen;
        /** Later locks have come after the mark. */
        private final long lastLock = cells.lastLockNumber();

        Recheck(SlowReads.Read<Boolean> call) {
            this.call = call;
            Request.Recheck asked = call.request().getRecheck();
            span = new RowSpan(call.request().getKey(), asked.hasEnd() ? asked.getEnd() : null);
            start = asked.getStart();
            commit = call.request().getTimestamp();
            detached = asked.getDetached();
            seen = detached ? start - 1 : start;
        }

        void searchMemory() {
            ByteString end = span.end();
            if (end != null) {
                searchSlices(Span.of(span), end);
            } else if (areClear(cells.within(span), this::searchMemory)) {
                checkKey();
            }
        }

        private void searchSlices(Span rest, ByteString end) {
            cells.search(rest, false, call, slice -> {
                boolean clear = areClear(slice.cells(), () -> searchSlices(slice.sought(), end));
                if (clear && (slice.rest() == null || Plants.isOn("recheck-ends-with-its-slice"))) {
                    searchRows(span.from(), end);
                }
                return clear;
            });
        }

        /** If so, the mark keeps them so. If not, it has found a change, or runs {@code again} after a wait. */
        private boolean areClear(List<Cell> some, Runnable again) {
            Cell younger = null;
            Batch undecided = Batch.PAST;
            for (Cell cell : some) {
                Cell.Outcome version = cell.versionBelow(commit);
                boolean locked =
                        cell.blocks(commit) && cell.lockNumber() <= lastLock && !Plants.isOn("recheck-passes-locks");
                long rival = locked ? Objects.requireNonNull(cell.lock).start() : start;
                if ((version != null && version.commit > seen) || rival < start) {
                    found(true);
                    return false;
                }
                younger = rival > start || (locked && detached) ? cell : younger;
                undecided = cell.decidingBatch.applied ? undecided : cell.decidingBatch;
            }
            if (younger != null) {
                context.count(Counter.LOCK_WAITS);
                cells.afterUnlock(younger, call, again);
                return false;
            } else if (!undecided.applied) {
                cells.proposals.afterApplied(undecided, call, again);
                return false;
            }
            return true;
        }

        private void checkKey() {
            if (cells.mayHaveChangedSince(span.from(), start)) {
                context.count(Counter.DISK_CONFLICT_CHECKS);
                tenure.read(call, this::hasChanged, _ -> 0, this::found, () -> {});
            } else {
                found(false);
            }
        }

        /** The first question spares it the value of a key that has not changed. */
        private boolean hasChanged(Rows rows) {
            Version version = rows.conflicts(span.from(), seen) ? rows.read(span.from(), commit) : null;
            return version != null && version.commit() > seen;
        }

        private void searchRows(ByteString from, ByteString end) {
            Rows.Query query = new Rows.Query(
                    start,
                    0,
                    commit,
                    from,
                    RowSpan.rowOf(span.from()),
                    Keys.position(span.from()),
                    1,
                    1,
                    true,
                    _ -> true,
                    end,
                    false);
            Consumer<Rows.Page> found = page -> {
                if (page.versions().isEmpty() && page.resume() != null) {
                    searchRows(page.resume(), end);
                } else {
                    found(!page.versions().isEmpty() && !Plants.isOn("recheck-misses-columns"));
                }
            };
            tenure.read(call, rows -> rows.changes(query), _ -> 0, found, () -> {});
        }

        private void found(boolean changed) {
            call.finish(changed, _ -> 0);
        }
    }
}
