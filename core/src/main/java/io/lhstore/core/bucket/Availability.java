package io.lhstore.core.bucket;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.CopyProgress;
import io.lhstore.protocol.wire.RestoreStep;
import io.lhstore.protocol.wire.RestoreStep.Kind;
import io.lhstore.protocol.wire.Unloading;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which snapshots a bucket's rows can answer for. A split gives both halves the same. */
public final class Availability {
    private long horizon;
    private boolean awaiting;
    private RestoreStep step;
    private long loadedAt;
    private @Nullable Unloading unloading;

    Availability(BucketState image) {
        horizon = image.getHorizon();
        awaiting = image.getAwaiting();
        step = image.getRestore();
        loadedAt = image.getLoadedAt();
        unloading = image.hasUnloading() ? image.getUnloading() : null;
    }

    /** The history is whole from this timestamp on. */
    public long horizon() {
        return horizon;
    }

    /**
     * The horizon for readers. A recovery raises that because older snapshots may lack lost commits, which one that a
     * standby's bucket has copied whole does not.
     */
    public long readableFrom() {
        return hasWholeCopy() ? 0 : horizon;
    }

    /** Whether it is a standby's that has yet to open, and whose own log says that it has all of some snapshot. */
    public boolean hasWholeCopy() {
        return step.getKind() == Kind.CLOSED && step.getCopy().getWhole() != 0 && unloading == null;
    }

    /** Whether it has lost its data, or is being restored. It is then unavailable, never empty. */
    public boolean isClosed() {
        return awaiting || step.getKind() == Kind.CLOSED || unloading != null;
    }

    /** Whether it is a standby's that has opened, and may still have keys of later snapshots than the one that is kept. */
    public boolean isSettling() {
        return step.hasCopy() && step.getKind() == Kind.OPENED;
    }

    public RestoreStep step() {
        return step;
    }

    public @Nullable Unloading unloading() {
        return unloading;
    }

    /** The part of the bucket's range that has yet to be unloaded, if any. A split may have come since the last page. */
    public @Nullable Range leftToUnload(Range own) {
        if (unloading == null || unloading.getDone() || Long.compareUnsigned(unloading.getFrom(), own.last()) > 0) {
            return null;
        }
        return own.contains(unloading.getFrom()) ? new Range(unloading.getFrom(), own.last()) : own;
    }

    void beginUnloading(RestoreStep next, long from) {
        unloading = Unloading.newBuilder().setStep(next).setLoadedAt(from).build();
    }

    void unloadedThrough(long position, Range own) {
        unloading = Objects.requireNonNull(unloading).toBuilder()
                .setFrom(position + 1)
                .setDone(position == own.last())
                .build();
    }

    void raiseHorizon(long timestamp) {
        horizon = Math.max(horizon, timestamp);
    }

    /** @param timestamp 0 if it is not to be kept */
    void noteLoad(long timestamp) {
        if (!step.getLoaded()) {
            step = step.toBuilder().setLoaded(true).build();
            loadedAt = timestamp;
        }
    }

    void noteCopy(CopyProgress progress) {
        boolean isOver = isSettling() && progress.getStage() == CopyProgress.Stage.SETTLED;
        step = (isOver ? step.toBuilder().clearCopy() : step.toBuilder().setCopy(progress)).build();
    }

    /** Before a split. */
    void halve() {
        CopyProgress copy = step.getCopy();
        if (copy.getOwed() != 0) {
            noteCopy(copy.toBuilder().setOwed(copy.getOwed() / 2).build());
        }
    }

    /** The timestamp of this step's loads, or 0. */
    long loadedAt() {
        return loadedAt;
    }

    /** Whether the rows must go for that step. */
    boolean isUndoneBy(RestoreStep next) {
        return next.getKind() == Kind.SPOILED || (step.getLoaded() && next.getKind() != Kind.OPENED);
    }

    /** None of the rows' versions and markers is above {@code newest}. */
    void take(RestoreStep next, long newest) {
        if (isUndoneBy(next)) {
            horizon = Math.max(horizon, newest + 1);
        }
        if (step.hasCopy()) {
            // A node with an old table may still give readers the standby's snapshot.
            raiseHorizon(StandbyPlans.endOf(step.getCopy().getNext()));
        }
        if (next.getKind() == Kind.OPENED) {
            awaiting = false;
            horizon = Math.max(horizon, next.getTimestamp() + 1);
        }
        if (next.getKind() == Kind.RELEASED && next.getServed()) {
            awaiting = false;
        }
        awaiting |= next.getKind() == Kind.SPOILED || next.getLost();
        step = next.hasCopy()
                ? next.toBuilder()
                        .setCopy(step.getCopy().toBuilder().clearResume().mergeFrom(next.getCopy()))
                        .build()
                : next;
        loadedAt = 0;
        unloading = null;
    }

    BucketState.Builder save(BucketState.Builder image) {
        image.setHorizon(horizon).setAwaiting(awaiting).setLoadedAt(loadedAt);
        if (unloading != null) {
            image.setUnloading(unloading);
        }
        return step.getRound() == 0 ? image : image.setRestore(step);
    }
}
