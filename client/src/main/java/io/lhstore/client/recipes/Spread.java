package io.lhstore.client.recipes;

import io.lhstore.protocol.RowCounts;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * How a queue or an index lies in the store.
 *
 * @param header the row that has its number of rows
 * @param stem what its rows have before their number, outside any named group
 * @param copy the row with a copy of that number, or null for a queue
 */
record Spread(String header, String stem, @Nullable String copy) {
    static Spread ofQueue(String name) {
        return new Spread(name + RowCounts.QUEUE, name + RowCounts.QUEUE + "/", null);
    }

    static Spread ofIndex(String name) {
        return new Spread(name + RowCounts.INDEX, stemOfGroup(name, ""), name + RowCounts.INDEX_COPY);
    }

    static String stemOfGroup(String index, String group) {
        return index + RowCounts.INDEX + "/" + group + "/";
    }

    static long rowOf(byte[] term, int rows) {
        CRC32 hash = new CRC32();
        hash.update(term);
        return hash.getValue() % rows;
    }

    boolean isIndex() {
        return copy != null;
    }

    /** Whether a user of so many rows would find the column in that one. */
    boolean finds(int rows, int row, byte[] column) {
        return isIndex() ? rowOf(column, rows) == row : row < rows;
    }
}
