package io.lhstore.client;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Where a reader of changes goes on from: a snapshot's timestamp, and whose history it is in. Another cluster issues the
 * same timestamps for other data, and so may nodes that a recovery has given up. Save it as text.
 *
 * @param generation the cluster's id, or that of its last recovery
 * @param origin for a feed's batch: which feed, part and prefixes were read, and by whom. Otherwise empty. Cursors of one
 *     snapshot are equal whatever their origins
 */
public record Cursor(long timestamp, long generation, String origin) {
    /** Stands for an empty store, so the changes since it are all keys. */
    public static final Cursor EMPTY = new Cursor(0, 0);

    /** The command of 0.6.0 printed two prefixes at the end, which say too little to be an origin. */
    private static final Pattern FORM =
            Pattern.compile("([0-9]{1,19})@([0-9a-f]{16})(?:\\+([\\w-]+)\\.[0-9a-f]{8}|/[0-9a-f]*/[0-9a-f]*)?");

    public Cursor(long timestamp, long generation) {
        this(timestamp, generation, "");
    }

    /** Reads what {@link #toString} has written. */
    public static Cursor parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (parts.matches()) {
            String origin = parts.group(3) == null ? "" : parts.group(3);
            Cursor cursor =
                    new Cursor(Long.parseLong(parts.group(1)), HexFormat.fromHexDigitsToLong(parts.group(2)), origin);
            if (origin.isEmpty() || cursor.toString().equals(text)) {
                return cursor;
            }
        }
        throw new IllegalArgumentException("'" + text + "' is not a whole cursor");
    }

    /** Throws {@link SnapshotTooOldException} if that snapshot is of another cluster, or a recovery lies between. */
    public void requireHistoryOf(Snapshot snapshot) {
        if (timestamp != 0 && generation != snapshot.cursor().generation) {
            throw new SnapshotTooOldException("the cursor " + this
                    + " is too old: it is from another cluster or from before a recovery. Start again from 0");
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Cursor cursor && timestamp == cursor.timestamp && generation == cursor.generation;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(timestamp ^ generation);
    }

    @Override
    public String toString() {
        String snapshot = timestamp + "@" + HexFormat.of().toHexDigits(generation);
        if (origin.isEmpty()) {
            return snapshot;
        }
        String text = snapshot + "+" + origin;
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(StandardCharsets.US_ASCII));
        return text + "." + HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}
