package io.lhstore.client.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.driver.LateStarter;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.Timestamps;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Numbers at any keys, to which any number of transactions may add without conflicting: in-link counts, scores, word
 * counts. An addition is queued when its transaction commits. An observer folds the queue into the keys a moment later,
 * each addition exactly once, and can act on every number that changed. Thread-safe.
 *
 * <p>A number is stored as decimal text, and 0 as no value. Nothing else should write those keys.
 *
 * <pre>{@code
 * Combiner inLinks = new Combiner(store, "in-links");
 * inLinks.define();
 * try (var worker = inLinks.run(16, (tx, changes) -> {})) {
 *     store.transact(tx -> {
 *         inLinks.add(tx, Map.of(Key.of(target, "count"), 1L));
 *         return null;
 *     });
 * }
 * }</pre>
 */
public final class Combiner {
    /** One notification covers the additions to a queue that started in such a time, so a fold never lists older ones. */
    private static final long SLOT = Timestamps.ofMillis(1000);

    private static final int RECORD_BYTES = 64 << 10;

    /** A worker that knows no tables takes such a key's row for 32 KiB long. It fails only if the record is shorter. */
    private static final int TABLES_RECORD_BYTES = 15 << 10;

    private static final int KEYS_PER_FOLD = 5000;

    /** Other workers may finish the slots that this one has halved. */
    private static final int SIZES_KEPT = 100_000;

    private static final AtomicLong RECORDS = new AtomicLong();

    /** A number that a fold has changed. One that is beyond a long is given as the nearest long. */
    public record Change(Key key, long before, long after) {}

    /** Runs in the transaction that folds, so what it writes commits exactly with those changes. */
    public interface Listener {
        void changed(Transaction transaction, List<Change> changes);
    }

    private final Store store;
    private final String name;
    private final int queues;

    /** With 4 queues. The name is that of its observer. */
    public Combiner(Store store, String name) {
        this(store, name, 4);
    }

    /**
     * Each key belongs to one queue, and each queue is one row, folded by one transaction at a time. More queues fold
     * more at once, and fewer make additions cheaper. Users that disagree about the number only cause conflicts.
     * No more than 4,096 are used.
     */
    public Combiner(Store store, String name, int queues) {
        if (queues < 1) {
            throw new IllegalArgumentException("a combiner needs at least one queue");
        }
        this.store = store;
        this.name = name;
        this.queues = Math.min(queues, CombinerQueues.MOST);
    }

    /**
     * Defines its observer, as {@link Observers#define(String)} does. Additions that were queued when the observer was
     * dropped are folded after all.
     */
    public void define() {
        store.observers().define(name);
    }

    /** Adds if and when the transaction commits. */
    public void add(Transaction transaction, Key key, long amount) {
        add(transaction, Map.of(key, amount));
    }

    /**
     * Costs one write for each queue that the keys belong to, so it is cheaper than adding one by one.
     *
     * @throws LimitExceededException if the transaction has no room for all of them. Then none is added.
     */
    public void add(Transaction transaction, Map<Key, Long> amounts) {
        Map<Integer, ByteArrayOutputStream> records = new HashMap<>();
        int full = amounts.keySet().stream().allMatch(Table.DEFAULT::contains) ? RECORD_BYTES : TABLES_RECORD_BYTES;
        transaction.allOrNone(() -> {
            amounts.forEach((key, amount) -> {
                int queue = (int) Long.remainderUnsigned(Keys.hash(key.encoded()), queues);
                ByteArrayOutputStream record = records.computeIfAbsent(queue, unused -> new ByteArrayOutputStream());
                record.writeBytes(encode(key, amount));
                if (record.size() >= full) {
                    enqueue(transaction, queue, record.toByteArray());
                    records.remove(queue);
                }
            });
            records.forEach((queue, record) -> enqueue(transaction, queue, record.toByteArray()));
        });
    }

    /**
     * The number as folded so far. After {@link Observers#awaitIdle} it holds every addition.
     *
     * @throws ArithmeticException while the number is beyond a long
     */
    public long get(Snapshot snapshot, Key key) {
        return number(snapshot.get(key).orElse(null)).longValueExact();
    }

    /** Folds until the worker is closed. */
    public Observers.Worker run(int concurrency) {
        return run(concurrency, (transaction, changes) -> {});
    }

    /** Folds until the worker is closed, and tells the listener. If that throws, the fold is tried again later. */
    public Observers.Worker run(int concurrency, Listener listener) {
        return run(concurrency, Observers.DEFAULT_RUN_DEADLINE, listener);
    }

    Observers.Worker run(int concurrency, Duration deadline, Listener listener) {
        return store.observers().run(name, concurrency, deadline, new Folds(listener));
    }

    /** One worker's. What the listener needs is unknown beforehand, so a slot's folds halve after one that was too large or slow. */
    private final class Folds implements LateStarter {
        private final FoldTurns turns = new FoldTurns(FoldTurns.TURN_MILLIS);
        private final Map<Key, Integer> sizes = new ConcurrentHashMap<>();

        /** The keys in each slot's present fold. */
        private final Map<Key, Integer> taken = new ConcurrentHashMap<>();

