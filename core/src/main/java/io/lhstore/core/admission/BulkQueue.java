package io.lhstore.core.admission;

import io.lhstore.core.io.Rows;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The disk work of wide scans and loads, for the whole node. However many ask, it takes only some of the threads that
 * flushes and clean-up need too, and while transactions run only one, for a share of the time. That share is its
 * own, so nothing starves.
 */
public final class BulkQueue {
    private static final int IDLE_SLOTS = 2;
    private static final int WINDOW_MILLIS = 500;

    /** Fewer reads and prewrites in a window are no load to yield to. */
    private static final int FEW = 50;

    private record Waiting(Call call, Runnable start) {}

    private final Context context;
    private final Shares shares;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private final TimeShare share = new TimeShare();
    private int running;
    private long windowStart;
    private long operationsBefore;

    private boolean yielding;

    BulkQueue(Context context, Shares shares) {
        this.shares = shares;
        this.context = context;
    }

    /** The node's thread is held up for as long as it takes to send a page, so pages shrink while transactions run. */
    public int pageBytes() {
        return context.settings.getInt(Setting.BATCH_BYTES) / (isYielding() ? 4 : 1);
    }

    /** Does nothing if the call has been answered by its turn. */
    public <T> void run(Call call, Function<Rows, T> work, Consumer<T> done) {
        while (!waiting.isEmpty() && waiting.element().call.isAnswered()) {
            waiting.remove();
        }
        waiting.add(new Waiting(
                call, () -> context.rows.inBulk(work, ending(done), ending(hole -> context.rows.refuse(call, hole)))));
        startWaiting();
    }

    private <T> Consumer<T> ending(Consumer<T> then) {
        return result -> {
            running--;
            startWaiting();
            then.accept(result);
        };
    }

    void tick() {
        share.tick(isYielding(), running > 0, (double) context.settings.get(Setting.BULK_PERCENT));
        if (share.isUsedUp()) {
            context.count(Counter.BULK_YIELD_TICKS);
        }
        startWaiting();
    }

    private void startWaiting() {
        while (!waiting.isEmpty() && !share.isUsedUp() && running < (isYielding() ? 1 : IDLE_SLOTS)) {
            Waiting next = waiting.remove();
            if (!next.call.isAnswered()) {
                running++;
                next.start.run();
            }
        }
    }

    /** Whether transactions run here, so that bulk work keeps to its share of the time. */
    public boolean isYielding() {
        long elapsed = context.now() - windowStart;
        if (elapsed >= WINDOW_MILLIS) {
            long operations = shares.normalRequests();
            yielding = (operations - operationsBefore) * WINDOW_MILLIS > FEW * elapsed;
            operationsBefore = operations;
            windowStart = context.now();
        }
        return yielding;
    }
}
