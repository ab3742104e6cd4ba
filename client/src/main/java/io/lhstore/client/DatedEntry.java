package io.lhstore.client;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A key's value, and when that was written. The array is the caller's own.
 *
 * @param timestamp of its commit: it is in every snapshot above this. A restore or a standby gives its keys new ones. It is
 *     0 for the transaction's own write
 */
@SuppressWarnings("ArrayRecordComponent")
public record DatedEntry(Key key, byte[] value, long timestamp) {
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DatedEntry entry
                && key.equals(entry.key)
                && timestamp == entry.timestamp
                && Arrays.equals(value, entry.value);
    }

    @Override
    public int hashCode() {
        return Objects.hash(key, timestamp);
    }

    @Override
    public String toString() {
        return key + " = " + value.length + " bytes at " + timestamp;
    }
}
