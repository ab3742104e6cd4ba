package io.lhstore.core.control.retention;

import io.lhstore.core.oracle.Pins;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Report;

/**
 * How far the fence may rise. A snapshot may be opened under a hold up to the hold's last moment, so the fence passes
 * the hold only on a report that the oracle made after it saw the end.
 */
public final class Collectable {
    private final Layout layout;
    private long offered;
    private long pinned;
    private long leastVersion;

    public Collectable(Layout layout) {
        this.layout = layout;
        pinned = Pins.oldest(layout.holds(), layout.jobs());
        leastVersion = layout.version();
    }

    public void hear(Report report) {
        long version = report.getCollectableVersion() != 0 ? report.getCollectableVersion() : report.getTableVersion();
        if (report.getCollectable() != 0 && version >= leastVersion) {
            offered = report.getCollectable();
        }
    }

    /** Takes the oldest pin that the table's next version has. Gives 0 until the oracle has been heard. */
    public long beside(long pin) {
        if (pin > pinned) {
            offered = Math.min(offered, pinned);
            leastVersion = layout.version() + 1;
        }
        pinned = pin;
        return Math.min(offered, pin);
    }
}
