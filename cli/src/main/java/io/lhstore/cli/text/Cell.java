package io.lhstore.cli.text;

import io.lhstore.client.Key;
import io.lhstore.protocol.Keys;
import org.jspecify.annotations.Nullable;

/** A key and its value, which is null for a deletion. */
@SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
public record Cell(Key key, byte @Nullable [] value) {
    public long bytes() {
        return (long) key.encoded().size() - Keys.HEADER_BYTES + (value == null ? 0 : value.length);
    }
}
