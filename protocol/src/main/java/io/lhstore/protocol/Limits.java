package io.lhstore.protocol;

/** Sizes and periods that both ends of a connection rely on. */
public final class Limits {
    public static final int ROW_BYTES = 8 << 10;
    public static final int COLUMN_BYTES = 8 << 10;
    public static final int VALUE_BYTES = 8 << 20;

    /** Buckets never merge, and below this size they would take more room than their rows. */
    public static final int LEAST_BUCKET_BYTES = 16 << 10;

    /** As it is sent and stored, a value has one more byte, which says whether it is compressed. */
    public static final int STORED_VALUE_BYTES = VALUE_BYTES + 1;

    public static final int TRANSACTION_KEYS = 100_000;
    public static final long TRANSACTION_BYTES = 64L << 20;

    /** A longer frame is malformed. */
    public static final int FRAME_BYTES = 32 << 20;

    /** A sender starts another frame once one has this much. */
    public static final int FRAME_TARGET_BYTES = 1 << 20;

    /** From this size on, sending costs more for the bytes than for the frame, so nothing is gained by gathering more. */
    public static final int WORTH_SENDING_BYTES = 32 << 10;

    /** The most timestamps in one request. */
    public static final int TIMESTAMP_BATCH = 1 << 16;

    /** Turns are renewed as often. */
    public static final int LOCK_RENEWAL_MILLIS = 300;

    /** A transaction's outcome is known for so long after the safe point has passed its start. Stored pages depend on it. */
    public static final int OUTCOME_MILLIS = 15 * 60_000;

    /** A client asks for room before it sends a value that is so long. */
    public static final int LARGE_VALUE_BYTES = 1 << 20;

    /** The most keys on which one transaction takes turns. */
    public static final int TURNS = 8192;

    /** How long the oracle remembers an open snapshot. Clients repeat theirs several times in this period. */
    public static final int SNAPSHOT_HOLD_MILLIS = 10_000;

    public static final int OBSERVERS = 64;
    public static final int OBSERVED_PREFIX_BYTES = 256;

    /** How often a worker names the items that it has in hand, and how often it enlists. */
    public static final int WORK_RENEWAL_MILLIS = 500;

    public static final int ENLIST_MILLIS = 1000;

    /** In a larger cluster, neither clients nor nodes ask the oracle itself. */
    public static final int NODES_WITHOUT_RELAYS = 32;

    /** A node answers a request for permits within this time, if only with none. */
    public static final int PERMIT_WAIT_MILLIS = 2000;

    /** Of one scan. */
    public static final int COLUMN_PREFIXES = 64;

    private Limits() {}
}
