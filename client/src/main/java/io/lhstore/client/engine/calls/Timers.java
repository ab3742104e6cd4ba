package io.lhstore.client.engine.calls;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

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
        private @Nullable Timer timer;
        private boolean resting;

        private Chore(long period, BooleanSupplier work) {
            this.period = period;
            this.work = work;
        }

        public void wake() {
            resting = false;
            if (timer == null) {
                timer = timer(period, this::run);
                chores.add(this);
            }
        }

        /** Until it is woken, its next run would find nothing to do. That run keeps its place, but is worth no tick. */
        public void rest() {
            resting = true;
        }

        private void run() {
            timer = null;
            chores.remove(this);
            if (work.getAsBoolean()) {
                wake();
            }
        }
    }

    private final PriorityQueue<Timer> queue = new PriorityQueue<>();

    /** The few that have a run ahead. */
    private final List<Chore> chores = new ArrayList<>();

    private long now;
    private long sequence;

    /** Nothing is due before this. */
    private long earliest = Long.MAX_VALUE;

    public long now() {
        return now;
    }

    /** When the next tick is needed. */
    public long next() {
        Timer first = first(false);
        return first == null ? Long.MAX_VALUE : first.due;
    }

    public void after(long millis, Runnable action) {
        queue.add(timer(millis, action));
    }

    public Chore chore(long period, BooleanSupplier work) {
        return new Chore(period, work);
    }

    public void advance(long millis) {
        now = millis;
        while (earliest <= now) {
            Timer first = first(true);
            earliest = first == null ? Long.MAX_VALUE : first.due;
            if (first != null && first.due <= now) {
                if (first.equals(queue.peek())) {
                    queue.remove();
                }
                first.action.run();
            }
        }
    }

    private Timer timer(long millis, Runnable action) {
        earliest = Math.min(earliest, now + millis);
        return new Timer(now + millis, sequence++, action);
    }

    private @Nullable Timer first(boolean evenResting) {
        Timer first = queue.peek();
        for (int i = 0; i < chores.size(); i++) {
            Chore chore = chores.get(i);
            Timer timer = chore.timer;
            if (timer != null && (evenResting || !chore.resting) && (first == null || timer.compareTo(first) < 0)) {
                first = timer;
            }
        }
        return first;
    }
}
