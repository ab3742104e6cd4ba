package io.lhstore.core.admission;

import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.chunks.SnapshotRoom;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.DiskWatch;
import io.lhstore.core.runtime.SharedLog;
import io.lhstore.core.settings.Setting;

/**
 * Shares out the room that a full disk has left, so that enough stays for the flushes and compactions that free space.
 * Work is limited by what it has taken itself, so room that another program took stops nothing for good.
 */
public final class Reserve implements SnapshotRoom {
    /** Until it is freed, a deletion takes up to twice its bytes in the log: a version, a note, and a tombstone for each. */
    private static final int FREE_PER_DELETED = 4;

    /** Below half of the reserve, replicas that catch up may take this share of what is free. */
    private static final int FREE_PER_CAUGHT_UP = 4;

    private static final int FREE_PER_MARKED = 4;

    private final Context context;
    private final long reserveBytes;
    private final DiskWatch disk;
    private final SharedLog log;
    private final Rows rows;
    private long freeBytes = -1;
    private long lockBytes;
    private long unloggedBytes;
    private long promisedBytes;

    // Promises are observed only once they are logged. These were given since the last measurement, and just before it.
    private long newlyPromisedBytes;
    private long latelyPromisedBytes;

    /** The writes that were on their way to the disk at the last measurement. */
    private long unwrittenBytes;

    /** Those, and the commits of all locks of that time. */
    private long owedBytes;

    /** The first measurement comes before the log is replayed, which takes no room. */
    private boolean isReplayUnmeasured;

    // The bytes written at the last measurement, when the disk last had room, and when there was last nothing to free.
    private long measuredAt;
    private long roomAt;
    private long freedAt;

    // What a copy of old rows found no room for, and until when that counts.
    private long lackedBytes;
    private long lackedUntil = Long.MIN_VALUE;

    Reserve(Context context, Rows rows) {
        this.context = context;
        this.rows = rows;
        reserveBytes = context.settings.get(Setting.DISK_RESERVE_BYTES);
        disk = context.disk;
        log = context.log;
    }

    public void observeFreeSpace(long bytes) {
        measuredAt = writtenBytes();
        if (freeBytes < 0) {
            // An earlier run's deletions may have taken what is missing.
            freedAt = measuredAt - Math.max(0, reserveBytes - bytes) / 2;
        }
        if (!disk.isFull()) {
            roomAt = measuredAt;
        }
        freeBytes = bytes;
        latelyPromisedBytes = newlyPromisedBytes;
        newlyPromisedBytes = 0;
        unwrittenBytes = context.backlogBytes();
        owedBytes = unwrittenBytes + lockBytes;
        isReplayUnmeasured = log.isReplaying();
        review();
        if (!disk.isFull() || !rows.isFreeingSpace()) {
            freedAt = measuredAt;
        }
    }

    /** Large transactions can take the whole reserve between two measurements, so this comes after every few of their locks. */
    void observeLocks(long bytes) {
        lockBytes = bytes;
        review();
    }

    /** Room that a job needs in order to end. The disk is full for all other work once only that is left. */
    public void observePromised(long bytes) {
        promisedBytes = bytes;
        review();
    }

    /** What may yet be promised. Unlike other work, a job may not borrow from the reserve: it could then never end. */
    long spareBytes() {
        return freeBytes - promisedBytes - aheadBytes() - reserveBytes;
    }

    /** What this node's leaders have promised, and no node's {@link #spareBytes} need show yet. */
    long unobservedPromises() {
        return newlyPromisedBytes + latelyPromisedBytes;
    }

    void promise(long bytes) {
        newlyPromisedBytes += bytes;
    }

    /** Rows that go to the disk past the log, as a mend's do, take room like any others. */
    public void noteUnlogged(long bytes) {
        unloggedBytes += bytes;
    }

    private long writtenBytes() {
        return log.appendedBytes() + unloggedBytes;
    }

    /** As last observed. */
    public long lockBytes() {
        return lockBytes;
    }

    /**
     * What is logged is written again as rows, and a lock once more in each checkpoint. None of that can be refused later,
     * so the disk is full already if it would take over half of the reserve.
     */
    private void review() {
        long lacked = context.now() < lackedUntil ? lackedBytes : 0;
        disk.observeFreeSpace(freeBytes - promisedBytes - Math.max(0, aheadBytes() + lacked - reserveBytes / 2));
    }

    /** What a copy may take that lets a replica give up its rows, beside those that have taken so much. */
    public long roomToKeep(long keptBytes) {
        long free = freeBytes - aheadBytes();
        return Math.max(0, Math.max(free - reserveBytes / 2, free / FREE_PER_CAUGHT_UP - keptBytes));
    }

    /**
     * A replica can't catch up without that room. So the disk counts as full until it has it, or for long enough that its
     * replicas are moved if they can be.
     */
    public void lacksRoomFor(long bytes) {
        if (context.now() >= lackedUntil) {
            lackedBytes = bytes;
            lackedUntil = context.now() + 2 * context.settings.get(Setting.REPAIR_MILLIS);
        }
    }

    private long aheadBytes() {
        long unmeasured = isReplayUnmeasured ? 0 : writtenBytes() - measuredAt;
        return owedBytes + 2 * unmeasured + lockBytes;
    }

    @Override
    public boolean canSpare(long bytes) {
        return spareBytes() >= 2 * bytes;
    }

    /** Whether deletions have taken their share on that node, and more must wait until that is won back. */
    boolean holdsDeletionsBack(int node) {
        return node == context.self()
                ? disk.isFull() && writtenBytes() - freedAt > freeBytes / FREE_PER_DELETED
                : context.peers.holdsDeletionsBack(node, context.now());
    }

    /** Whether commit markers may take so many bytes in all, since the disk last had room. */
    public boolean hasRoomForMarkers(long bytes) {
        return !disk.isFull() || bytes <= freeBytes / FREE_PER_MARKED;
    }

    /** Whether the rest is for clean-up and current work, so that no replica may catch up. */
    public boolean isAtFloor() {
        return !hasRoomFor(0);
    }

    /** Snapshots can take the whole reserve between two measurements. */
    @Override
    public boolean hasRoomForNextPart() {
        review();
        return !isAtFloor();
    }

    @Override
    public boolean hasRoomFor(long bytes) {
        long free = freeBytes - unwrittenBytes - 2 * (writtenBytes() - measuredAt) - lockBytes;
        long taken = writtenBytes() - roomAt;
        return !disk.isFull() || bytes <= Math.max(free - reserveBytes / 2, free / FREE_PER_CAUGHT_UP - taken);
    }
}
