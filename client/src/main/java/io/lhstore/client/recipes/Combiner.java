package io.lhstore.client.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.CombinerQueues.Form;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers at any keys, to which any number of transactions may add without conflicting: in-link counts, scores, word
 * counts. An addition is queued when its transaction commits. An observer folds the queue into the keys a moment later,
 * each addition exactly once, and can act on every number that changed. Thread-safe.
 *
 * <p>A number is stored as decimal text, and 0 as no value. Nothing else should write those keys. For
 * other values than integers, see {@link MergingCombiner}.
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
    /** A number that a fold has changed. One that is beyond a long is given as the nearest long. */
    public record Change(Key key, long before, long after) {}

    /** Runs in the transaction that folds, so what it writes commits exactly with those changes. */
    public interface Listener {
        void changed(Transaction transaction, List<Change> changes);
    }

    private final Additions<BigInteger> additions;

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
        additions = new Additions<>(store, name, queues, Form.INTEGERS, BigInteger::new, BigInteger::add);
    }

    /**
     * Defines its observer, as {@link Observers#define(String)} does. Additions that were queued when the observer was
     * dropped are folded after all.
     */
    public void define() {
        additions.define();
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
        additions.add(
                transaction,
                amounts,
                amount -> ByteBuffer.allocate(Long.BYTES).putLong(amount).array());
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
        return additions.run(concurrency, deadline, (transaction, sums) -> apply(transaction, sums, listener));
    }

    private void apply(Transaction transaction, Map<Key, BigInteger> sums, Listener listener) {
        sums.values().removeIf(sum -> sum.signum() == 0);
        Map<Key, byte[]> stored = additions.read(transaction, sums.keySet());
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

    private static BigInteger number(byte @Nullable [] text) {
        return text == null ? BigInteger.ZERO : new BigInteger(new String(text, UTF_8));
    }

    private static long nearestLong(BigInteger number) {
        return number.min(BigInteger.valueOf(Long.MAX_VALUE))
                .max(BigInteger.valueOf(Long.MIN_VALUE))
                .longValue();
    }
}
