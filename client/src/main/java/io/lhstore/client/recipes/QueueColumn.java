package io.lhstore.client.recipes;

import io.lhstore.client.Columns;
import java.util.HexFormat;

/**
 * The one column that an item of a {@link DueQueue} has at a time, for tools that read a queue's rows.
 *
 * <p>Claimed items sort first, by falling end of their lease, and the others follow by rising due time. So all that can be
 * claimed at a moment are one range, which begins with those whose workers have died, and holds no running lease.
 *
 * @param due in Unix milliseconds, as is {@code leaseEnd}
 * @param claims how often it has been claimed, so that no two claims share a column
 * @param leaseEnd 0 while it waits
 */
public record QueueColumn(String id, long due, long claims, long leaseEnd) {
    /** In the year 10889. */
    static final long LAST_MILLI = (1L << 48) - 1;

    private static final String CLAIMED = "claimed:";
    private static final String DUE = "due:";
    private static final int TIME_DIGITS = 12;

    public static QueueColumn parse(String column) {
        String[] parts = column.split(":", -1);
        int at = column.startsWith(CLAIMED) ? 2 : 0;
        if (parts.length != at + 4) {
            throw new IllegalStateException("a queue's row has a column that is no item: " + column);
        }
        long leaseEnd = at == 0 ? 0 : LAST_MILLI - Long.parseLong(parts[1], 16);
        return new QueueColumn(
                parts[at + 2], Long.parseLong(parts[at + 1], 16), Long.parseLong(parts[at + 3]), leaseEnd);
    }

    /** The items that are due by then, and those whose leases have ended by then. */
    public static Columns claimableAt(long millis) {
        return Columns.all().from(CLAIMED + hex(LAST_MILLI - millis)).to(DUE + hex(millis + 1));
    }

    public QueueColumn claimedUntil(long millis) {
        return new QueueColumn(id, due, claims + 1, millis);
    }

    public QueueColumn waitingUntil(long millis) {
        return new QueueColumn(id, millis, claims, 0);
    }

    public String text() {
        return (leaseEnd == 0 ? "" : CLAIMED + hex(LAST_MILLI - leaseEnd) + ":") + DUE + hex(due) + ":" + id + ":"
                + claims;
    }

    private static String hex(long millis) {
        return HexFormat.of().toHexDigits(millis, TIME_DIGITS);
    }
}
