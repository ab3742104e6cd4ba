package io.lhstore.client.recipes;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.Keys;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A counter that any number of transactions may add to without conflicting. Each addition writes a delta to a column of
 * its own, and the value is the sum of the row. Now and then an addition also starts a background transaction that
 * folds the deltas into the empty column. The row must hold nothing else. Thread-safe.
 */
public final class Counter {
    private static final int ADDITIONS_PER_FOLD = 1000;
    private static final int DELTAS_PER_FOLD = 50_000;
    private static final byte[] ALL_COLUMNS = {};
    private static final AtomicLong ADDITIONS = new AtomicLong();

    private final Store store;
    private final byte[] row;
    private final Key base;
    private final AtomicBoolean folding = new AtomicBoolean();

    public Counter(Store store, String row) {
        this.store = store;
        this.row = Keys.utf8(row);
        this.base = Key.of(row);
    }

    /** Adds in a transaction of its own. */
    public void add(long delta) {
        store.transact(tx -> {
            add(tx, delta);
            return delta;
        });
    }

    /** Adds if and when the transaction commits. */
    public void add(Transaction transaction, long delta) {
        // No two transactions share a start, and no two additions in one transaction share a number.
        ByteBuffer column = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(transaction.timestamp())
                .putLong(ADDITIONS.incrementAndGet());
        transaction.put(Key.of(row, column.array()), bytes(delta));
        if (ThreadLocalRandom.current().nextInt(ADDITIONS_PER_FOLD) == 0 && folding.compareAndSet(false, true)) {
            foldInBackground();
        }
    }

    /** A fold that fails or can't start changes nothing, and the next one does its work. */
    private void foldInBackground() {
        try {
            var unused = store.transactAsync(this::fold).whenComplete((folded, failure) -> folding.set(false));
        } catch (RejectedExecutionException full) {
            folding.set(false);
        }
    }

    public long get() {
        try (Snapshot snapshot = store.snapshot()) {
            return get(snapshot);
        }
    }

    /** Throws {@link ArithmeticException} while the sum is beyond a long. */
    public long get(Snapshot snapshot) {
        return snapshot.list(row, ALL_COLUMNS)
                .map(entry -> BigInteger.valueOf(number(entry.value())))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .longValueExact();
    }

    /** Folds up to 50,000 deltas now, and returns how many. The value does not change. */
    public int fold() {
        return store.transact(this::fold);
    }

    private int fold(Transaction transaction) {
        List<Entry> entries =
                transaction.list(row, ALL_COLUMNS).limit(DELTAS_PER_FOLD).toList();
        long sum = 0;
        int deltas = 0;
        for (Entry entry : entries) {
            long delta = number(entry.value());
            if (delta > 0 ? sum > Long.MAX_VALUE - delta : sum < Long.MIN_VALUE - delta) {
                continue;
            }
            sum += delta;
            if (!entry.key().equals(base)) {
                transaction.delete(entry.key());
                deltas++;
            }
        }
        if (deltas > 0) {
            transaction.put(base, bytes(sum));
        }
        return deltas;
    }

    private static byte[] bytes(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }

    private static long number(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong();
    }
}
