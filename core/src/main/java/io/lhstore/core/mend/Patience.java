package io.lhstore.core.mend;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.GrowingPatience;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.NullMarked;

/** The patience of mends, which also knows who has kept them waiting. */
@NullMarked
final class Patience extends GrowingPatience {
    private static final int LEAST_PERIODS = 4;

    private final Map<Integer, Long> lastWaits = new HashMap<>();
    private long waits;

    Patience(Context context) {
        super(context, LEAST_PERIODS);
    }

    /** A replica that is behind or away holds each question for a while, so the others are asked first. */
    void noteWaitFor(int node) {
        lastWaits.put(node, ++waits);
    }

    /** The later that was, the higher. */
    long lastWaitFor(int node) {
        return lastWaits.getOrDefault(node, 0L);
    }
}
