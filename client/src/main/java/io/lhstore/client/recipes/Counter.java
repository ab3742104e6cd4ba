package io.lhstore.client.recipes;

import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.Keys;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A counter that any number of transactions may add to without conflicting. Each addition writes a delta to a column of
 * its own, and the value is the sum of the row. Now and then an addition also starts background transactions that
 * fold the deltas into the first column. The first time, it waits for them, since the program may be about to end. The row must hold nothing else. Thread-safe.
 */
public final class Counter {
    private static final int ADDITIONS_PER_FOLD = 1000;
    private static final int DELTAS_PER_FOLD = 50_000;

    /** A background fold begins with so few that it gets somewhere in the time that is waited for it. */
    private static final int FIRST_DELTAS = 5000;

    private static final int MOST_FOLDS_IN_A_ROW = 4;
    private static final int WAIT_MILLIS = 5000;
    private static final AtomicLong ADDITIONS = new AtomicLong();

    private final Store store;
    private final Table table;
    private final byte[] row;
    private final AtomicBoolean folding = new AtomicBoolean();
    private final AtomicBoolean hasWaited = new AtomicBoolean();

    public Counter(Store store, String row) {
        this(store, Table.DEFAULT, row);
    }

    public Counter(Store store, Table table, String row) {
        this.store = store;
        this.table = table;
        this.row = Keys.utf8(row);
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
        transaction.put(table.key(row, column.array()), bytes(delta));
        if (ThreadLocalRandom.current().nextInt(ADDITIONS_PER_FOLD) == 0 && folding.compareAndSet(false, true)) {
            foldInBackground();
        }
    }

    /** Says whether it has caught up. */
    private boolean foldBacklog() {
        for (int i = 0; i < MOST_FOLDS_IN_A_ROW; i++) {
            int most = i == 0 ? FIRST_DELTAS : DELTAS_PER_FOLD;
            if (store.transact(tx -> fold(tx, most)) < most - 1) {
                return true;
            }
        }
        return false;
    }

    /**
     * A fold that fails or can't start changes nothing, and the next one does its work. The first may need what its caller
     * has, such as a turn or the last thread of the store's executor. So it has a thread of its own, and the wait is bounded.
     */
    private void foldInBackground() {
        boolean waits = !hasWaited.getAndSet(true);
        try {
            CompletableFuture<?> folds = waits
                    ? Threads.supply(this::foldBacklog, WAIT_MILLIS)
                    : store.transactAsync(tx -> fold(tx, DELTAS_PER_FOLD));
            CompletableFuture<Boolean> ended = folds.handle((folded, failure) -> folding.getAndSet(false));
            if (waits) {
                CompletableFuture<Boolean> inTime = ended.copy();
                Threads.expire(inTime, WAIT_MILLIS);
                inTime.join();
            }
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
        return snapshot.list(table, row, Columns.all())
                .map(entry -> BigInteger.valueOf(number(entry.value())))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .longValueExact();
    }

    /** Folds up to 50,000 deltas into the first now, and returns how many. The value does not change. */
    public int fold() {
        return store.transact(tx -> fold(tx, DELTAS_PER_FOLD));
    }

    /** It adds no column, since an import that brought back the folded ones would leave that beside them. */
    private int fold(Transaction transaction, int most) {
        List<Entry> entries =
                transaction.list(table, row, Columns.all().limit(most)).toList();
        long sum = 0;
        int deltas = 0;
        for (Entry entry : entries) {
            long delta = number(entry.value());
            if (delta > 0 ? sum > Long.MAX_VALUE - delta : sum < Long.MIN_VALUE - delta) {
                continue;
            }
            sum += delta;
            if (!entry.key().equals(entries.get(0).key())) {
                transaction.delete(entry.key());
                deltas++;
            }
        }
        if (deltas > 0) {
            transaction.put(entries.get(0).key(), bytes(sum));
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
