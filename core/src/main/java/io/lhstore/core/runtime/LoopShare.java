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

    private final Workers workers;
    private final Counters counters;
    private final int sliceKeys;
    private final Queue<BooleanSupplier> fresh = new ArrayDeque<>();

    /** They end one after another. Side by side, all might run out of time. */
    private final Queue<BooleanSupplier> begun = new ArrayDeque<>();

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

    /** Has it take a slice, at once if this turn has time for that, and more until it returns false. */
    public void run(BooleanSupplier search) {
        if (!fresh.isEmpty() || isUsedUp()) {
            fresh.add(search);
        } else if (search.getAsBoolean()) {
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
            if (!begun.element().getAsBoolean()) {
                begun.remove();
            }
        }
        for (passed = 0; !fresh.isEmpty() && !isUsedUp(); ) {
            BooleanSupplier search = fresh.remove();
            if (search.getAsBoolean()) {
                begun.add(search);
            }
        }
        isTurnDue = false;
        askForTurn();
    }
}