        private final Listener listener;

        Folds(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void accept(Transaction transaction, Key slot) {
            // A backfill or a trigger may name any key.
            if (name.equals(CombinerQueues.ownerOf(slot.encoded()))) {
                turns.take(Key.of(slot.row()), () -> fold(transaction, slot));
            }
        }

        private void fold(Transaction transaction, Key slot) {
            Map<Key, BigInteger> sums = new LinkedHashMap<>();
            int keys = 0;
            try {
                boolean more = dequeue(transaction, slot, sizes.getOrDefault(slot, KEYS_PER_FOLD), sums);
                keys = sums.size();
                taken.put(slot, keys);
                apply(transaction, sums, listener);
                transaction.commit();
                if (!more) {
                    sizes.remove(slot);
                }
            } catch (LimitExceededException e) {
                halve(slot, sums.size());
                throw e;
            } finally {
                taken.remove(slot, keys);
            }
        }

        @Override
        public void overdue(Key slot) {
            Integer keys = taken.remove(slot);
            if (keys != null) {
                halve(slot, keys);
            }
        }

        private void halve(Key slot, int keys) {
            if (sizes.size() >= SIZES_KEPT) {
                sizes.clear();
            }
            sizes.put(slot, Math.max(1, keys / 2));
        }
    }

    private void enqueue(Transaction transaction, int queue, byte[] record) {
        byte[] row = CombinerQueues.row(name, queue);
        long start = transaction.timestamp();
        // No two transactions share a start, and no two records of one transaction share a number.
        ByteBuffer column = ByteBuffer.allocate(CombinerQueues.COLUMN_BYTES)
                .putLong(start / SLOT)
                .putLong(start)
                .putLong(RECORDS.incrementAndGet());
        transaction.trigger(
                name,
                Key.of(
                        row,
                        ByteBuffer.allocate(Long.BYTES).putLong(start / SLOT).array()));
        transaction.put(Key.of(row, column.array()), record);
    }

    /** Sums up the slot's additions to at most that many keys, and says whether it left any for another run. */
    private boolean dequeue(Transaction transaction, Key slot, int most, Map<Key, BigInteger> sums) {
        Iterator<Entry> records = transaction.list(slot.row(), slot.column()).iterator();
        ByteBuffer bytes = ByteBuffer.allocate(0);
        for (int read = 0; read < most && sums.size() < most && records.hasNext(); read++) {
            Entry record = records.next();
            if (CombinerQueues.isParked(record.value())) {
                throw new IllegalStateException(
                        "imported additions wait: run `lhstore import --finish` once every file is imported");
            }
            bytes = ByteBuffer.wrap(record.value());
            while (bytes.hasRemaining() && sums.size() < most) {
                sums.merge(
                        Key.decode(CombinerQueues.readKey(bytes)),
                        BigInteger.valueOf(bytes.getLong()),
                        BigInteger::add);
            }
            if (bytes.hasRemaining()) {
                transaction.put(record.key(), Arrays.copyOfRange(bytes.array(), bytes.position(), bytes.limit()));
            } else {
                transaction.delete(record.key());
            }
        }
        boolean more = bytes.hasRemaining() || records.hasNext();
        if (more) {
            transaction.trigger(name, slot);
        }
        return more;
    }

    /** Additions to a table that has been dropped are left out, or they would hold up their queue for good. */
    private Map<Key, byte[]> read(Transaction transaction, Set<Key> keys) {
        try {
            return transaction.getAll(keys);
        } catch (RefusedException e) {
            List<Table> tables = store.admin().tables().list();
            if (!keys.removeIf(
                    key -> !Table.DEFAULT.contains(key) && tables.stream().noneMatch(table -> table.contains(key)))) {
                throw e;
            }
            return transaction.getAll(keys);
        }
    }

    private void apply(Transaction transaction, Map<Key, BigInteger> sums, Listener listener) {
        sums.values().removeIf(sum -> sum.signum() == 0);
        Map<Key, byte[]> stored = read(transaction, sums.keySet());
        List<Change> changes = new ArrayList<>();
        sums.forEach((key, sum) -> {
            BigInteger before = number(stored.get(key));
            BigInteger after = before.add(sum);
            if (after.signum() == 0) {
                transaction.delete(key);
            } else {
                transaction.put(key, after.toString().getBytes(UTF_8));
            }
            changes.add(new Change(key, nearestLong(before), nearestLong(after)));
        });
        if (!changes.isEmpty()) {
            listener.changed(transaction, changes);
        }
    }

    private static byte[] encode(Key key, long amount) {
        ReservedRows.refuse(key.encoded());
        return CombinerQueues.addition(key.encoded(), amount);
    }

    private static BigInteger number(byte @Nullable [] text) {
        return text == null ? BigInteger.ZERO : new BigInteger(new String(text, UTF_8));
    }

    private static long nearestLong(BigInteger number) {
        return number.min(BigInteger.valueOf(Long.MAX_VALUE))
                .max(BigInteger.valueOf(Long.MIN_VALUE))
                .longValue();
    }
}
