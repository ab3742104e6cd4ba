package io.lhstore.client;

import java.util.HexFormat;

/**
 * Where a reader of changes goes on from: a snapshot's timestamp, and whose history it is in. Another cluster issues the
 * same timestamps for other data, and so may nodes that a recovery has given up. Save it as text.
 *
 * @param generation the cluster's id, or that of its last recovery
 */
public record Cursor(long timestamp, long generation) {
    /** Stands for an empty store, so the changes since it are all keys. */
    public static final Cursor EMPTY = new Cursor(0, 0);

    /** Reads what {@link #toString} has written. */
    public static Cursor parse(String text) {
        if (!text.matches("[0-9]{1,19}@[0-9a-f]{16}")) {
            throw new IllegalArgumentException("'" + text + "' is not a whole cursor");
        }
        int at = text.indexOf('@');
        return new Cursor(Long.parseLong(text.substring(0, at)), HexFormat.fromHexDigitsToLong(text.substring(at + 1)));
    }

    /** Throws {@link SnapshotTooOldException} if that snapshot is of another cluster, or a recovery lies between. */
    public void requireHistoryOf(Snapshot snapshot) {
        if (timestamp != 0 && generation != snapshot.cursor().generation) {
            throw new SnapshotTooOldException("the cursor " + this
                    + " is too old: it is from another cluster or from before a recovery. Start again from 0");
        }
    }

    @Override
    public String toString() {
        return timestamp + "@" + HexFormat.of().toHexDigits(generation);
    }
}
