package io.lhstore.cli.text;

import io.lhstore.client.Key;
import org.jspecify.annotations.Nullable;

/** A key and its value, which is null for a deletion. */
@SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
public record Cell(Key key, byte @Nullable [] value) {
    public long bytes() {
        return (long) key.row().length + key.column().length + (value == null ? 0 : value.length);
    }
}
