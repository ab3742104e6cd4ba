package io.lhstore.client.engine;

import io.lhstore.client.engine.waiting.Timers;

/**
 * Keeps a client's workers from gathering in the queue of one hot row. Once that row limits the rate, the workers must
 * wait somewhere. Left alone, the few transactions that need the row do all the waiting, for seconds. If new
 * transactions start a little later instead, the row commits as many, and the waiting is shared.
 */
final class Restraint {
    /** No transaction is held back for longer than this, and shorter waits for a turn are no reason to hold any. */
    static final int LONGEST_MILLIS = 50;

    private static final int MEMORY_MILLIS = 1000;
    private static final int HELD_PER_WAITER = 12;
    private static final int FEW_WAITERS = 4;
    /** A row that stops fewer of the transactions in progress than one in this many does not limit the rate. */
    private static final int SMALL_SHARE = 8;

    private final Timers timers;
    private int waiters;
    private long until = Long.MIN_VALUE;

    Restraint(Timers timers) {
        this.timers = timers;
    }

    /** A transaction starts to wait for its turns. Run the result when it stops. */
    Runnable waiting() {
        long since = timers.now();
        waiters++;
        return () -> {
            waiters--;
            if (timers.now() - since > LONGEST_MILLIS) {
                until = timers.now() + MEMORY_MILLIS;
            }
        };
    }

    int waiters() {
        return waiters;
    }

    /** How many new transactions should be waiting to start. */
    int toHold(int inProgress) {
        boolean limited = timers.now() < until && waiters * SMALL_SHARE >= inProgress;
        return limited ? Math.max(0, waiters - FEW_WAITERS) * HELD_PER_WAITER : 0;
    }
}
