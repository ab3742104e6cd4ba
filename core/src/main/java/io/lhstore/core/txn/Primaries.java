package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.view.Batch;
import io.lhstore.core.txn.view.Cell;
import io.lhstore.core.txn.view.Cells;
import io.lhstore.core.txn.view.Owner;
import io.lhstore.core.txn.view.SafePoint;
import io.lhstore.core.txn.view.Turns;
import io.lhstore.core.txn.view.Waiters;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides transactions at their primary key, and tells what was decided. An outcome is told only once its entry is
 * applied, so a deposed leader tells none that is not true.
 */
final class Primaries {
    private final Context context;
    private final Cells cells;

    /** An owner may be heard before its primary lock arrives. */
    private final Object2LongMap<Owner> renewedAt = new Object2LongOpenHashMap<>();

    /** Checks that wait for a decision, by start timestamp. Each sweep looks at them again. */
    private Map<Long, Waiters> undecided = new LinkedHashMap<>();

    Primaries(Tenure tenure, Cells cells) {
        this.cells = cells;
        context = tenure.context();
    }

    void renew(Call call) {
        Cell cell = cells.find(call.request().getKey());
        if (cell != null && cell.isLockedBy(call.request().getTimestamp()) && cell.owner.isEmpty()) {
            cell.owner = call.request().getClient();
        }
        Owner owner = Owner.of(call.request());
        renewedAt.put(owner, context.now());
        cells.silences.heard(owner);
        call.reply(Code.OK);
    }

    void sweep() {
        Map<Long, Waiters> waited = undecided;
        undecided = new LinkedHashMap<>();
        waited.values().forEach(Waiters::release);
        cells.silences.tick(context.now(), expiryMillis());
        renewedAt.values().removeIf((long at) -> context.now() - at > expiryMillis());
    }

    /** Serves a primary's commit, or a check. */
    void serve(Call call) {
        if (!RepeatedStarts.refuses(call, context)) {
            serve(call, call.request().getCheck().getWait());
        }
    }

    private void serve(Call call, boolean mayWait) {
        Cell cell = cells.obtain(call.request().getKey());
        attempt(call, cell, false, mayWait);
        if (cell.isIdle()) {
            cells.tidy(cell);
        }
    }

    private void attempt(Call call, Cell cell, boolean notInRows, boolean mayWait) {
        long start = call.request().getTimestamp();
        if (cell.isLockedBy(start)) {
            if (!refusesInDoubt(call)) {
                decideLocked(call, cell, mayWait);
            }
            return;
        }
        Cell.Outcome known = cell.outcomeOf(start);
        if (known != null) {
            tell(call, known.batch, known.commit == 0 ? Rows.ROLLED_BACK : known.commit);
        } else if (!notInRows && cells.mayHaveChangedSince(cell.key, start)) {
            context.count(Counter.DISK_OUTCOME_CHECKS);
            cells.readPinned(cell, call, rows -> rows.outcome(cell.key, start), outcome -> {
                if (outcome == Rows.NO_OUTCOME) {
                    attempt(call, cell, true, mayWait);
                } else {
                    tell(call, Batch.PAST, outcome);
                }
            });
        } else if (start < cells.oldest() && neverCommits(call.request())) {
            // No marker: the question may be late, and about a commit that needed no remembering.
            cells.proposals.afterApplied(cell.lastBatch, call, () -> call.reply(Code.ROLLED_BACK));
        } else if (call.request().getCheck().getRecovering() && cells.hasForgotten(start)) {
            cells.readPinned(cell, call, rows -> hasOlderValue(rows, cell.key, start), (Boolean older) -> {
                if (older && !Plants.isOn("recovery-ignores-older-primary")) {
                    call.reply(Code.ROLLED_BACK);
                } else {
                    var _ = SafePoint.refuses(call, cells.oldest(), context);
                }
            });
        } else if (!SafePoint.refuses(call, cells.oldest(), context) && !refusesInDoubt(call)) {
            decideAbsent(call, cell, mayWait);
        }
    }

    /** A commit would have replaced that, whatever clean-up has removed since. */
    private static boolean hasOlderValue(Rows rows, ByteString primary, long start) {
        try {
            RowChange.Version newest = rows.read(primary, Long.MAX_VALUE);
            return newest != null && newest.value() != null && newest.commit() < start;
        } catch (HoleException lost) {
            return false;
        }
    }

    private boolean neverCommits(Request request) {
        long start = request.getTimestamp();
        return ((wouldFindItsCommit(request) || Plants.isOn("excuse-rules-out-for-clients")) && cells.rulesOut(start))
                || cells.rulesOutAbove(start, request.getCheck().getCommitAbove());
    }

