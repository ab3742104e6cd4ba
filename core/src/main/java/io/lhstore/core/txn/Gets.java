package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.wire.Response;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads one key at a snapshot: confirm the leadership, wait out an older lock, then look in memory and on disk. */
final class Gets {
    private final Tenure tenure;
    private final Context context;
    private final Cells cells;

    Gets(Tenure tenure, Cells cells) {
        this.tenure = tenure;
        this.cells = cells;
        context = tenure.context();
    }

    void serve(Call call) {
        context.count(Counter.READS);
        tenure.confirm(() -> awaitLock(call));
    }

    /** A lock that comes later belongs to a transaction that will commit above the snapshot. */
    private void awaitLock(Call call) {
        Cell cell = cells.find(call.request().getKey());
        if (cell == null) {
            readRows(call, false);
        } else if (cell.blocks(call.request().getTimestamp())) {
            context.count(Counter.LOCK_WAITS);
            cells.afterUnlock(cell, () -> awaitDecision(call, cell));
        } else {
            awaitDecision(call, cell);
        }
    }

    /** The cell stays in use until the batch that changed it is written. */
    private void awaitDecision(Call call, Cell cell) {
        cells.proposals.afterApplied(cell.decidingBatch, () -> {
            Cell.Outcome version = cell.versionBelow(call.request().getTimestamp());
            if (version != null) {
                reply(call, version.value, Turns.isContended(cell));
            } else {
                readRows(call, Turns.isContended(cell));
            }
        });
    }

    private void readRows(Call call, boolean contended) {
        ByteString key = call.request().getKey();
        long snapshot = call.request().getTimestamp();
        tenure.read(
                rows -> Optional.ofNullable(rows.read(key, snapshot)),
                version -> version.map(Version::bytes).orElse(0L),
                version -> reply(call, version.map(Version::value).orElse(null), contended));
    }

    private void reply(Call call, @Nullable ByteString value, boolean contended) {
        if (!SafePoint.refuses(call, context.safePoint(), context)) {
            Response.Builder response = Response.newBuilder().setContended(contended);
            call.reply(value == null ? response : response.setValue(value));
        }
    }
}
