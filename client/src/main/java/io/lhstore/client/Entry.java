package io.lhstore.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key and its value. The array is the caller's own. */
@SuppressWarnings("ArrayRecordComponent")
public record Entry(Key key, byte[] value) {
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Entry entry && key.equals(entry.key) && Arrays.equals(value, entry.value);
    }

    @Override
    public int hashCode() {
        return 31 * key.hashCode() + Arrays.hashCode(value);
    }

    @Override
    public String toString() {
        return key + " = " + value.length + " bytes";
    }
}
