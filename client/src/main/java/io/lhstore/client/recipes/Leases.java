package io.lhstore.client.recipes;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** A lease's end is fixed before its commit, so one that has lost over a tenth to waiting is renewed. */
final class Leases {
    private static final long SLACK_MILLIS = 250;

    /** If every commit is slow, no renewal helps. */
    private static final int MOST_RENEWALS = 3;

    private Leases() {}

    static <T> T fresh(long leaseMillis, T held, UnaryOperator<T> renew) {
        return fresh(leaseMillis, held, renew, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    static <T> T fresh(long leaseMillis, T held, UnaryOperator<T> renew, LongSupplier millis) {
        T latest = held;
        for (int renewals = 0; renewals <= MOST_RENEWALS; renewals++) {
            long began = millis.getAsLong();
            latest = renew.apply(latest);
            if (millis.getAsLong() - began <= Math.max(SLACK_MILLIS, leaseMillis / 10)) {
                break;
            }
        }
        return latest;
    }
}
