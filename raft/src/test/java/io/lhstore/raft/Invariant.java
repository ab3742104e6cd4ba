package io.lhstore.raft;

import java.util.function.Supplier;

/** What the simulation checks. */
enum Invariant {
    /** No two replicas lead in one term, nor one replica in two of its lives. */
    ONE_LEADER_PER_TERM,
    /** Every replica applies the same entry at an index, whatever disks were lost in between. */
    ONE_ENTRY_PER_INDEX,
    /** A current leader whose round is confirmed has applied all that anybody had applied before the round. */
    CONFIRMED_READS_ARE_FRESH,
    /** What a replica has told its host to log is the log that it has in memory. */
    DISK_MATCHES_MEMORY,
    /** Once the faults end, every member is proven and applies a new entry, unless a majority was emptied. */
    PROGRESS_AFTER_HEALING;

    void check(boolean holds, Supplier<String> evidence) {
        if (!holds) {
            throw new AssertionError(this + ": " + evidence.get());
        }
    }
}
