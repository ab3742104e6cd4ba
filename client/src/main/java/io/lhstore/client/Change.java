package io.lhstore.client;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A key's last write before a snapshot. The array is the caller's own.
 *
 * @param value empty if the key was deleted
 * @param timestamp when that committed: it is in every snapshot above this
 */
public record Change(Key key, Optional<byte[]> value, long timestamp) {
    public boolean isDeletion() {
        return value.isEmpty();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Change change
                && key.equals(change.key)
                && timestamp == change.timestamp
                && Arrays.equals(value.orElse(null), change.value.orElse(null));
    }

    @Override
    public int hashCode() {
        return Objects.hash(key, timestamp);
    }

    @Override
    public String toString() {
        return key + value.map(bytes -> " = " + bytes.length + " bytes").orElse(" deleted") + " at " + timestamp;
    }
}
