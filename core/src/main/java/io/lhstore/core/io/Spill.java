package io.lhstore.core.io;

import io.lhstore.protocol.wire.LogEntry;
import java.util.List;

/**
 * Disk space for log entries that only a lagging replica needs. Nothing here is durable: it starts empty at each boot,
 * and whatever it loses costs a snapshot. So no call fails. Thread-safe.
 */
public interface Spill {
    /** Stores the entries under a number that is new in this boot. Returns false if it could not. */
    boolean put(long number, List<LogEntry> entries);

    /** Up to this many bytes of the entries after the first {@code skip}, but one at least. None if they are lost. */
    List<LogEntry> get(long number, int skip, int bytes);

    void remove(long number);
}
