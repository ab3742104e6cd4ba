package io.lhstore.client.engine;

import io.lhstore.client.engine.calls.Chain;
import io.lhstore.protocol.Plants;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A snapshot's timestamp, and the steps that wait for it. From its issue until {@link #close}, it holds the safe point back. */
public final class Start extends Chain.Link<Start> implements Oracle.Waiter {
    private final Engine engine;

    /** Each is 0 until it has come. */
    private long preview;

    private long timestamp;
    private long issuedAt;
    private long generation;
    private @Nullable Throwable failure;
    private boolean closed;
    private boolean isForWrites;
    private @Nullable Step<?> firstWaiting;
    private @Nullable Step<?> lastWaiting;

    public Start(Engine engine) {
        this.engine = engine;
    }

    /** Asks the oracle for it, and for a preview too if that is for a read. */
    public void ask(long deadline, boolean toRead) {
        engine.oracle.ask(this, 1, toRead, deadline);
    }

    /** Its transaction has writes. */
    public void noteWrites() {
        isForWrites = true;
    }

    @Override
    public boolean isForWrites() {
        return isForWrites;
    }

    /** 0 until it is issued. */
    long timestamp() {
        return timestamp;
    }

    long issuedAt() {
        return issuedAt;
    }

    long generation() {
        return generation;
    }

    /** Takes the step once the timestamp is issued. */
    <T> CompletableFuture<T> then(LongFunction<CompletableFuture<T>> action) {
        return await(action, false);
    }

    /** Reads at the preview while the oracle confirms it. Nothing is seen of that unless it does become the start. */
    public <T> CompletableFuture<T> read(LongFunction<CompletableFuture<T>> read) {
        return await(read, true);
    }

    private <T> CompletableFuture<T> await(LongFunction<CompletableFuture<T>> action, boolean guesses) {
        if (timestamp != 0) {
            return action.apply(timestamp);
        } else if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        Step<T> step = new Step<>(action, guesses);
        if (lastWaiting == null) {
            firstWaiting = step;
        } else {
            lastWaiting.next = step;
        }
        lastWaiting = step;
        if (preview != 0) {
            step.guess();
        }
        return step;
    }

    @Override
    public void previewed(long guess) {
        if (preview == 0) {
            preview = guess;
            for (Step<?> step = firstWaiting; step != null; step = step.next) {
                step.guess();
            }
        }
    }

    @Override
    public void issued(long confirmed) {
        timestamp = confirmed;
        issuedAt = engine.timers.now();
        generation = engine.calls.cluster();
        if (!closed) {
            engine.oracle.hold(this);
        }
        for (Step<?> step = takeWaiting(); step != null; step = step.next) {
            step.take();
        }
    }

    @Override
    public void failed(Throwable cause) {
        failure = cause;
        for (Step<?> step = takeWaiting(); step != null; step = step.next) {
            step.completeExceptionally(cause);
        }
    }

    private @Nullable Step<?> takeWaiting() {
        Step<?> first = firstWaiting;
        firstWaiting = null;
        lastWaiting = null;
        return first;
    }

    public void close() {
        closed = true;
        engine.oracle.release(this);
    }

    /** As with any future, what its action throws is its result. */
    private final class Step<T> extends CompletableFuture<T> implements BiConsumer<T, @Nullable Throwable> {
        private final LongFunction<CompletableFuture<T>> action;
        private final boolean guesses;
        private @Nullable CompletableFuture<T> early;

        @Nullable
        Step<?> next;

        Step(LongFunction<CompletableFuture<T>> action, boolean guesses) {
            this.action = action;
            this.guesses = guesses;
        }

        void guess() {
            if (guesses && early == null) {
                early = actAt(preview);
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored")
        void take() {
            (early != null && (preview == timestamp || Plants.isOn("preview-read-kept")) ? early : actAt(timestamp))
                    .whenComplete(this);
        }

        private CompletableFuture<T> actAt(long snapshot) {
            try {
                return action.apply(snapshot);
            } catch (Throwable thrown) {
                return CompletableFuture.failedFuture(thrown);
            }
        }

        @Override
        public void accept(T value, @Nullable Throwable thrown) {
            if (thrown == null) {
                complete(value);
            } else {
                completeExceptionally(thrown);
            }
        }
    }
}
