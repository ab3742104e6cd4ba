package io.lhstore.client.engine.waiting;

import java.util.Random;

/** How long to wait before trying again: exponential and jittered. It depends on nothing but the caller's own failures. */
public final class Backoff {
    private static final int MOST_DOUBLINGS = 8;
    private static final int CROWD_FACTOR = 8;

    private final Random random;

    public Backoff(Random random) {
        this.random = random;
    }

    /** The wait after that many failures in a row, from 1. */
    public int millis(int failures) {
        return random.nextInt(1 << Math.min(failures, MOST_DOUBLINGS));
    }

    /** The same for one of very many that wait for one thing. They gain nothing by asking often. */
    public int inCrowd(int failures) {
        return random.nextInt(CROWD_FACTOR << Math.min(failures, MOST_DOUBLINGS));
    }
}
