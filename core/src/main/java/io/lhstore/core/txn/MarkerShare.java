package io.lhstore.core.txn;

import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.view.Cell;
import io.lhstore.core.txn.view.Cells;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;

/**
 * A check that gives a transaction up must leave a marker, even where a full disk has refused its lock. Such markers get
 * a share of the reserve, and a new one once clean-up has reached them.
 */
final class MarkerShare {
    /** For all buckets together. */
    private static final int RESERVE_PER_MARKED = 16;

    /** Beside its key. */
    private static final int MARKER_BYTES = 32;

    private final Tenure tenure;
    private final Cells cells;
    private final Context context;
    private long firstStart;
    private long takenBytes;

    MarkerShare(Tenure tenure, Cells cells) {
        this.tenure = tenure;
        this.cells = cells;
        context = tenure.context();
    }

    /** Answers the check if the share is taken. */
    boolean refuses(Call call) {
        Request request = call.request();
        if (!tenure.needsFullNode() || !givesUpWithoutLock(request)) {
            return false;
        }
        if (firstStart <= context.safePoint()) {
            firstStart = request.getTimestamp();
            takenBytes = 0;
        }
        long share = context.settings.get(Setting.DISK_RESERVE_BYTES) / RESERVE_PER_MARKED;
        if (takenBytes * context.layout.buckets() > share) {
            context.count(Counter.DISK_FULL_REFUSALS);
            call.reply(Code.DISK_FULL, "a disk is full: earlier rollbacks are being freed");
            return true;
        }
        takenBytes += (long) request.getKey().size() + MARKER_BYTES;
        return false;
    }

    private boolean givesUpWithoutLock(Request request) {
        Cell cell = cells.find(request.getKey());
        return request.getCheck().getAbort() == Request.Check.Abort.ALWAYS
                && !request.getCheck().getRecovering()
                && (cell == null || !cell.isLockedBy(request.getTimestamp()));
    }
}
