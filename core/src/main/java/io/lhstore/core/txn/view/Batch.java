package io.lhstore.core.txn.view;

import io.lhstore.core.bucket.EntryWriter;
import java.util.ArrayList;
import java.util.List;

/** Commands that share one log entry, from gathered, through applied, to written to the rows. */
public final class Batch {
    /** Stands for everything before the tenure. */
    public static final Batch PAST = past();

    /** Batches are applied and written in the order of their numbers. */
    public final long number;

    final Waiters untilApplied = new Waiters();
    final Waiters untilWritten = new Waiters();
    EntryWriter commands = new EntryWriter();

    /** The cells that it locks, until it is applied, and those that it gives an outcome, until it is written. */
    List<Cell> locked = new ArrayList<>();

    List<Cell> concluded = new ArrayList<>();
    long bytes;
    public boolean applied;
    boolean written;

    Batch(long number) {
        this.number = number;
    }

    private static Batch past() {
        Batch past = new Batch(0);
        past.applied = true;
        past.written = true;
        return past;
    }
}
