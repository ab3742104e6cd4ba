package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.observe.BucketJobs;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.txn.view.Cell;
import io.lhstore.core.txn.view.Cells;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Timestamps;
import java.util.List;

/** What observers and sweeps ask of the locks on their keys. */
final class InternalLocks implements LockHook {
    /** Far more than a step of a sweep may take. */
    private static final long LONGEST_STEP = Timestamps.ofMillis(300_000);

    private final Context context;
    private final Cells cells;
    private final BucketJobs jobs;
    private final QueueRights queues;

    InternalLocks(Context context, Cells cells, BucketJobs jobs) {
        this.context = context;
        this.cells = cells;
        this.jobs = jobs;
        queues = new QueueRights(cells);
    }

    @Override
    public boolean permits(Call prewrite, Cell cell, boolean hasRead, Runnable again) {
        boolean permitted = KeyKind.of(cell.key) == KeyKind.BACKFILL
                ? permitsBackfill(prewrite, cell, hasRead, again)
                : queues.permits(prewrite, cell, hasRead, again);
        return permitted && !jobs.refuses(prewrite);
    }

    /** It conflicts with a write of its key as a deletion would, or a step could add to a count that is final. */
    private boolean permitsBackfill(Call prewrite, Cell cell, boolean hasRead, Runnable again) {
        ByteString subject = Notices.subject(cell.key);
        long start = prewrite.request().getTimestamp();
        Cell written = cells.find(subject);
        if (written != null && written.isWrittenSince(start)) {
            Prewrites.refuse(prewrite, context);
            return false;
        } else if (hasRead || !cells.mayHaveChangedSince(subject, start)) {
            return true;
        }
        context.count(Counter.DISK_CONFLICT_CHECKS);
        cells.readPinned(
                List.of(cell, cells.obtain(subject)), prewrite, rows -> isRewritten(rows, subject, start), conflict -> {
                    if (conflict) {
                        Prewrites.refuse(prewrite, context);
                    } else {
                        again.run();
                    }
                });
        return false;
    }

    /** A version far in the future would hold a backfill up for good. The first test spares most keys the read of a value. */
    private static boolean isRewritten(Rows rows, ByteString key, long start) {
        Version newest = rows.conflicts(key, start) ? rows.read(key, start + LONGEST_STEP) : null;
        return newest != null && newest.commit() > start;
    }
}
