package io.lhstore.client.engine.calls;

import io.lhstore.protocol.wire.Request;

/** Marks the requests of the last few transactions that hold a turn. It is advice, so nothing need be undone. */
public final class Urgency {
    private final long[] starts = new long[4];
    private int newest;
    private boolean wantsTimestamp;

    /** The next request for timestamps is for a holder. */
    public void timestampWanted() {
        wantsTimestamp = true;
    }

    /** A holder reads or writes at that start. */
    public void holderAt(long start) {
        if (!isHolder(start)) {
            newest = (newest + 1) % starts.length;
            starts[newest] = start;
        }
    }

    void mark(Request.Builder request) {
        if (request.hasTimestamps()
                ? wantsTimestamp
                : request.getTimestamp() != 0 && isHolder(request.getTimestamp())) {
            request.setUrgent(true);
            wantsTimestamp &= !request.hasTimestamps();
        }
    }

    private boolean isHolder(long timestamp) {
        for (long start : starts) {
            if (start == timestamp) {
                return true;
            }
        }
        return false;
    }
}
