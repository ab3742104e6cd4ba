package io.lhstore.client.engine;

import io.lhstore.client.ConflictException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** What the attempts at one transaction share: their admission, their turns and their deadline. */
final class Attempts {
    /** With turns, so many failures on keys that it had already met are bad luck. More call for backing off too. */
    private static final int FREE_FAILURES = 2;

    final Turns turns;
    private final Engine engine;
    private long deadline;
    private int failures;
    private boolean admitted;
    private boolean ended;

    Attempts(Engine engine) {
        this.engine = engine;
        this.turns = new Turns(engine);
    }

    CompletableFuture<Void> admit(long firstDeadline) {
        if (admitted) {
            return CompletableFuture.completedFuture(null);
        }
        deadline = firstDeadline;
        return engine.admission.enter(deadline).thenRun(() -> {
            admitted = true;
            if (ended) {
                end();
            }
        });
    }

    /** @param newTurn whether the next attempt will hold a turn that the last one lacked */
    CompletableFuture<Txn> next(boolean newTurn, Throwable failure) {
        if (engine.timers.now() >= deadline) {
            end();
            return CompletableFuture.failedFuture(failure);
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
                throw new CompletionException(new ConflictException(failure.getMessage() + "; waiting to try again: "
                        + Engine.cause(refusal).getMessage()));
            }
            Txn next = new Txn(engine, this, null);
            if (start != 0) {
                next.startAt(start);
            }
            // Others are waiting, so a missing start is fetched while the caller's thread wakes up.
            var unused = next.startToRead(List.of(), engine.deadline());
            return next;
        });
    }

    void end() {
        ended = true;
        turns.releaseAll();
        if (admitted) {
            admitted = false;
            engine.admission.leave();
        }
    }
}
