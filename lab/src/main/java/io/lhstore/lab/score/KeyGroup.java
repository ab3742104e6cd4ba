package io.lhstore.lab.score;

import io.lhstore.bench.workload.Target;
import io.lhstore.bench.workload.Values;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Keys in different rows that one transaction, and no other, writes: a reader must find all of them or none. */
public record KeyGroup(List<Key> keys) {
    private static final int VALUE_BYTES = 64;

    public static KeyGroup named(String name, int size) {
        return new KeyGroup(
                IntStream.range(0, size).mapToObj(i -> Key.of(name + "/" + i)).toList());
    }

    /** A transaction that has written them, and is yet to commit. */
    public Transaction written(Store store, SplittableRandom random) {
        Transaction transaction = store.begin();
        keys.forEach(key -> transaction.put(key, Values.fresh(key, VALUE_BYTES, random)));
        return transaction;
    }

    public void expect(Target reader, Scorecard score, boolean present) {
        Map<Key, byte[]> found = reader.readAll(0, keys);
        long intact =
                keys.stream().filter(key -> Values.intact(key, found.get(key))).count();
        score.checks()
                .expect(
                        intact == found.size() && intact == (present ? keys.size() : 0),
                        () -> "a transaction that %s shows %d keys, %d of them intact, of %s"
                                .formatted(present ? "committed" : "did not commit", found.size(), intact, keys));
    }
}
