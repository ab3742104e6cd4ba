package io.lhstore.client.engine.calls;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The engine's time, in milliseconds from any origin, and what is due when. */
public final class Timers {
    private record Timer(long due, long sequence, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return due != other.due ? Long.compare(due, other.due) : Long.compare(sequence, other.sequence);
        }
    }

    /** Work that repeats for as long as it returns true, so that an idle engine needs no ticks. */
    public final class Chore {
        private final long period;
        private final BooleanSupplier work;
        private boolean scheduled;

        private Chore(long period, BooleanSupplier work) {
            this.period = period;
            this.work = work;
        }

        public void wake() {
            if (!scheduled) {
                scheduled = true;
                after(period, this::run);
            }
        }

        private void run() {
            scheduled = false;
            if (work.getAsBoolean()) {
                wake();
            }
        }
    }

    private final PriorityQueue<Timer> queue = new PriorityQueue<>();
    private long now;
    private long sequence;

    public long now() {
        return now;
    }

    public long next() {
        Timer first = queue.peek();
        return first == null ? Long.MAX_VALUE : first.due;
    }

    public void after(long millis, Runnable action) {
        queue.add(new Timer(now + millis, sequence++, action));
    }

    public Chore chore(long period, BooleanSupplier work) {
        return new Chore(period, work);
    }

    public void advance(long millis) {
        now = millis;
        while (next() <= now) {
            queue.remove().action.run();
        }
    }
}
