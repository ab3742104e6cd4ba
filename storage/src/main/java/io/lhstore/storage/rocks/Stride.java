package io.lhstore.storage.rocks;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * How far one step of a pass over the keys may go. To count the keys that it sees is not enough: RocksDB passes all those
 * of a cleared bucket in one call, unless the iterator ends sooner.
 *
 * @param last the step's last position
 * @param next where the pass goes on after that, or null if it ends there
 */
@NullMarked
public record Stride(long last, @Nullable ByteString next) {
    /** The step's own count should mostly end it first. */
    private static final int TABLE_BYTES_PER_COUNTED = 4;

    private static final long LEAST_BYTES = 256 << 10;

    /** For a step that may pass about so many bytes. It never divides a row. */
    public static Stride of(Database database, ByteString from, long lastOfPass, long bytes) {
        long first = Keys.position(from);
        long last = lastOfPass;
        while (last != first
                && database.tableBytesIn(new Range(first, last)) / TABLE_BYTES_PER_COUNTED
                        > Math.max(LEAST_BYTES, bytes)) {
            last = first + ((last - first) >>> 1);
        }
        return new Stride(last, last == lastOfPass ? null : Keys.startOf(last + 1));
    }
}
