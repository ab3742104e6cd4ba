package io.lhstore.client.engine;

import java.util.Random;

/** How long to wait before trying again: exponential, jittered, and budgeted so that retries can't swamp a node. */
final class Backoff {
    private static final int LONGEST_MILLIS = 256;
    /** Quick retries may come in a burst of this many, and then one for every {@link #ANSWERS_PER_RETRY} answers. */
    private static final int BURST = 2000;

    private static final int ANSWERS_PER_RETRY = 5;

    private final Random random;
    private int credit = BURST * ANSWERS_PER_RETRY;

    Backoff(Random random) {
        this.random = random;
    }

    void answered() {
        credit = Math.min(credit + 1, BURST * ANSWERS_PER_RETRY);
    }

    /** @param failures in a row, from 1 */
    int millis(int failures) {
        int ceiling = LONGEST_MILLIS;
        if (credit >= ANSWERS_PER_RETRY) {
            credit -= ANSWERS_PER_RETRY;
            ceiling = Math.min(ceiling, 1 << Math.min(failures, 30));
        }
        return random.nextInt(ceiling);
    }
}
