package io.lhstore.core.replica.chunks;

/** What the disk can spare for snapshots. */
public interface SnapshotRoom {
    /** Whether a replica that catches up may take so many bytes. */
    boolean hasRoomFor(long bytes);

    /** Whether so many bytes can be logged, and written again as rows, before the disk is full. */
    boolean canSpare(long bytes);

    boolean hasRoomForNextPart();
}
