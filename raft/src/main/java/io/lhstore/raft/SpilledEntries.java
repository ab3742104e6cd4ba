package io.lhstore.raft;

import io.lhstore.protocol.wire.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/** A run of applied entries that the host keeps outside the heap. It may lose them at any time. */
public interface SpilledEntries {
    /**
     * Later gives about this many bytes of the entries that follow the first {@code skip}: one at least, or none if they
     * are lost.
     */
    void read(int skip, int bytes, Consumer<List<LogEntry>> done);

    /** They will not be read again. */
    void release();
}
