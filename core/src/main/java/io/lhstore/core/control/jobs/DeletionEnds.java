package io.lhstore.core.control.jobs;

import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Layout;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.NullMarked;

/**
 * Holds back the news that a deletion has ended until the live nodes' tables show it. A recovery of the control group
 * goes by those, and can't repeat a deletion that may have been stopped.
 */
@NullMarked
public final class DeletionEnds {
    /** One node that reports but hears nothing must not hold up every order about a job. */
    private static final int LONGEST_WAIT_MILLIS = 2000;

    private record Answer(long version, long deadline, Runnable send) {}

    private final Layout layout;
    private final LongSupplier oldestView;
    private final LongSupplier clock;
    private final Queue<Answer> held = new ArrayDeque<>();

    /** The timestamp of the latest end, a version of the table that has it, and when to stop waiting for that. */
    private long ended;

    private long version;
    private long deadline;

    public DeletionEnds(Layout layout, LongSupplier oldestView, LongSupplier clock) {
        this.layout = layout;
        this.oldestView = oldestView;
        this.clock = clock;
    }

    /** For an answer that has the jobs of the present table. */
    public void onceHeard(Runnable send) {
        long latest = Deletions.standing(layout.jobs())
                .mapToLong(job -> job.getSweep().getEnded())
                .max()
                .orElse(0);
        if (latest > ended) {
            ended = latest;
            version = layout.version();
            deadline = clock.getAsLong() + LONGEST_WAIT_MILLIS;
        }
        held.add(new Answer(version, deadline, send));
        release();
    }

    public void release() {
        while (!held.isEmpty()
                && (oldestView.getAsLong() >= held.element().version || clock.getAsLong() >= held.element().deadline)) {
            held.remove().send.run();
        }
    }
}
