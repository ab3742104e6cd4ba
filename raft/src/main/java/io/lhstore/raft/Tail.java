package io.lhstore.raft;

import io.lhstore.protocol.wire.LogEntry;
import java.util.List;
import java.util.function.Function;

/** The applied entries that a replica keeps for others that lag. Its owner decides how much room they get, and where. */
public final class Tail {
    private static final int ENTRY_OBJECTS_BYTES = 96;

    /** A run on disk counts for this part of an append more than its size, which bounds the memory of their index. */
    private static final int RUN_OVERHEAD_PARTS = 16;

    private final Raft raft;
    private final RaftLog log;
    private long appliedAtLastExpiry;

    /** Entries through this one are too old to be put on disk. */
    private long overdueThrough;

    Tail(Raft raft, RaftLog log) {
        this.raft = raft;
        this.log = log;
    }

    public long memoryBytes() {
        return log.bytes(log.base(), raft.applied()) + (raft.applied() - log.base()) * ENTRY_OBJECTS_BYTES;
    }

    public long diskBytes() {
        return log.bytes(log.oldest(), log.base())
                + (long) log.spilledRuns() * (raft.tuning().appendBytes() / RUN_OVERHEAD_PARTS);
    }

    /** Moves the oldest entries in memory, as many as one append takes, to where {@code store} puts them. Overdue ones go. */
    public void spill(Function<List<LogEntry>, SpilledEntries> store) {
        long through = log.endOfBatch(log.base(), raft.applied(), raft.tuning().appendBytes());
        if (log.base() < overdueThrough) {
            log.dropThrough(Math.min(through, overdueThrough));
        } else {
            log.spillThrough(through, store);
        }
    }

    /** All entries so far should have expired by now. They leave the disk, and never return there. */
    public void markOverdue() {
        dropSpilled();
        overdueThrough = log.last();
    }

    public void dropSpilled() {
        log.dropThrough(log.base());
    }

    /** Drops what had been applied at the last call, unless it shares a run on disk with later entries. */
    public void expire() {
        log.dropThrough(Math.min(appliedAtLastExpiry, raft.applied()));
        appliedAtLastExpiry = raft.applied();
    }

    /** Keeps only the newer half of what is in memory. */
    public void halve() {
        log.dropThrough(Math.ceilDiv(log.base() + raft.applied(), 2));
    }
}
