package io.lhstore.client.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.CombinerQueues.Form;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * A {@link Combiner} with a merge function of your own, such as a maximum, a sum of fractions or a union. Each addition is
 * merged in exactly once, but in any order and grouping. So the function must be associative and commutative, quick, and
 * the same in all workers. If it throws, the fold is tried again later. Thread-safe.
 *
 * <pre>{@code
 * var scores = new MergingCombiner<>(store, "scores", MergingCombiner.DOUBLES, Double::sum);
 * }</pre>
 *
 * @param <T> of additions and of the keys' values alike
 */
public final class MergingCombiner<T> {
    /** How additions and values are stored. */
    public record Codec<T>(Function<T, byte[]> encode, Function<byte[], T> decode) {}

    /** As decimal text. */
    public static final Codec<Long> LONGS = text(Long::valueOf);

    /** As decimal text, which loses nothing. */
    public static final Codec<Double> DOUBLES = text(Double::valueOf);

    public static final Codec<byte[]> BYTES = new Codec<>(bytes -> bytes, bytes -> bytes);

    /** A value that a fold has changed. */
    public record Change<T>(Key key, Optional<T> before, T after) {}

    /** Runs in the transaction that folds, so what it writes commits exactly with those changes. */
    public interface Listener<T> {
        void changed(Transaction transaction, List<Change<T>> changes);
    }

    private final Additions<T> additions;
    private final Codec<T> codec;
    private final BinaryOperator<T> merge;

    /** With 4 queues. The name is that of its observer. */
    public MergingCombiner(Store store, String name, Codec<T> codec, BinaryOperator<T> merge) {
        this(store, name, 4, codec, merge);
    }

    /** See {@link Combiner#Combiner(Store, String, int)}. */
    public MergingCombiner(Store store, String name, int queues, Codec<T> codec, BinaryOperator<T> merge) {
        this.codec = codec;
        // A map would take null for "remove the key", and so lose its additions.
        this.merge = Objects.requireNonNull(merge, "merge")
                .andThen(merged -> Objects.requireNonNull(merged, "the merge function returned null"))::apply;
        additions = new Additions<>(store, name, queues, Form.OPERANDS, codec.decode, this.merge);
    }

    /** See {@link Combiner#define}. */
    public void define() {
        additions.define();
    }

    /** Adds if and when the transaction commits. */
    public void add(Transaction transaction, Key key, T value) {
        add(transaction, Map.of(key, value));
    }

    /**
     * Costs one write for each queue that the keys belong to.
     *
     * @throws LimitExceededException if one takes over 16 KiB, or the transaction has no room for all. Then none is added.
     */
    public void add(Transaction transaction, Map<Key, T> values) {
        additions.add(transaction, values, value -> {
            byte[] operand = codec.encode.apply(value);
            LimitExceededException.check("an addition", operand.length, CombinerQueues.OPERAND_BYTES, "bytes");
            return operand;
        });
    }

    /** The value as folded so far. After {@link Observers#awaitIdle} it holds every addition. */
    public Optional<T> get(Snapshot snapshot, Key key) {
        return snapshot.get(key).map(codec.decode);
    }

    /** Folds until the worker is closed. */
    public Observers.Worker run(int concurrency) {
        return run(concurrency, (transaction, changes) -> {});
    }

    /** Folds until the worker is closed, and tells the listener. If that throws, the fold is tried again later. */
    public Observers.Worker run(int concurrency, Listener<T> listener) {
        return additions.run(
                concurrency,
                Observers.DEFAULT_RUN_DEADLINE,
                (transaction, added) -> apply(transaction, added, listener));
    }

    private void apply(Transaction transaction, Map<Key, T> added, Listener<T> listener) {
        Map<Key, byte[]> stored = additions.read(transaction, added.keySet());
        List<Change<T>> changes = new ArrayList<>();
        added.forEach((key, addition) -> {
            byte[] before = stored.get(key);
            // The function may change its arguments.
            T after = before == null ? addition : merge.apply(codec.decode.apply(before.clone()), addition);
            byte[] value = codec.encode.apply(after);
            if (!Arrays.equals(value, before)) {
                transaction.put(key, value);
                changes.add(new Change<>(key, Optional.ofNullable(before).map(codec.decode), after));
            }
        });
        if (!changes.isEmpty()) {
            listener.changed(transaction, changes);
        }
    }

    private static <T> Codec<T> text(Function<String, T> parse) {
        return new Codec<>(
                number -> String.valueOf(number).getBytes(UTF_8), bytes -> parse.apply(new String(bytes, UTF_8)));
    }
}
