package io.lhstore.core.runtime;

import io.lhstore.core.io.Rows;

/**
 * Shares out the room that a full disk has left, so that enough stays for the flushes and compactions that free space.
 * Work is limited by what it has taken itself, so room that another program took stops nothing for good.
 */
public final class Reserve {
    /** Until it is freed, a deletion takes up to twice its bytes in the log: a version, a note, and a tombstone for each. */
    private static final int FREE_PER_DELETED = 4;

    /** Below half of the reserve, replicas that catch up may take this share of what is free. */
    private static final int FREE_PER_CAUGHT_UP = 4;

    private final long reserveBytes;
    private final DiskWatch disk;
    private final SharedLog log;
    private final Rows rows;
    private long freeBytes = -1;

    // The log's bytes at the last measurement, when the disk last had room, and when there was last nothing to free.
    private long measuredAt;
    private long roomAt;
    private long freedAt;

    Reserve(long reserveBytes, DiskWatch disk, SharedLog log, Rows rows) {
        this.reserveBytes = reserveBytes;
        this.disk = disk;
        this.log = log;
        this.rows = rows;
    }

    public void observeFreeSpace(long bytes) {
        measuredAt = log.appendedBytes();
        if (freeBytes < 0) {
            // An earlier run's deletions may have taken what is missing.
            freedAt = measuredAt - Math.max(0, reserveBytes - bytes) / 2;
        }
        if (!disk.isFull()) {
            roomAt = measuredAt;
        }
        freeBytes = bytes;
        disk.observeFreeSpace(bytes);
        if (!disk.isFull() || !rows.isFreeingSpace()) {
            freedAt = measuredAt;
        }
    }

    /** Whether deletions have taken their share, and more must wait until that is won back. */
    public boolean holdsDeletionsBack() {
        return disk.isFull() && log.appendedBytes() - freedAt > freeBytes / FREE_PER_DELETED;
    }

    /** Whether the rest is for clean-up and current work, so that no replica may catch up. */
    public boolean isAtFloor() {
        return !hasRoomFor(0);
    }

    /** Whether a replica that catches up may take so many bytes. */
    public boolean hasRoomFor(long bytes) {
        long free = freeBytes - (log.appendedBytes() - measuredAt);
        long taken = log.appendedBytes() - roomAt;
        return !disk.isFull() || bytes <= Math.max(free - reserveBytes / 2, free / FREE_PER_CAUGHT_UP - taken);
    }
}
