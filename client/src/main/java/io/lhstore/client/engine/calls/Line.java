package io.lhstore.client.engine.calls;

import java.util.ArrayList;
import java.util.List;

/** The data on its way to one process. All its loops share the connection, so a call waits behind those to any of them. */
final class Line {
    private static final int CROWD_MILLIS = 30_000;

    final List<Peer> peers = new ArrayList<>(1);

    /** Of the calls that have no answer yet. */
    long waitingBytes;
    /** Of all the calls that were ever sent, and how many of those bytes are known to have arrived or been lost. */
    long queuedBytes;

    long arrivedBytes;
    long watchedAt = Long.MIN_VALUE;
    /** More had arrived at the last look than at the one before, and the rest is on its way. */
    boolean draining;

    private long crowdedUntil = Long.MIN_VALUE;

    /** A call that ends or is resent leaves its data on the way, so this lasts a while. */
    void crowd(long now) {
        crowdedUntil = now + CROWD_MILLIS;
    }

    /** Whether it may have much data queued, either way. A node reads nothing more from a client that it owes much. */
    boolean isCrowded(long now) {
        return now < crowdedUntil;
    }
}
