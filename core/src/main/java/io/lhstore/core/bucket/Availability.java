package io.lhstore.core.bucket;

import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.RestoreStep;
import io.lhstore.protocol.wire.RestoreStep.Kind;

/** Which snapshots a bucket's rows can answer for. A split gives both halves the same. */
public final class Availability {
    private long horizon;
    private boolean awaiting;
    private RestoreStep step;

    Availability(BucketState image) {
        horizon = image.getHorizon();
        awaiting = image.getAwaiting();
        step = image.getRestore();
    }

    /** The history is whole from this timestamp on. */
    public long horizon() {
        return horizon;
    }

    /** Whether it has lost its data, or is being restored. It is then unavailable, never empty. */
    public boolean isClosed() {
        return awaiting || step.getKind() == Kind.CLOSED;
    }

    public RestoreStep step() {
        return step;
    }

    void raiseHorizon(long timestamp) {
        horizon = Math.max(horizon, timestamp);
    }

    void noteLoad() {
        if (!step.getLoaded()) {
            step = step.toBuilder().setLoaded(true).build();
        }
    }

    /** Returns whether the rows must go. None of their versions and markers is above {@code newest}. */
    boolean take(RestoreStep next, long newest) {
        boolean spoiled = next.getKind() == Kind.SPOILED;
        boolean clears = spoiled || (step.getLoaded() && next.getKind() != Kind.OPENED);
        if (clears) {
            horizon = Math.max(horizon, newest + 1);
        }
        if (next.getKind() == Kind.OPENED) {
            awaiting = false;
            horizon = Math.max(horizon, next.getTimestamp() + 1);
        }
        awaiting |= spoiled || next.getLost();
        step = next;
        return clears;
    }

    BucketState.Builder save(BucketState.Builder image) {
        image.setHorizon(horizon).setAwaiting(awaiting);
        return step.getRound() == 0 ? image : image.setRestore(step);
    }
}
