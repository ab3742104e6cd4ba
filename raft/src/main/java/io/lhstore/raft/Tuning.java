package io.lhstore.raft;

import java.util.function.LongSupplier;

/**
 * The timing and sizes that all groups of a node share.
 *
 * @param electionMillis a follower campaigns after one to one and a half times this much silence
 * @param appendBytes the size of one append, unless a single entry is larger
 * @param catchUpBytesPerSecond what a node that lags may be sent however quiet its groups are
 */
public record Tuning(long heartbeatMillis, long electionMillis, int appendBytes, LongSupplier catchUpBytesPerSecond) {
    private static final int BEATS_PER_REST = 20;

    /** How long a group may go without a heartbeat of its own, while its nodes hear each other's beats. */
    public long restMillis() {
        return BEATS_PER_REST * heartbeatMillis;
    }
}
