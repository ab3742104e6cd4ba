package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Step;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.Verdict.Trace;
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
import org.jspecify.annotations.Nullable;

/**
 * Carries out the {@link Verdict} on a transaction at its primary key. An outcome is told only once its entry is
 * applied, so a deposed leader tells none that is not true.
 */
final class Primaries {
    private final Tenure tenure;
    private final Context context;
    private final Cells cells;
    private final Recall recall;

    /** An owner may be heard before its primary lock arrives. */
    private final Object2LongMap<Owner> renewedAt = new Object2LongOpenHashMap<>(0);

    /** Checks that wait for a decision, by start timestamp. Each sweep looks at them again. */
    private Map<Long, Waiters> undecided = new LinkedHashMap<>();

    Primaries(Tenure tenure, Cells cells, Recall recall) {
        this.tenure = tenure;
        this.recall = recall;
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
        cells.silences.tick(tenure, expiryMillis());
        renewedAt.values().removeIf((long at) -> context.now() - at > expiryMillis());
    }

    /** Serves a primary's commit, or a check. */
    void serve(Call call) {
        if (Recall.isQuestion(call.request())) {
            recall.serve(call);
        } else if (!RepeatedStarts.refuses(call, context)) {
            serve(call, call.request().getCheck().getWait());
        }
    }

    /** Commits if the verdict needs nothing but the key's lock. The answer is due once the batch is applied. Otherwise null. */
    @Nullable
    Batch commitAtOnce(Step step) {
        Cell cell = cells.find(step.key);
        if (cell == null
                || !cell.isLockedBy(step.timestamp)
                || Verdict.ofCommit(lockTrace(cell), step.timestamp, cells.doubt()) != Verdict.COMMIT) {
            return null;
        }
        return commit(cell, step.timestamp, step.commit, step.excusal);
    }

    private Batch commit(Cell cell, long start, long commit, long excusal) {
        context.count(Counter.COMMITS);
        Batch batch = cells.decide(cell, commit, excusal);
        decided(start);
        return batch;
    }

    /** For when all proposals are applied. Tells the transaction's commit, if the memory still has that. */
    void repeatCommit(Call call) {
        Cell cell = cells.find(call.request().getKey());
        Cell.Outcome known = cell == null ? null : cell.outcomeOf(call.request().getTimestamp());
        if (known != null && known.commit != 0) {
            repeat(call, Batch.PAST, known.commit);
        }
    }

    private static Trace lockTrace(Cell cell) {
        return cell.isSecondary() ? Trace.SECONDARY_LOCK : Trace.PRIMARY_LOCK;
    }

    private void serve(Call call, boolean mayWait) {
        Cell cell = cells.obtain(call.request().getKey());
        attempt(call, cell, false, mayWait);
        if (cell.isIdle()) {
            cells.tidy(cell);
        }
    }

    /** Finds the transaction's trace. */
    private void attempt(Call call, Cell cell, boolean notInRows, boolean mayWait) {
        long start = call.request().getTimestamp();
        if (cell.isLockedBy(start)) {
            judge(call, cell, lockTrace(cell), mayWait);
            return;
        }
        Cell.Outcome known = cell.outcomeOf(start);
        if (known != null) {
            repeat(call, known.batch, known.commit == 0 ? Rows.ROLLED_BACK : known.commit);
        } else if (!notInRows && cells.mayHaveChangedSince(cell.key, start)) {
            context.count(Counter.DISK_OUTCOME_CHECKS);
            cells.readPinned(cell, call, rows -> rows.outcome(cell.key, start), outcome -> {
                if (outcome == Rows.NO_OUTCOME) {
                    attempt(call, cell, true, mayWait);
                } else {
                    repeat(call, Batch.PAST, outcome);
                }
            });
        } else {
            judge(call, cell, Trace.NONE, mayWait);
        }
    }

    private void repeat(Call call, Batch batch, long outcome) {
        Trace trace = outcome == Rows.ROLLED_BACK ? Trace.ROLLBACK : Trace.COMMIT;
        if (Verdict.of(call.request(), trace, false, cells.records()) == Verdict.TELL) {
            tell(call, batch, outcome);
        } else {
            refuseInDoubt(call);
        }
    }

    private void judge(Call call, Cell cell, Trace trace, boolean mayWait) {
        Request request = call.request();
        long start = request.getTimestamp();
        boolean isLocked = trace == Trace.PRIMARY_LOCK;
        boolean isSilent = request.hasCheck() && (isLocked ? isSilent(request, cell.lockedAt) : isMissed(request));
        switch (Verdict.of(request, trace, isSilent, cells.records())) {
            case COMMIT -> {
                Request.Commit asked = request.getCommit();
                Turns.offerSpare(cell, asked);
                tell(call, commit(cell, start, asked.getCommit(), asked.getExcusal()), asked.getCommit());
            }
            case EXPIRE -> {
                context.count(Counter.LOCKS_EXPIRED);
                abort(call, cell);
            }
            case ROLL_BACK -> abort(call, cell);
            case NEVER_COMMITS ->
                cells.proposals.afterApplied(cell.lastBatch, call, () -> call.reply(Code.ROLLED_BACK));
            case UNDECIDED -> {
                if (mayWait) {
                    awaitDecision(call);
                } else {
                    cells.proposals.afterApplied(
                            isLocked ? cell.lockBatch : Batch.PAST, call, () -> call.reply(Code.UNDECIDED));
                }
            }
            case READ_VALUE ->
                cells.readPinned(
                        cell,
                        call,
                        rows -> hasOlderValue(rows, cell.key, start) ? Trace.OLDER_VALUE : Trace.NO_OLDER_VALUE,
                        found -> judge(call, cell, found, mayWait));
            case READ_LIST -> {
                context.count(Counter.OLD_OUTCOME_CHECKS);
                recall.search(
                        call, commit -> repeat(call, Batch.PAST, commit), found -> judge(call, cell, found, mayWait));
            }
            case FORGOTTEN -> {
                var _ = SafePoint.refuses(call, start, cells.oldest(), context);
            }
            case IN_DOUBT -> refuseInDoubt(call);
            case NOT_PRIMARY -> call.reply(Code.INVALID, "this key is not the transaction's primary");
            case TELL -> throw new IllegalStateException("nothing to tell of " + trace);
        }
    }

    private static void refuseInDoubt(Call call) {
        call.reply(Code.TOO_OLD, "the transaction began before its bucket was recovered, so its outcome is unknown");
    }

    private static boolean hasOlderValue(Rows rows, ByteString primary, long start) {
        try {
            RowChange.Version newest = rows.read(primary, Long.MAX_VALUE);
            return newest != null && newest.value() != null && newest.commit() < start;
        } catch (HoleException lost) {
            return false;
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
        if (check.getCheck().getAbort() != Request.Check.Abort.IF_EXPIRED_OR_ABSENT) {
            return false;
        }
        Owner owner = Owner.of(check);
        return isSilent(check, renewedAt.containsKey(owner) ? 0 : cells.silences.since(owner));
    }

    private void abort(Call call, Cell cell) {
        tell(call, cells.rollBack(cell, call.request().getTimestamp(), true), Rows.ROLLED_BACK);
        decided(call.request().getTimestamp());
    }

    private void tell(Call call, Batch batch, long outcome) {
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
