package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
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

    /**
     * A lock that shares the bytes of its log entry would keep all of them alive, and nobody counts those.
     *
     * @param primary that of an earlier lock, which is shared if it is the same
     */
    public static Command detach(Command lock, int entryBytes, ByteString primary) {
        Command.Builder own = lock.toBuilder()
                .setKey(copy(lock.getKey()))
                .setPrimary(primary.equals(lock.getPrimary()) ? primary : copy(lock.getPrimary()));
        boolean fillsEntry = lock.getValue().size() >= entryBytes - entryBytes / 8;
        return (lock.hasValue() && !fillsEntry ? own.setValue(copy(lock.getValue())) : own).build();
    }

    private static ByteString copy(ByteString shared) {
        return UnsafeByteOperations.unsafeWrap(shared.toByteArray());
    }
}
