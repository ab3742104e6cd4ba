package io.lhstore.core.settings;

/** What a node counts. Operators see these as metrics, and the simulator uses them to prove that rare paths ran. */
public enum Counter {
    READS,
    SCANS,
    /** Pages of ordered tables, each from all the buckets that the node leads. */
    ORDERED_SCANS,
    /** Reads and scans that needed no confirmation round. */
    LEASED_READS,
    /** Reads of hot keys that this node took for their leaders, and the questions that it put to those. */
    RELAYED_READS,
    RELAYED_READ_QUESTIONS,
    /** Prewrites that waited for an earlier leader's lease to end. */
    LEASE_WAITS,
    /** Times that the oracle stepped ahead to end such a lease. */
    ORACLE_STEPS,
    PREWRITES,
    /** Primary commits: one for each transaction. */
    COMMITS,
    /** Commits that this node ran for a client, repeated ones included. */
    COORDINATED_COMMITS,
    /** Its other work for such clients: reads, pages and outcomes. */
    COORDINATED_STEPS,
    /** Gets, prewrites and commits that a leader has served without a wait or a refusal. */
    SHORT_STEPS,
    /** Reads and commits that a coordinator has begun the short way, and has had to go on with the general one. */
    SHORT_ORDERS_GIVEN_UP,
    CONFLICTS,
    /** Keys and listings that were checked for the commits of serializable transactions. */
    RECHECKS,
    /** The conflicts that those found. */
    RECHECK_CONFLICTS,
    DISK_CONFLICT_CHECKS,
    DISK_OUTCOME_CHECKS,
    /** Searches for the outcome of a transaction whose versions clean-up may have taken. */
    OLD_OUTCOME_CHECKS,
    /** Locks and recent writes that listings, scans and those checks have looked at. */
    MEMORY_KEYS_PASSED,
    /** Reads that took so long that their requests were sent back, and that went on for the next copies. */
    READS_TAKEN_OVER,
    LOCK_WAITS,
    /** Requests of transactions that took 100 ms or more, where they came from their clients. */
    SLOW_CALLS,
    LOCKS_EXPIRED,
    LOCKS_ROLLED_FORWARD,
    LOCKS_ROLLED_BACK,
    TURNS,
    TURNS_EXPIRED,
    TOO_OLD,
    /** Requests answered after exactly one forward, counted by the node that the client asked. */
    FORWARDS_ONE,
    FORWARDS_TWO,
    FORWARDS_REFUSED_THIRD,
    TIMESTAMPS,
    TIMESTAMP_REQUESTS,
    /** Other nodes' reports that this one has passed on. */
    REPORTS_RELAYED,
    /** Its own reports that went straight to the control group, since those through its relay were not confirmed. */
    REPORTS_PAST_RELAY,
    /** Requests that were sent back and not forwarded, since the node's table was late. */
    FORWARDS_WITHHELD,
    /** Given to the new transactions of rationed clients. One that a coordinator passes on counts there too. */
    PERMITS,
    /** Heartbeats at which the node allowed for a slow disk or link, its own or a partner's. */
    SLOW_PACE_BEATS,
    ANSWERS_HELD,
    /** Ticks in which wide scans and loads had used up their share of the time, and yielded to transactions. */
    BULK_YIELD_TICKS,
    DISK_STALLS,
    ELECTIONS_WON,
    LEADER_TRANSFERS,
    CONFIGURATION_CHANGES,
    /** Times that a group which this node led benched the replicas that were away. */
    BENCHES,
    /** Times that the control group let this node lead a benched bucket with another partner, or undid that. */
    RELEASES,
    /** Times that another node has shown this one's folder to be an old copy. */
    OLD_COPIES_CAUGHT,
    SPLITS,
    SPLITS_INTO_BLANK_CHILD,
    SPLITS_OVER_TOMBSTONE,
    SNAPSHOTS_SENT,
    SNAPSHOTS_INSTALLED,
    SNAPSHOTS_REFUSED,
    SNAPSHOT_BYTES,
    TAIL_BYTES_SPILLED,
    /** Entries read back from the disk for replicas that lag. */
    TAIL_ENTRIES_READ,
    /** Times that a replica which lags had been sent all that its pace allowed. */
    CATCH_UP_PAUSES,
    REPLICAS_DISCARDED,
    /** Reads that met damaged rows. */
    DAMAGED_READS,
    /** Pages of damaged rows that were replaced from another replica. */
    MENDS,
    MENDED_BYTES,
    /** Notifications handed to workers. */
    OBSERVER_TICKETS,
    OBSERVER_TICKETS_EXPIRED,
    OBSERVER_FAILURES,
    /** Runs that were stopped at their lock because another had done the work. */
    OBSERVER_RUNS_REFUSED,
    NOTIFICATIONS_SPILLED,
    /** Keys that this node's sweeps have deleted, put back or notified of. */
    SWEPT_KEYS,
    /** Their transactions that met a conflict or got no answer. */
    SWEEP_RETRIES,
    LOG_SYNCS,
    LOG_BYTES,
    CHECKPOINTS,
    FRAMES_SENT
}
