package io.lhstore.simulator.world;

/** All that outlives a node's process. */
public record Disk(MemoryLog log, MemoryRows rows) {
    public static Disk empty() {
        return new Disk(new MemoryLog(), new MemoryRows());
    }

    /** As a snapshot of the volume would see it, unflushed writes included. */
    public Disk copy() {
        return new Disk(log.copy(), rows.copy());
    }
}
