package io.lhstore.core.io;

import io.lhstore.protocol.wire.LogBatch;
import java.util.function.Consumer;

/** The log that all groups of a node share. It is read only when the node starts. One thread uses it at a time. */
public interface Log {
    /**
     * Called once, first. Gives the batches after {@code sequence} in order, durable, and cuts off a torn last one.
     *
     * @throws DamagedException if an acknowledged batch after {@code sequence} is unreadable or was dropped, or the
     *     log ends before {@code sequence}
     */
    void replay(long sequence, Consumer<LogBatch> reader);

    /** Returns once the batch is durable. Its sequence is one more than the last, or 1. */
    void append(LogBatch batch);

    /** The batches up to this one will not be replayed again. */
    void dropThrough(long sequence);

    /**
     * Dropped batches may stay in the files, whose space is used again. This makes the log leave those files, so that
     * nothing earlier is on the disk a few appends after the next batch has been dropped.
     */
    void startAfresh();

    /** Where it is kept, for a {@link DamagedException}. */
    default String place() {
        return "";
    }

    /** The room that a batch of this size takes in the files. Any thread may ask. */
    default long bytesFor(long batchBytes) {
        return batchBytes;
    }

    /** The space that is left on the disk. Any thread may ask. */
    long freeBytes();

    /** Whether some write to the disk is waiting for room. It never waits, so the node's thread may ask. */
    default boolean isOutOfRoom() {
        return false;
    }
}
