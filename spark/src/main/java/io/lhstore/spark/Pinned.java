package io.lhstore.spark;

import io.lhstore.client.Cursor;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Table;
import java.io.Serializable;

/** A table at one snapshot, which the {@link Keeper} keeps readable for as long as the driver can reach this object. */
record Pinned(Table table, long timestamp, long generation, int buckets) implements Serializable {
    void requireHistoryOf(Snapshot snapshot) {
        new Cursor(timestamp, generation).requireHistoryOf(snapshot);
    }
}
