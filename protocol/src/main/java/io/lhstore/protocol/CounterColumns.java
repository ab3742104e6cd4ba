package io.lhstore.protocol;

import com.google.protobuf.ByteString;

/**
 * The columns of a counter, as every release writes them. Its value is the sum of its row, so an expiry rule must take all of
 * them or none. A row is a counter's if it has only such columns, each with 8 bytes.
 */
public final class CounterColumns {
    /** 2020. Hardly one hash in fifty begins with a time between then and now. */
    private static final long EARLIEST = Timestamps.ofMillis(1_577_836_800_000L);

    /** Python's additions go by the worker's own clock. */
    private static final long MOST_AHEAD = Timestamps.ofMillis(365L * 24 * 3600 * 1000);

    private CounterColumns() {}

    /** Whether its column has 16 bytes, and begins with a timestamp that fits a write at that commit. */
    public static boolean isAddition(ByteString key, long commit) {
        int columnAt = Keys.HEADER_BYTES + Keys.rowLength(key);
        if (key.size() != columnAt + 2 * Long.BYTES) {
            return false;
        }
        long made = Keys.longAt(key, columnAt);
        return made >= EARLIEST && made - MOST_AHEAD < commit;
    }

    /** An addition, or the empty column, into which releases up to 0.7.0 fold those. */
    public static boolean includes(ByteString key, long commit) {
        return key.size() == Keys.HEADER_BYTES + Keys.rowLength(key) || isAddition(key, commit);
    }
}
