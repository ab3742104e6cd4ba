package io.lhstore.backup.pack;

import io.lhstore.backup.format.Plan;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.Timestamps;
import java.security.SecureRandom;
import java.util.List;

/**
 * What the machines of a pack agree on. The first to come proposes it.
 *
 * @param cluster stands for the one that a backup is of, and is no real cluster's
 * @param millis when the pack began
 * @param firstTable the id of the first named table. Further ones count on from it
 */
record Terms(long backup, long cluster, long millis, long firstTable, int machines, Sizes sizes) {
    /** A restore moves the cluster's timestamps past the backup's, so this one must not come from a clock. */
    private static final long TIMESTAMP = 1;

    static Terms propose(int machines, Sizes sizes) {
        SecureRandom random = new SecureRandom();
        long millis = System.currentTimeMillis();
        return new Terms(
                random.nextLong(1, Long.MAX_VALUE),
                random.nextLong(1, Long.MAX_VALUE),
                millis,
                TableIds.next(0, Timestamps.ofMillis(millis), random),
                machines,
                sizes);
    }

    Plan plan() {
        return new Plan(backup, cluster, 0, TIMESTAMP, 1, List.of(), null, null, null, true, true, 0);
    }
}
