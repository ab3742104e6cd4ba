package io.lhstore.bench.workload;

import io.lhstore.client.StoreException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts checks from many threads. A wrong answer is recorded, not thrown, so that no retry can swallow it. */
public final class Checks {
    private final LongAdder checks = new LongAdder();
    private final AtomicLong wrong = new AtomicLong();
    private final Queue<String> examples = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> unsettled = new ConcurrentLinkedQueue<>();
    private long settled;

    /** Returns {@code holds}. */
    public boolean expect(boolean holds, Supplier<String> otherwise) {
        checks.increment();
        if (!holds && wrong.incrementAndGet() <= Verdict.MAX_EXAMPLES) {
            examples.add(otherwise.get());
        }
        return holds;
    }

    /**
     * Runs a transaction, and tells {@code ended} whether it committed: at once, or in {@link #settle()} if the reply
     * was lost. Returns or throws what the transaction does.
     */
    int track(IntSupplier transaction, Consumer<Boolean> ended) {
        int retries;
        try {
            retries = transaction.getAsInt();
        } catch (Target.UnknownOutcome unknown) {
            unsettled.add(() -> ended.accept(unknown.committed()));
            throw unknown;
        } catch (RuntimeException e) {
            ended.accept(false);
            throw e;
        }
        ended.accept(true);
        return retries;
    }

    void settle() {
        for (Runnable next; (next = unsettled.peek()) != null; settled++) {
            next.run();
            unsettled.remove();
        }
    }

    /** Runs a closing audit. If the cluster does not let it finish, the checks so far still count. */
    public Verdict after(Runnable audit) {
        try {
            audit.run();
            return verdict();
        } catch (StoreException e) {
            return verdict(String.valueOf(e.getMessage()));
        }
    }

    public Verdict verdict() {
        return verdict(null);
    }

    private Verdict verdict(@Nullable String unaudited) {
        return new Verdict(checks.sum(), wrong.get(), List.copyOf(examples), settled, unsettled.size(), unaudited);
    }
}
