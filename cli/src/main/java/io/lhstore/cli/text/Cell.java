package io.lhstore.cli.text;

import io.lhstore.client.Key;

/** A key and its value. */
@SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
public record Cell(Key key, byte[] value) {
    public long bytes() {
        return (long) key.row().length + key.column().length + value.length;
    }
}