    /** A recovery raises the horizon of sound buckets too, but only clean-up takes their records. */
    private boolean wouldFindItsCommit(Request request) {
        Request.Check check = request.getCheck();
        return check.getHeld() || (check.getRecovering() && request.getTimestamp() >= context.safePoint());
    }

    /** Or from whoever holds its handle. Nodes ask only in order to end their locks. */
    private static boolean isFromOwner(Request request) {
        Request.Check check = request.getCheck();
        return request.hasCommit() || (check.getAbort() == Request.Check.Abort.ALWAYS && !check.getRecovering());
    }

    /** Nothing shows that such a transaction never committed: even its rollback may be the recovery's. */
    private boolean refusesInDoubt(Call call) {
        if (call.request().getTimestamp() < cells.doubt()) {
            call.reply(
                    Code.TOO_OLD, "the transaction began before its bucket was recovered, so its outcome is unknown");
        }
        return call.isAnswered();
    }

    private void decideLocked(Call call, Cell cell, boolean mayWait) {
        Request request = call.request();
        if (cell.isSecondary()) {
            call.reply(Code.INVALID, "this key is not the transaction's primary");
        } else if (request.hasCommit()) {
            context.count(Counter.COMMITS);
            long commit = request.getCommit().getCommit();
            Turns.offerSpare(cell, request.getCommit());
            tell(call, cells.decide(cell, request.getCommit()), commit);
            decided(request.getTimestamp());
        } else if (request.getCheck().getAbort() == Request.Check.Abort.ALWAYS) {
            abort(call, cell);
        } else if (isSilent(request, cell.lockedAt)) {
            context.count(Counter.LOCKS_EXPIRED);
            abort(call, cell);
        } else if (mayWait) {
            awaitDecision(call);
        } else {
            cells.proposals.afterApplied(cell.lockBatch, call, () -> call.reply(Code.UNDECIDED));
        }
    }

    /** Prewrites go out in parallel, so a missing primary lock may only be late. */
    private void decideAbsent(Call call, Cell cell, boolean mayWait) {
        Request request = call.request();
        Request.Check.Abort rule = request.hasCommit()
                ? Request.Check.Abort.ALWAYS
                : request.getCheck().getAbort();
        if (rule == Request.Check.Abort.ALWAYS
                || (rule == Request.Check.Abort.IF_EXPIRED_OR_ABSENT && isMissed(request))) {
            abort(call, cell);
        } else if (mayWait) {
            awaitDecision(call);
        } else {
            call.reply(Code.UNDECIDED);
        }
    }

    private void awaitDecision(Call call) {
        undecided
                .computeIfAbsent(call.request().getTimestamp(), _ -> new Waiters())
                .add(call, () -> serve(call, isStillLocked(call)));
    }

    /** To answer "undecided" would only bring the question back, from every bucket where the transaction is in the way. */
    private boolean isStillLocked(Call call) {
        return cells.obtain(call.request().getKey()).isLockedBy(call.request().getTimestamp());
    }

    private void decided(long start) {
        Waiters waiters = undecided.remove(start);
        if (waiters != null) {
            waiters.release();
        }
    }

    private boolean isSilent(Request check, long since) {
        return context.now() - Math.max(since, renewedAt.getLong(Owner.of(check))) > expiryMillis();
    }

    /** Of an owner whose lock has not come. Renewals that are kept here are recent. */
    private boolean isMissed(Request check) {
        Owner owner = Owner.of(check);
        return isSilent(check, renewedAt.containsKey(owner) ? 0 : cells.silences.since(owner));
    }

    private void abort(Call call, Cell cell) {
        tell(call, cells.rollBack(cell, call.request().getTimestamp(), true), Rows.ROLLED_BACK);
        decided(call.request().getTimestamp());
    }

    private void tell(Call call, Batch batch, long outcome) {
        if (outcome == Rows.ROLLED_BACK
                && isFromOwner(call.request())
                && !Plants.isOn("recovery-rollback-told-to-owner")
                && refusesInDoubt(call)) {
            return;
        }
        cells.proposals.afterApplied(
                Plants.isOn("outcome-before-commit") ? Batch.PAST : batch,
                call,
                () -> call.reply(
                        outcome == Rows.ROLLED_BACK
                                ? Response.newBuilder().setCode(Code.ROLLED_BACK)
                                : Response.newBuilder().setTimestamp(outcome)));
    }

    private long expiryMillis() {
        return context.settings.get(Setting.LOCK_EXPIRY_MILLIS);
    }
}
