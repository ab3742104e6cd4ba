package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.ScanFilter;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The order of an ordered table's keys, and the rows that a filter leaves. Bytes compare as unsigned. */
public final class RowOrder {
    /** By row, and then by column. */
    public static final Comparator<ByteString> KEYS =
            Comparator.comparing(Keys::rowName, Keys.ORDER).thenComparing(Keys.ORDER);

    private RowOrder() {}

    /** The key of the row's empty column. The row may be a byte longer than any, so as to follow one. */
    public static ByteString startOf(long table, ByteString row) {
        return Keys.encode(table, row.toByteArray(), new byte[0]);
    }

    public static boolean hasRange(ScanFilter filter) {
        return !filter.getFromRow().isEmpty() || filter.hasToRow();
    }

    static boolean isInRange(ScanFilter filter, ByteString row) {
        return Keys.ORDER.compare(row, filter.getFromRow()) >= 0
                && (!filter.hasToRow() || Keys.ORDER.compare(row, filter.getToRow()) < 0);
    }

    /** No row of the filter is below this. */
    public static ByteString lowest(ScanFilter filter) {
        return higher(filter.getFromRow(), filter.getRowPrefix());
    }

    public static ByteString higher(ByteString one, ByteString other) {
        return Keys.ORDER.compare(one, other) > 0 ? one : other;
    }

    /** All its rows are below this, unless that is null. */
    public static @Nullable ByteString end(ScanFilter filter) {
        ByteString beyond = beyond(filter.getRowPrefix());
        return filter.hasToRow() && (beyond == null || Keys.ORDER.compare(filter.getToRow(), beyond) < 0)
                ? filter.getToRow()
                : beyond;
    }

    /** The lowest bytes above all that start so, or null if there are none. */
    private static @Nullable ByteString beyond(ByteString prefix) {
        for (int last = prefix.size() - 1; last >= 0; last--) {
            if (prefix.byteAt(last) != (byte) 0xff) {
                byte[] beyond = prefix.substring(0, last + 1).toByteArray();
                beyond[last]++;
                return ByteString.copyFrom(beyond);
            }
        }
        return null;
    }

    /** A start that all the filter's rows have, which is what rights go by. */
    public static ByteString sharedPrefix(ScanFilter filter) {
        ByteString from = filter.getFromRow();
        ByteString to = filter.getToRow();
        int shared = commonPrefix(from, to).size();
        if (shared < from.size() && to.equals(beyond(from.substring(0, shared + 1)))) {
            do {
                shared++;
            } while (shared < from.size() && from.byteAt(shared) == (byte) 0xff);
        }
        return filter.hasToRow() && shared > filter.getRowPrefix().size()
                ? from.substring(0, shared)
                : filter.getRowPrefix();
    }

    public static ByteString commonPrefix(ByteString one, ByteString other) {
        int differs = one.asReadOnlyByteBuffer().mismatch(other.asReadOnlyByteBuffer());
        return differs < 0 ? one : one.substring(0, differs);
    }
}
