package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.ConflictException;
import io.lhstore.client.StoreException;
import io.lhstore.client.engine.timing.Timelines;
import io.lhstore.client.engine.waiting.Gates;
import io.lhstore.protocol.RowSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What the attempts at one transaction share: their admission, their turns and their deadline. */
final class Attempts {
    /** With turns, so many failures on keys that it had already met are bad luck. More call for backing off too. */
    private static final int FREE_FAILURES = 2;

    private static final int MANY_CHANGED_LISTINGS = 8;

    /** A function that takes this many times as long as all its earlier runs together may hang, and loses its turns. */
    private static final int HUNG_FACTOR = 3;

    /** Once its runs have taken this long, it is cheaper to wait for turns that it may not need than to run again. */
    private static final int COSTLY_MILLIS = 1000;

    private static final long NOT_YET = Long.MIN_VALUE;

    final Turns turns;
    final Timelines.@Nullable Timeline timeline;
    private final Engine engine;
    private final Admission admission;

    /** An observer's function has a deadline of its own, so its time does not count against the store's timeout. */
    private final boolean isRun;

    /** Of what had changed after an attempt read it. */
    private final List<ByteString> changedTurns = new ArrayList<>(0);

    private long deadline;
    private long runningSince = NOT_YET;
    private long ranMillis;
    private long lastRunMillis;
    private int failures;
    private boolean admitted;
    private boolean ended;

    Attempts(Engine engine, Admission admission, boolean isRun) {
        this.isRun = isRun;
        this.admission = admission;
        this.engine = engine;
        this.turns = new Turns(engine);
        this.timeline = engine.newTimeline();
    }

    CompletableFuture<Void> admit(long firstDeadline) {
        if (admitted) {
            return Gates.OPEN;
        }
        deadline = firstDeadline;
        CompletableFuture<Void> entry = admission.enter(deadline);
        if (Gates.isOpen(entry)) {
            enter();
            return entry;
        }
        return entry.thenRun(this::enter);
    }

    private void enter() {
        admitted = true;
        if (ended) {
            end();
        }
    }

    /** The first run counts from its snapshot, since no conflict can come of what it did before. */
    void run(long since) {
        runningSince = since;
    }

    /** The function has returned, and its commit may take until then. */
    void ran(long commitDeadline) {
        lastRunMillis = runningSince == NOT_YET ? 0 : engine.timers.now() - runningSince;
        ranMillis += lastRunMillis;
        deadline += isRun ? lastRunMillis : 0;
        turns.keepUntil(commitDeadline);
    }

    /**
     * After an attempt whose reads had changed. Turns make readers queue, so only one that may be starving takes them, and
     * those of all its reads only if that of the changed one may not do. Returns whether it wants a new one.
     */
    boolean wantReadTurns(ByteString changed, Writes written, long start) {
        boolean isAnother = !changedTurns.contains(changed);
        changedTurns.add(changed);
        boolean isLastChance = changedTurns.size() > 1 && engine.timers.now() + 2 * lastRunMillis >= deadline;
        if (changedTurns.size() <= FREE_FAILURES && !isLastChance) {
            return false;
        }
        boolean any = turns.want(changed, start);
        if (isLastChance || (isAnother && isCostly())) {
            List<RowSpan> reads = written.readsToCheck();
            boolean rowsToo = needsAllRows(reads, written);
            any |= turns.wantAllRead(
                    reads.stream().filter(read -> rowsToo || read.end() == null).toList(), start);
        }
        return any;
    }

    /**
     * A row's turn also stops those who write other ranges of it, so a listing must have changed. Those that write where
     * they list would even run one at a time, so they hold back for longer.
     */
    private boolean needsAllRows(List<RowSpan> reads, Writes written) {
        long changed = changedTurns.stream().filter(RowSpan::isRowTurn).count();
        return changed >= MANY_CHANGED_LISTINGS
                || (changed > 0
                        && reads.stream()
                                .noneMatch(read -> read.end() != null && Turns.isWritten(read.turn(), written)));
    }

    boolean isCostly() {
        return ranMillis >= COSTLY_MILLIS;
    }

    /** @param newTurn whether the next attempt will hold a turn that the last one lacked */
    CompletableFuture<Txn> next(boolean newTurn, Throwable failure) {
        if (engine.timers.now() >= deadline) {
            end();
            return CompletableFuture.failedFuture(failure);
        }
        if (timeline != null) {
            timeline.rerun();
        }
        failures += newTurn ? 0 : 1;
        int counted = engine.options.turns() ? failures - FREE_FAILURES : failures;
        CompletableFuture<Void> rested = new CompletableFuture<>();
        if (newTurn || counted <= 0) {
            rested.complete(null);
        } else {
            engine.timers.after(engine.backoff.millis(counted), () -> rested.complete(null));
        }
        return rested.thenCompose(ready -> turns.acquire(deadline)).handle((start, refusal) -> {
            if (refusal != null) {
                end();
                throw new CompletionException(new ConflictException(
                        failure.getMessage() + "; waiting to try again: "
                                + Engine.cause(refusal).getMessage(),
                        failure instanceof StoreException known ? known.reason().orElse("") : ""));
            }
            run(engine.timers.now());
            turns.keepUntil(runningSince
                    + Math.min(HUNG_FACTOR * ranMillis, isRun ? Long.MAX_VALUE : engine.options.timeoutMillis()));
            Txn next = new Txn(engine, this, null);
            if (start != 0) {
                next.startAt(start);
            }
            // Others are waiting, so a missing start is fetched while the caller's thread wakes up.
            next.begin(List.of(), engine.deadline(), true);
            return next;
        });
    }

    void end() {
        ended = true;
        if (timeline != null) {
            timeline.end(false);
        }
        turns.releaseAll();
        if (admitted) {
            admitted = false;
            admission.leave();
        }
    }
}
