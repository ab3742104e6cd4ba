package io.lhstore.client.recipes;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.driver.Strays;
import io.lhstore.client.driver.Threads;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets one worker's folds of a queue take turns. They share their busiest keys, so of two at once, one would be wasted.
 * Thread-safe.
 */
final class FoldTurns {
    /** A fold that takes longer no longer keeps the next waiting. Conflicts keep the two right. */
    private static final int TURN_MILLIS = 5000;

    private final Map<Key, CompletableFuture<Boolean>> last = new ConcurrentHashMap<>();
    private final Strays overdue = new Strays(Observers.DEFAULT_RUN_DEADLINE.toMillis());

    /** Fails behind folds that hang, or one queue would take all of the worker's places. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void take(Key queue, Runnable fold) {
        CompletableFuture<Boolean> passedOn = new CompletableFuture<>();
        CompletableFuture<Boolean> inTime = new CompletableFuture<>();
        inTime.thenAccept(ended -> {
            if (!ended) {
                overdue.add(queue);
            }
            passedOn.complete(true);
        });
        CompletableFuture<Boolean> before = last.put(queue, passedOn);
        try {
            if (before != null) {
                before.join();
            }
            if (!overdue.mayRun(queue)) {
                throw new UnavailableException("earlier folds of its queue have not returned");
            }
            Threads.expire(inTime, TURN_MILLIS);
            fold.run();
        } finally {
            if (!inTime.complete(true)) {
                passedOn.thenRun(() -> overdue.remove(queue));
            }
        }
    }
}
