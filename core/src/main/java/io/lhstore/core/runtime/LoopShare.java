package io.lhstore.core.runtime;

import io.lhstore.core.io.Workers;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Counters;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.NullMarked;

/**
 * Bounds how many keys in its leaders' memory a node searches in one turn, however many calls and locks there are. A search
 * goes slice by slice. First slices have a share of their own, so a short search does not wait for the long ones.
 */
@NullMarked
public final class LoopShare {
    private static final int MOST_SLICE_KEYS = 1024;
    private static final int BATCH_BYTES_PER_KEY = 1024;
    private static final int SLICES_PER_TURN = 8;
    private static final long PAUSE_MICROS = 100;

    /** The step takes one slice, and returns whether to take another. */
    private record Search(Call call, BooleanSupplier step) {
        boolean advance() {
            return !call.isAnswered() && step.getAsBoolean();
        }
    }

    private final Workers workers;
    private final Counters counters;
    private final int sliceKeys;
    private final Queue<Search> fresh = new ArrayDeque<>();

    /** They end one after another. Side by side, all might run out of time. */
    private final Queue<Search> begun = new ArrayDeque<>();

    private long passed;
    private boolean isTurnDue;

    LoopShare(Workers workers, Settings settings, Counters counters) {
        this.workers = workers;
        this.counters = counters;
        sliceKeys = Math.clamp(settings.get(Setting.BATCH_BYTES) / BATCH_BYTES_PER_KEY, 2, MOST_SLICE_KEYS);
    }

    public int sliceKeys() {
        return sliceKeys;
    }

    /** Runs the step, at once if this turn has time for it, and again until it returns false or the call is answered. */
    public void run(Call call, BooleanSupplier step) {
        Search search = new Search(call, step);
        if (!fresh.isEmpty() || isUsedUp()) {
            fresh.add(search);
        } else if (search.advance()) {
            begun.add(search);
        }
        askForTurn();
    }

    /** Each step says what it has done. */
    public void passed(int keys) {
        passed += keys;
        counters.add(Counter.MEMORY_KEYS_PASSED, keys);
    }

    private boolean isUsedUp() {
        return passed >= (long) SLICES_PER_TURN * sliceKeys;
    }

    private void askForTurn() {
        if (!isTurnDue && !(fresh.isEmpty() && begun.isEmpty())) {
            isTurnDue = true;
            workers.after(PAUSE_MICROS, this::turn);
        }
    }

    private void turn() {
        for (passed = 0; !begun.isEmpty() && !isUsedUp(); ) {
            if (!begun.element().advance()) {
                begun.remove();
            }
        }
        for (passed = 0; !fresh.isEmpty() && !isUsedUp(); ) {
            Search search = fresh.remove();
            if (search.advance()) {
                begun.add(search);
            }
        }
        isTurnDue = false;
        askForTurn();
    }
}
