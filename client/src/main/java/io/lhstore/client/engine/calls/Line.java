package io.lhstore.client.engine.calls;

import java.util.ArrayList;
import java.util.List;

/** The data on its way to one process. All its loops share the connection, so a call waits behind those to any of them. */
final class Line {
    final List<Peer> peers = new ArrayList<>(1);

    /** Of the calls that have no answer yet. */
    long waitingBytes;
    /** Of all the calls that were ever sent, and how many of those bytes are known to have arrived or been lost. */
    long queuedBytes;

    long arrivedBytes;
    long watchedAt = Long.MIN_VALUE;
    /** More had arrived at the last look than at the one before, and the rest is on its way. */
    boolean draining;
    /** Until when it may have much data queued. A call that ends or is resent leaves its data there. */
    long crowdedUntil = Long.MIN_VALUE;
}
