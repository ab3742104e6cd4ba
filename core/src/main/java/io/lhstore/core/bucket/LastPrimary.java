package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Command;
import org.jspecify.annotations.NullMarked;

/** Lets the locks that a transaction takes in a row share one copy of its primary's key, and of its footprint. */
@NullMarked
public final class LastPrimary {
    private ByteString primary = ByteString.EMPTY;
    private ByteString footprint = ByteString.EMPTY;

    /** Gives the lock the last one's bytes where they are the same. Its own must keep no others alive. */
    public Command.Builder share(Command.Builder lock) {
        if (!primary.equals(lock.getPrimary())) {
            primary = lock.getPrimary();
        }
        if (lock.hasFootprint() && footprint.equals(lock.getFootprint())) {
            lock.setFootprint(footprint);
        }
        footprint = lock.getFootprint();
        return lock.setPrimary(primary);
    }
}
