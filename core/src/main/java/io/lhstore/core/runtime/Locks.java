package io.lhstore.core.runtime;

import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Request;

/** What locks take of the heap. */
public final class Locks {
    /** A lock's command, byte strings and place in its bucket's map, and on a leader its cell. */
    public static final int OVERHEAD_BYTES = 320;

    private Locks() {}

    public static int bytesOf(Command lock) {
        return OVERHEAD_BYTES
                + lock.getKey().size()
                + lock.getPrimary().size()
                + lock.getValue().size();
    }

    /** Of the lock that this prewrite would take. */
    public static int bytesOf(Request prewrite) {
        return OVERHEAD_BYTES
                + prewrite.getKey().size()
                + prewrite.getPrewrite().getPrimary().size()
                + prewrite.getPrewrite().getValue().size();
    }
}
