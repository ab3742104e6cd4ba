package io.lhstore.core.runtime;

/** The rows that this node serves most. A conflict is a refused lock, or a wait for the turn on a key. */
public record HotRows(RowSample reads, RowSample writes, RowSample conflicts) {
    HotRows(Clock clock) {
        this(new RowSample(clock), new RowSample(clock), new RowSample(clock));
    }
}
