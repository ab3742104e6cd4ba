package io.lhstore.protocol;

import com.google.protobuf.ByteString;

/**
 * The keys that say over how many rows a queue or an index is spread. No sweep deletes one: the next user would guess the
 * number, and miss what the sweep has left, or what running users go on to write.
 */
public final class RowCounts {
    /** What follows the name in the key's row. */
    public static final String QUEUE = "#queue";

    public static final String INDEX = "#index";
    public static final String COLUMN = "rows";

    private static final ByteString QUEUE_END = ByteString.copyFromUtf8(QUEUE + COLUMN);
    private static final ByteString INDEX_END = ByteString.copyFromUtf8(INDEX + COLUMN);

    private RowCounts() {}

    public static boolean includes(ByteString key) {
        ByteString names = key.substring(Keys.HEADER_BYTES);
        return names.size() == Keys.rowLength(key) + COLUMN.length()
                && (names.endsWith(QUEUE_END) || names.endsWith(INDEX_END));
    }
}
