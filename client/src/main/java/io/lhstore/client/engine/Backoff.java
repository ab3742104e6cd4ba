package io.lhstore.client.engine;

import java.util.Random;

/** How long to wait before trying again: exponential and jittered. It depends on nothing but the caller's own failures. */
final class Backoff {
    private static final int MOST_DOUBLINGS = 8;

    private final Random random;

    Backoff(Random random) {
        this.random = random;
    }

    /** @param failures in a row, from 1 */
    int millis(int failures) {
        return random.nextInt(1 << Math.min(failures, MOST_DOUBLINGS));
    }
}
