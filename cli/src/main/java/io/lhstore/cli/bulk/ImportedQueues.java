package io.lhstore.cli.bulk;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Store;
import io.lhstore.protocol.CombinerQueues;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The combiners' queues that an import has written to. Their additions are folded only after a notification. */
final class ImportedQueues {
    private final Map<String, Set<Key>> byCombiner = new HashMap<>();

    void note(Key key) {
        String combiner = CombinerQueues.ownerOf(key.row());
        if (combiner != null) {
            byCombiner.computeIfAbsent(combiner, _ -> new HashSet<>()).add(Key.of(key.row()));
        }
    }

    /** After the last commit, so that no imported number overwrites a fold. One that is defined later looks by itself. */
    void notifyCombiners(Store store) {
        if (byCombiner.isEmpty()) {
            return;
        }
        for (Observers.Definition observer : store.observers().definitions()) {
            store.transact(tx -> {
                byCombiner.getOrDefault(observer.name(), Set.of()).forEach(queue -> tx.trigger(observer.name(), queue));
                return observer;
            });
        }
    }
}
