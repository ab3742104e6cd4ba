package io.lhstore.cli.bulk;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Limits;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** The combiners' queues that an import has written to. Their additions are folded only after a notification. */
final class ImportedQueues {
    /** A worker that has ended is counted for most of this time. */
    private static final Duration PATIENCE = Duration.ofMillis(5L * Limits.ENLIST_MILLIS);

    private static final Duration PAUSE = Duration.ofMillis(500);

    private final Store store;
    private final Map<String, Set<Key>> byCombiner = new HashMap<>();

    ImportedQueues(Store store) {
        this.store = store;
    }

    /** Before the key is written. A worker would fold a queue into numbers that a later file may overwrite. */
    void admit(Key key) {
        String combiner = CombinerQueues.ownerOf(key.row());
        if (combiner == null) {
            return;
        }
        if (!byCombiner.containsKey(combiner)) {
            requireNoWorkers(combiner);
        }
        byCombiner.computeIfAbsent(combiner, _ -> new HashSet<>()).add(Key.of(key.row()));
    }

    private void requireNoWorkers(String combiner) {
        long began = System.nanoTime();
        while (store.observers().workers(combiner) > 0) {
            if (System.nanoTime() - began > PATIENCE.toNanos()) {
                throw new BadInputException("it has additions for the combiner " + combiner
                        + ", whose workers would add them to numbers that are yet to be imported."
                        + " Stop them, import this file again, and start them after the last file");
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    /** After the last commit, so that no imported number overwrites a fold. One that is defined later looks by itself. */
    void notifyCombiners() {
        byCombiner.forEach(this::trigger);
    }

    /** Even if it seems undefined: a queue's bucket may be the first to know better, and have looked already. */
    private void trigger(String combiner, Set<Key> queues) {
        try {
            store.transact(tx -> {
                queues.forEach(queue -> tx.trigger(combiner, queue));
                return combiner;
            });
        } catch (RefusedException e) {
            // Nodes up to 0.3.0 refuse the trigger of an observer that is not defined.
            if (store.observers().definitions().stream()
                    .anyMatch(observer -> observer.name().equals(combiner))) {
                throw e;
            }
        }
    }
}
