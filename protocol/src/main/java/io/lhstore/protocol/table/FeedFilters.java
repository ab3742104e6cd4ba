package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.FeedFilter;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** A feed has one position for all keys, so all its readers must want the same ones. */
@NullMarked
public final class FeedFilters {
    /** Every change of the table carries them. */
    static final int MOST_BYTES = 20 << 10;

    private FeedFilters() {}

    /** Whether the first take in all keys of the second. An empty list says nothing, and so fits any other. */
    public static boolean cover(List<FeedFilter> wide, List<FeedFilter> narrow) {
        return wide.isEmpty()
                || narrow.stream()
                        .allMatch(one -> wide.stream()
                                .anyMatch(other -> one.getTable() == other.getTable()
                                        && one.getRowPrefix().startsWith(other.getRowPrefix())
                                        && one.getColumnPrefix().startsWith(other.getColumnPrefix())));
    }

    public static String refusal(String feed) {
        return "the feed " + feed
                + " is acknowledged by a reader of other prefixes or another table: give these keys a feed of their own";
    }
}
