package io.lhstore.client.driver;

import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** {@link Stream#map} for a function that can fail: an iterator that is asked again goes on with the same element. */
public final class Gapless<T, R> implements Spliterator<R> {
    private final Spliterator<T> source;
    private final Function<T, R> function;

    /** It was taken from the source, and the function has yet to accept it. */
    private @Nullable T waiting;

    private Gapless(Spliterator<T> source, Function<T, R> function) {
        this.source = source;
        this.function = function;
    }

    public static <T, R> Stream<R> map(Stream<T> source, Function<T, R> function) {
        return StreamSupport.stream(new Gapless<>(source.spliterator(), function), false);
    }

    @Override
    public boolean tryAdvance(Consumer<? super R> action) {
        if (waiting == null) {
            source.tryAdvance(next -> waiting = next);
        }
        if (waiting == null) {
            return false;
        }
        R result = function.apply(waiting);
        waiting = null;
        action.accept(result);
        return true;
    }

    @Override
    public @Nullable Spliterator<R> trySplit() {
        Spliterator<T> first = waiting == null ? source.trySplit() : null;
        return first == null ? null : new Gapless<>(first, function);
    }

    @Override
    public long estimateSize() {
        return source.estimateSize();
    }

    @Override
    public int characteristics() {
        return source.characteristics() & (ORDERED | NONNULL);
    }
}
