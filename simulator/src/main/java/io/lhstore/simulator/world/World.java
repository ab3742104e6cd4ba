package io.lhstore.simulator.world;

import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run's time, in microseconds, with its future events, its randomness and its record of what happened. */
public final class World {
    public static final long MILLI = 1_000;
    public static final long SECOND = 1_000_000;

    /** Far more events than this at one instant can only be a loop. */
    private static final int EVENTS_AT_ONCE = 5_000_000;

    private static final long LOOK_EVERY = 200 * MILLI;

    private record Event(long time, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> future = new PriorityQueue<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private final Dice dice;
    private final @Nullable Consumer<String> trace;
    private long now;
    private long scheduled;
    private long digest;

    /** Tracing never changes a run. */
    public World(long seed, @Nullable Consumer<String> trace) {
        this.dice = new Dice(new SplittableRandom(seed));
        this.trace = trace;
    }

    public long now() {
        return now;
    }

    /** A generator of its own for each part, so that a change to one part leaves the others' draws alone. */
    public Dice newDice() {
        return dice.split();
    }

    public void after(long delay, Runnable action) {
        future.add(new Event(now + delay, scheduled++, action));
    }

    public void run(long duration) {
        runUntil(() -> false, duration);
    }

    /** Tests the condition after every event. Returns false if the time ran out first. */
    public boolean runUntil(BooleanSupplier condition, long limit) {
        long end = now + limit;
        int atOnce = 0;
        while (!condition.getAsBoolean()) {
            Event event = future.peek();
            if (event == null || event.time > end) {
                now = end;
                return false;
            }
            future.remove();
            atOnce = event.time == now ? atOnce + 1 : 0;
            Violation.unless(atOnce < EVENTS_AT_ONCE, () -> "time stands still");
            now = event.time;
            digest = digest * 0x9E3779B97F4A7C15L + now + event.order;
            event.action.run();
        }
        return true;
    }

    /** Runs until there is no complaint, and fails with the last one if that takes too long. */
    public void await(long limit, Supplier<@Nullable String> complaint) {
        await(() -> limit, complaint);
    }

    public void await(LongSupplier limit, Supplier<@Nullable String> complaint) {
        long began = now;
        for (String last = complaint.get(); last != null; last = complaint.get()) {
            if (now - began >= limit.getAsLong()) {
                throw new Violation("no progress in " + limit.getAsLong() / SECOND + " s: " + last);
            }
            run(LOOK_EVERY);
        }
    }

    /** Depends on the time and order of every event so far. */
    public long digest() {
        return digest;
    }

    public void trace(String who, Supplier<String> what) {
        if (trace != null) {
            trace.accept(String.format(Locale.ROOT, "%11.6f %-9s %s", now / 1e6, who, what.get()));
        }
    }

    /** Counts a rare event, and traces it. */
    public void note(String who, String event) {
        count(event, 1);
        trace(who, () -> "** " + event);
    }

    public void count(String name, long amount) {
        counts.merge(name, amount, Long::sum);
    }

    public Map<String, Long> counts() {
        return new TreeMap<>(counts);
    }
}
