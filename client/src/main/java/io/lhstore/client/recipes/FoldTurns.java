package io.lhstore.client.recipes;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.process.Strays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Lets one worker's folds of a queue take turns. They share their busiest keys, so of two at once, one would be wasted.
 * Each fold times its own wait, since a full heap can make any other thread forget to end it. Thread-safe.
 */
final class FoldTurns {
    /** A fold that takes longer no longer keeps the next waiting. Conflicts keep the two right. */
    static final int TURN_MILLIS = 5000;

    private final Map<Key, Turn> turns = new ConcurrentHashMap<>();
    private final Strays overdue = new Strays(Observers.DEFAULT_RUN_DEADLINE.toMillis());
    private final long turnNanos;

    FoldTurns(long turnMillis) {
        turnNanos = TimeUnit.MILLISECONDS.toNanos(turnMillis);
    }

    /** Fails behind folds that hang, or one queue would take all of the worker's places. */
    void take(Key queue, Runnable fold) {
        Turn turn = turns.computeIfAbsent(queue, Turn::new);
        turn.await();
        try {
            if (!overdue.mayRun(queue)) {
                throw new UnavailableException("earlier folds of its queue have not returned");
            }
            fold.run();
        } finally {
            turn.end();
        }
    }

    private final class Turn {
        private final Key queue;

        /** Held by the fold that is next. */
        private final Lock line = new ReentrantLock(true);

        private @Nullable Thread holder;
        private long since;

        Turn(Key queue) {
            this.queue = queue;
        }

        void await() {
            line.lock();
            try {
                takeOver();
            } finally {
                line.unlock();
            }
        }

        private synchronized void takeOver() {
            boolean interrupted = false;
            for (long left; holder != null && (left = turnNanos - (System.nanoTime() - since)) > 0; ) {
                try {
                    TimeUnit.NANOSECONDS.timedWait(this, left);
                } catch (InterruptedException e) {
                    interrupted = true;
                }
            }
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
            if (holder != null) {
                overdue.add(queue);
            }
            holder = Thread.currentThread();
            since = System.nanoTime();
        }

        synchronized void end() {
            if (Thread.currentThread().equals(holder)) {
                holder = null;
                notifyAll();
            } else {
                overdue.remove(queue);
            }
        }
    }
}
