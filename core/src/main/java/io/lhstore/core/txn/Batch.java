package io.lhstore.core.txn;

import io.lhstore.protocol.wire.Commands;
import java.util.ArrayList;
import java.util.List;

/** Commands that share one log entry, from gathered, through applied, to written to the rows. */
final class Batch {
    /** Stands for everything before the tenure. */
    static final Batch PAST = past();

    Commands.Builder commands = Commands.newBuilder();
    List<Cell> cells = new ArrayList<>();
    List<Runnable> waiters = new ArrayList<>();
    long bytes;
    boolean applied;
    boolean written;

    private static Batch past() {
        Batch past = new Batch();
        past.applied = true;
        past.written = true;
        return past;
    }
}
