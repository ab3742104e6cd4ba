package io.lhstore.client.recipes;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.driver.LateStarter;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.CombinerQueues.Form;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.Timestamps;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * A combiner's queues: how additions get into them, and out again in folds.
 *
 * @param <T> what a fold makes of the additions to one key
 */
final class Additions<T> {
    /** One notification covers the additions to a queue that started in such a time, so a fold never lists older ones. */
    private static final long SLOT = Timestamps.ofMillis(1000);

    private static final int RECORD_BYTES = 64 << 10;

    /** A worker that knows no tables, or no operands, takes such a row for 32 KiB long. It fails only if the record is shorter. */
    private static final int SHORT_RECORD_BYTES = 15 << 10;

    private static final int KEYS_PER_FOLD = 5000;

    /** What a merge function makes of them may be as large. */
    private static final int BYTES_PER_FOLD = 8 << 20;

    /** Other workers may finish the slots that this one has halved. */
    private static final int SIZES_KEPT = 100_000;

    private static final AtomicLong RECORDS = new AtomicLong();

    private final Store store;
    private final String name;
    private final int queues;
    private final Form form;
    private final Function<byte[], T> decode;
    private final BinaryOperator<T> merge;

    Additions(Store store, String name, int queues, Form form, Function<byte[], T> decode, BinaryOperator<T> merge) {
        if (queues < 1) {
            throw new IllegalArgumentException("a combiner needs at least one queue");
        }
        this.store = store;
        this.name = name;
        this.queues = Math.min(queues, CombinerQueues.MOST);
        this.form = form;
        this.decode = decode;
        this.merge = merge;
    }

    void define() {
        store.observers().define(name);
    }

    <A> void add(Transaction transaction, Map<Key, A> amounts, Function<A, byte[]> encode) {
        Map<Integer, ByteArrayOutputStream> records = new HashMap<>();
        int full = form == Form.INTEGERS && amounts.keySet().stream().allMatch(Table.DEFAULT::contains)
                ? RECORD_BYTES
                : SHORT_RECORD_BYTES;
        transaction.allOrNone(() -> {
            amounts.forEach((key, amount) -> {
                ReservedRows.refuse(key.encoded());
                int queue = (int) Long.remainderUnsigned(Keys.hash(key.encoded()), queues);
                ByteArrayOutputStream record = records.computeIfAbsent(queue, unused -> new ByteArrayOutputStream());
                record.writeBytes(form.addition(key.encoded(), encode.apply(amount)));
                if (record.size() >= full) {
                    enqueue(transaction, queue, record.toByteArray());
                    records.remove(queue);
                }
            });
            records.forEach((queue, record) -> enqueue(transaction, queue, record.toByteArray()));
        });
    }

    /** {@code apply} writes a fold's keys, in its transaction. */
    Observers.Worker run(int concurrency, Duration deadline, BiConsumer<Transaction, Map<Key, T>> apply) {
        return store.observers().run(name, concurrency, deadline, new Folds(apply));
    }

    /** One worker's. What the listener needs is unknown beforehand, so a slot's folds halve after one that was too large or slow. */
    private final class Folds implements LateStarter {
        private final FoldTurns turns = new FoldTurns(FoldTurns.TURN_MILLIS);
        private final Map<Key, Integer> sizes = new ConcurrentHashMap<>();

        /** The keys in each slot's present fold. */
        private final Map<Key, Integer> taken = new ConcurrentHashMap<>();

        private final BiConsumer<Transaction, Map<Key, T>> apply;

        Folds(BiConsumer<Transaction, Map<Key, T>> apply) {
            this.apply = apply;
        }

        @Override
        public void accept(Transaction transaction, Key slot) {
            // A backfill or a trigger may name any key.
            if (name.equals(CombinerQueues.ownerOf(slot.encoded()))) {
                turns.take(Key.of(slot.row()), () -> fold(transaction, slot));
            }
        }

        private void fold(Transaction transaction, Key slot) {
            Map<Key, T> sums = new LinkedHashMap<>();
            int keys = 0;
            try {
                boolean more = dequeue(transaction, slot, sizes.getOrDefault(slot, KEYS_PER_FOLD), sums);
                keys = sums.size();
                taken.put(slot, keys);
                apply.accept(transaction, sums);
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

    private void enqueue(Transaction transaction, int queue, byte[] additions) {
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
        transaction.put(Key.of(row, column.array()), form.record(additions));
    }

    /** Sums up the slot's additions to at most that many keys, and says whether it left any for another run. */
    private boolean dequeue(Transaction transaction, Key slot, int most, Map<Key, T> sums) {
        Iterator<Entry> records = transaction.list(slot.row(), slot.column()).iterator();
        ByteBuffer bytes = ByteBuffer.allocate(0);
        long size = 0;
        for (int read = 0; read < most && sums.size() < most && size < BYTES_PER_FOLD && records.hasNext(); read++) {
            Entry record = records.next();
            size += record.value().length;
            if (CombinerQueues.isParked(record.value())) {
                throw new IllegalStateException(
                        "imported additions wait: run `lhstore import --finish` once every file is imported");
            }
            bytes = ByteBuffer.wrap(record.value());
            if (Form.read(bytes) != form) {
                throw new IllegalStateException("a Combiner and a MergingCombiner are both named " + name
                        + ", and neither can fold the other's additions");
            }
            while (bytes.hasRemaining() && sums.size() < most) {
                sums.merge(Key.decode(CombinerQueues.readKey(bytes)), decode.apply(form.readAmount(bytes)), merge);
            }
            if (bytes.hasRemaining()) {
                transaction.put(
                        record.key(), form.record(Arrays.copyOfRange(bytes.array(), bytes.position(), bytes.limit())));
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
    Map<Key, byte[]> read(Transaction transaction, Set<Key> keys) {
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
}
