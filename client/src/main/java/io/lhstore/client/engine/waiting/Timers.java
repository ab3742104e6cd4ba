package io.lhstore.client.engine.waiting;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The engine's time, in milliseconds from any origin, and what is due when. */
public final class Timers {
    private static final long NEVER = Long.MAX_VALUE;

    private static final class Timer implements Comparable<Timer> {
        final Runnable action;
        long due = NEVER;
        long sequence;

        Timer(Runnable action) {
            this.action = action;
        }

        @Override
        public int compareTo(Timer other) {
            return due != other.due ? Long.compare(due, other.due) : Long.compare(sequence, other.sequence);
        }
    }

    /** Work that repeats for as long as it returns true, so that an idle engine needs no ticks. */
    public final class Chore {
        private final Timer timer = new Timer(this::run);
        private final long period;
        private final BooleanSupplier work;

        private Chore(long period, BooleanSupplier work) {
            this.period = period;
            this.work = work;
        }

        public void wake() {
            if (timer.due == NEVER) {
                schedule(timer, now + period);
            }
        }

        /** It next runs then, or sooner. */
        public void wakeBy(long time) {
            if (time < timer.due) {
                rest();
                schedule(timer, time);
            }
        }

        /** Its work has gone. To wake a thread only to find that out costs as much as a frame. */
        public void rest() {
            if (timer.due != NEVER) {
                queue.remove(timer);
                timer.due = NEVER;
                findNext();
            }
        }

        private void run() {
            timer.due = NEVER;
            if (work.getAsBoolean()) {
                wakeBy(now + period);
            }
        }
    }

    private final PriorityQueue<Timer> queue = new PriorityQueue<>();
    private long now;
    private long next = NEVER;
    private long sequence;

    public long now() {
        return now;
    }

    public long next() {
        return next;
    }

    public void after(long millis, Runnable action) {
        schedule(new Timer(action), now + millis);
    }

    private void schedule(Timer timer, long due) {
        timer.due = due;
        timer.sequence = sequence++;
        queue.add(timer);
        next = Math.min(next, due);
    }

    private void findNext() {
        Timer first = queue.peek();
        next = first == null ? NEVER : first.due;
    }

    public Chore chore(long period, BooleanSupplier work) {
        return new Chore(period, work);
    }

    public void advance(long millis) {
        now = millis;
        while (next <= now) {
            Timer due = queue.remove();
            findNext();
            due.action.run();
        }
    }
}
