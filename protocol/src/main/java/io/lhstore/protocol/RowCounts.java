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
    /** An index has a copy here, since its groups can be found only by a scan. Every release's sweeps spare such a row. */
    public static final String INDEX_COPY = INDEX + "/copy" + INDEX;

    public static final String COLUMN = "rows";
    public static final int MOST = 1024;

    private static final ByteString QUEUE_END = ByteString.copyFromUtf8(QUEUE + COLUMN);
    private static final ByteString INDEX_END = ByteString.copyFromUtf8(INDEX + COLUMN);

    private RowCounts() {}

    public static boolean includes(ByteString key) {
        return key.size() == Keys.HEADER_BYTES + Keys.rowLength(key) + COLUMN.length()
                && key.size() >= Keys.HEADER_BYTES + QUEUE_END.size()
                && key.byteAt(key.size() - QUEUE_END.size()) == '#'
                && !Keys.isInNamedTable(key)
                && (key.endsWith(QUEUE_END) || key.endsWith(INDEX_END));
    }
}
