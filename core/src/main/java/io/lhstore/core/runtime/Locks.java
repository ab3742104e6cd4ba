package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Command;

/** What locks take of the heap. */
public final class Locks {
    /** A lock's command, byte strings and place in its bucket's map, and on a leader its cell. */
    private static final int OVERHEAD_BYTES = 320;

    /** Locks also hold the primary's key, and a stand-in for the primary is one more. */
    private static final long ONE_TRANSACTION_BYTES =
            Limits.TRANSACTION_BYTES * 9 / 8 + (Limits.TRANSACTION_KEYS + 1L) * OVERHEAD_BYTES;

    private Locks() {}

    public static int bytesOf(Command lock) {
        return OVERHEAD_BYTES
                + lock.getKey().size()
                + lock.getPrimary().size()
                + lock.getValue().size();
    }

    /** What a node lets its oldest transaction have. */
    public static long roomForOne(Settings settings) {
        return Math.max(settings.get(Setting.LOCK_BYTES), ONE_TRANSACTION_BYTES);
    }

    /** The same, with a little for all else. */
    public static long room(Settings settings) {
        return roomForOne(settings) + settings.get(Setting.LOCK_BYTES) / 8;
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
