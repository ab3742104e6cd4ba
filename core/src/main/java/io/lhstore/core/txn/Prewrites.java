package io.lhstore.core.txn;

import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;

/** Takes locks. A writer never waits for another: it is refused, so there are no deadlocks. */
final class Prewrites {
    private final Tenure tenure;
    private final Context context;
    private final Cells cells;
    private final long unappliedLimit;

    Prewrites(Tenure tenure, Cells cells) {
        this.tenure = tenure;
        this.cells = cells;
        context = tenure.context();
        unappliedLimit = context.settings.get(Setting.BACKLOG_BYTES) / 2;
    }

    void serve(Call call) {
        context.count(Counter.PREWRITES);
        if (isAdmitted(call)) {
            Cell cell = cells.obtain(call.request().getKey());
            attempt(call, cell, false);
            if (cell.lock == null) {
                cells.tidy(cell);
            }
        }
    }

    private boolean isAdmitted(Call call) {
        if (cells.proposals.unappliedBytes() > unappliedLimit) {
            context.count(Counter.OVERLOAD_REFUSALS);
            call.reply(Code.OVERLOADED, "the bucket's replicas are not keeping up");
            return false;
        }
        if (context.peers.anyFull()) {
            for (int voter : tenure.voters()) {
                if (context.peers.isFull(voter, context.now())) {
                    context.count(Counter.DISK_FULL_REFUSALS);
                    call.reply(Code.DISK_FULL, "the disk of node " + voter + " is full: free space or add nodes");
                    return false;
                }
                if (context.peers.lockCutoff(voter) != 0 && tenure.isKeepingUp(voter)) {
                    refuseForMemory(call, voter);
                    return false;
                }
            }
        }
        return true;
    }

    private void refuseForMemory(Call call, int node) {
        context.count(Counter.OVERLOAD_REFUSALS);
        boolean yields = call.request().getTimestamp() > context.peers.lockCutoff(node);
        call.reply(yields ? Code.CONFLICT : Code.OVERLOADED, "node " + node + " has no memory for more locks");
    }

    private void attempt(Call call, Cell cell, boolean rowsAgree) {
        Request request = call.request();
        long start = request.getTimestamp();
        if (cell.isLockedBy(start)) {
            cells.proposals.afterApplied(cell.lockBatch, call, () -> call.reply(Code.OK));
        } else if (SafePoint.refuses(call, Math.max(cells.fence(), context.safePoint()), context)) {
            return;
        } else if (conflictsInMemory(cell, request)) {
            cell.wanted |= cell.lock != null;
            cells.proposals.afterApplied(cell.lastBatch, call, () -> refuse(call));
        } else if (!rowsAgree && cells.mayHaveChangedSince(cell.key, start)) {
            context.count(Counter.DISK_CONFLICT_CHECKS);
            cells.readPinned(cell, call, rows -> rows.conflicts(cell.key, start), conflict -> {
                if (conflict) {
                    refuse(call);
                } else {
                    attempt(call, cell, true);
                }
            });
        } else {
            cells.proposals.afterApplied(cells.lock(cell, lockFor(request)), call, () -> call.reply(Code.OK));
        }
    }

    private static boolean conflictsInMemory(Cell cell, Request request) {
        Cell.Outcome newest = cell.versionBelow(Long.MAX_VALUE);
        return cell.lock != null
                || Turns.excludes(cell, request.getPrewrite().getTurn())
                || (newest != null && newest.commit > request.getTimestamp())
                || cell.outcomeOf(request.getTimestamp()) != null;
    }

    private static Command.Builder lockFor(Request request) {
        Request.Prewrite prewrite = request.getPrewrite();
        Command.Builder lock = Command.newBuilder()
                .setKind(Command.Kind.LOCK)
                .setKey(request.getKey())
                .setStart(request.getTimestamp())
                .setPrimary(prewrite.getPrimary());
        return prewrite.hasValue() ? lock.setValue(prewrite.getValue()) : lock;
    }

    private void refuse(Call call) {
        context.count(Counter.CONFLICTS);
        call.reply(Code.CONFLICT);
    }
}
