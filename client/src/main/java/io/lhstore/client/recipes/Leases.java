package io.lhstore.client.recipes;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.StoreException;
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
            try {
                latest = renew.apply(latest);
            } catch (CommitUnknownException | LeaseLostException e) {
                throw e;
            } catch (StoreException e) {
                if (renewals == 0) {
                    throw e;
                }
                // The caller would take the exception to mean that nothing has committed.
                break;
            }
            if (millis.getAsLong() - began <= Math.max(SLACK_MILLIS, leaseMillis / 10)) {
                break;
            }
        }
        return latest;
    }
}
