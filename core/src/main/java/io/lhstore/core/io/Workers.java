package io.lhstore.core.io;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the blocking calls of {@link Log} and {@link Rows} away from the node's thread. */
public interface Workers {
    /** The node bounds what it has outstanding in each lane. */
    enum Lane {
        /** One at a time, in order: everything on the log. */
        LOG,
        /** One at a time, in order: changes to the rows, and the opening of exports. */
        WRITE,
        /** Point reads, in any order. */
        READ,
        /** Scans, exports, flushes, sizes and clean-up, in any order and several at once. */
        BULK
    }

    /** Runs {@code work} later, then {@code done} on the node's thread. If {@code work} throws, the node stops. */
    <T> void run(Lane lane, Supplier<T> work, Consumer<T> done);

    /** Runs the action on the node's thread, for waits that are shorter than a tick. */
    void after(long micros, Runnable action);

    /**
     * Whether a sync of the log may begin, which it then must. If not, the node gets a turn once it may.
     *
     * @param own only this node's leaders wait for it, and they wait for a follower's sync too
     */
    default boolean maySync(boolean own) {
        return true;
    }
}
