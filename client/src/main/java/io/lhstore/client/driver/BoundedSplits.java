package io.lhstore.client.driver;

import io.lhstore.client.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The source of a stream that may be larger than the heap. A parallel stream takes batches from it that are bounded in
 * bytes, where the JDK's grow for ever.
 *
 * <p>A stream splits its source for as long as that allows it, and keeps a task for each split until its end. So once
 * batches pile up, which means that no other thread is free, or once there have been very many, one thread takes the rest.
 */
public abstract class BoundedSplits<T> implements Spliterator<T> {
    /** A thread has about two batches at a time. */
    private static final long BATCH_BYTES = Math.max(
            64 << 10,
            Math.min(
                    8 << 20,
                    Runtime.getRuntime().maxMemory() / 32 / Runtime.getRuntime().availableProcessors()));

    private static final int MOST_WAITING = 8;
    private static final int MOST_SPLITS = 1 << 16;

    /** Each batch may have so many more than the last, so that a short stream is shared out too. */
    private static final int GROWTH = 1024;

    /** What an element takes beside its own bytes. */
    private static final int ELEMENT_BYTES = 128;

    private final int characteristics;
    private final ToLongFunction<T> size;
    private final long batchBytes;

    /** Of the batches that no thread has begun. */
    private final AtomicLong waitingBytes = new AtomicLong();

    private long largestBatch;
    private int splits;

    protected BoundedSplits(int characteristics, ToLongFunction<T> size) {
        this(characteristics, size, BATCH_BYTES);
    }

    BoundedSplits(int characteristics, ToLongFunction<T> size, long batchBytes) {
        this.characteristics = characteristics;
        this.size = size;
        this.batchBytes = batchBytes;
    }

    public static long sizeOf(Entry entry) {
        return (long) entry.key().encoded().size() + entry.value().length;
    }

    @Override
    public final @Nullable Spliterator<T> trySplit() {
        if (splits == MOST_SPLITS || waitingBytes.get() > Math.max(MOST_WAITING * batchBytes, 2 * largestBatch)) {
            return null;
        }
        splits++;
        Batch batch = new Batch();
        boolean more = true;
        while (more && batch.bytes < batchBytes && batch.elements.size() < splits * GROWTH) {
            more = tryAdvance(batch::add);
        }
        largestBatch = Math.max(largestBatch, batch.bytes);
        waitingBytes.addAndGet(batch.bytes);
        return batch.elements.isEmpty() ? null : batch;
    }

    @Override
    public final long estimateSize() {
        return Long.MAX_VALUE;
    }

    @Override
    public final int characteristics() {
        return characteristics;
    }

    private final class Batch implements Spliterator<T> {
        List<T> elements = new ArrayList<>();
        long bytes;
        private Iterator<T> rest = Collections.emptyIterator();

        void add(T element) {
            elements.add(element);
            bytes += ELEMENT_BYTES + size.applyAsLong(element);
        }

        @Override
        public boolean tryAdvance(Consumer<? super T> action) {
            if (!elements.isEmpty()) {
                waitingBytes.addAndGet(-bytes);
                rest = elements.iterator();
                elements = List.of();
            }
            if (!rest.hasNext()) {
                rest = Collections.emptyIterator();
                return false;
            }
            action.accept(rest.next());
            return true;
        }

        @Override
        public @Nullable Spliterator<T> trySplit() {
            return null;
        }

        @Override
        public long estimateSize() {
            return elements.size();
        }

        @Override
        public int characteristics() {
            return characteristics;
        }
    }
}
