package io.lhstore.core.time;

import io.lhstore.protocol.Timestamps;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The node's own time, and the time of day by the clocks that it hears. The former counts ticks, so a node that was paused
 * does not take the pause for others' silence.
 */
public final class Clock {
    private static final int PAUSE_STEPS = 7;

    /** Clocks that differ by less agree, and this node's own then says it more exactly. */
    private static final long SLACK_MILLIS = 250;

    /** For so long after the last beat, as during an election, the time goes on from what the others had said. */
    private static final long MEMORY_MILLIS = 15_000;

    /**
     * What another process's clock showed.
     *
     * @param leastAge how long ago that was at least, and {@code mostAge} at most
     * @param agreedMillis its time of day then, or 0 if that was not {@linkplain #isAgreed agreed}
     */
    public record Reading(String machine, String process, long millis, long leastAge, long mostAge, long agreedMillis) {
        private boolean fits(long time) {
            return time >= millis + leastAge - SLACK_MILLIS && time <= millis + mostAge + SLACK_MILLIS;
        }

        /** Of the times that its clock may show now. */
        private long nearestTo(long time) {
            return Math.max(millis + leastAge, Math.min(time, millis + mostAge));
        }
    }

    /** What {@link #now} has lately left out, by when it went on. */
    private final NavigableMap<Long, Long> pauses = new TreeMap<>();

    private final Setbacks setbacks = new Setbacks();
    private final long longestStep;
    private long lastTick = Long.MIN_VALUE;
    private long now;
    private long wall;
    private long witnessed;
    private long lowerMiddle;
    private long upperMiddle;
    private long timeOfDay;
    private long strict;
    private long accompaniedUntil;
    private boolean agreed;
    private boolean knowsOtherMachines;
    private boolean hearsOtherMachines;
    private long spread;
    private long resumedAt;

    public Clock(long longestStep) {
        this.longestStep = longestStep;
    }

    public void tick(long monotonicMillis, long wallMillis) {
        if (lastTick != Long.MIN_VALUE) {
            now += Math.clamp(monotonicMillis - lastTick, 0, longestStep);
            if (monotonicMillis - lastTick > longestStep) {
                pauses.headMap(now - MEMORY_MILLIS).clear();
                pauses.put(now, monotonicMillis - lastTick - longestStep);
            }
            if (monotonicMillis - lastTick > PAUSE_STEPS * longestStep) {
                resumedAt = now;
            }
            timeOfDay += monotonicMillis - lastTick;
            upperMiddle += monotonicMillis - lastTick;
            strict += monotonicMillis - lastTick;
        }
        lastTick = monotonicMillis;
        wall = wallMillis;
        if (now >= accompaniedUntil) {
            agreed &= timeOfDay() == wall;
            timeOfDay = upperMiddle = strict = wall;
            spread = 0;
        }
        setbacks.note(timeOfDay(), monotonicMillis);
    }

    /** Milliseconds since the node started. */
    public long now() {
        return now;
    }

    /** Milliseconds from any origin, with pauses and long turns in full. */
    public long monotonic() {
        return lastTick;
    }

    /** When the node last went on after a pause long enough to cost it what it led, or 0. */
    public long resumedAt() {
        return resumedAt;
    }

    /** How many milliseconds {@link #now} has left out since it was that. */
    public long pausedSince(long then) {
        return pauses.tailMap(then, false).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Unix milliseconds, which may jump either way. */
    public long wall() {
        return wall;
    }

    /**
     * A Unix time that has passed by this clock and by that of every node whose beats it hears, so one right clock among
     * them makes it true. 0 while it hears none.
     */
    public long witnessed() {
        return witnessed;
    }

    /** Unix milliseconds by most of the clocks that it hears. Of two that differ, it stays with the one that did not jump. */
    public long timeOfDay() {
        return ownIfNear(timeOfDay);
    }

    /** The same, but less smooth, since this node's clock gets no slack. Leases go by it. */
    public long strictTimeOfDay() {
        return strict;
    }

    /** By how much {@link #timeOfDay} may have been set back since it showed that. A restart forgets it. */
    public long setBackSince(long millis) {
        return setbacks.since(millis);
    }

    /** As {@link #timeOfDay}, but of two clocks the later, so that no single one holds it back. 0 if all are beyond belief. */
    public long latest() {
        return believed(ownIfNear(upperMiddle));
    }

    /** Whether {@link #timeOfDay} goes on from a time on which several clocks agreed. */
    public boolean isAgreed() {
        return agreed;
    }

    /** Whether another machine's clock had a say in {@link #median} and {@link #latest}. */
    public boolean hearsOtherMachines() {
        return hearsOtherMachines;
    }

    /** By how much the clocks differ, if nothing says which is right. Otherwise 0. */
    public long dispute() {
        return agreed ? 0 : spread;
    }

    private long ownIfNear(long millis) {
        return Math.abs(wall - millis) <= SLACK_MILLIS ? wall : millis;
    }

    /**
     * The middle one of this clock and those that it hears, or 0 before it has compared them. Of two it is the earlier, so
     * that a fast clock is not its own witness.
     */
    public long median() {
        return lowerMiddle;
    }

    /** That time, or 0 if it is beyond belief. */
    public static long believed(long millis) {
        return Timestamps.ofMillis(millis) < Timestamps.LATEST_BELIEVED ? millis : 0;
    }

    /** Each machine has one vote, and each of its processes has one in that. */
    public void compare(String ownMachine, List<Reading> others) {
        witnessed = others.isEmpty()
                ? 0
                : others.stream().mapToLong(Reading::millis).reduce(wall, Math::min);
        hearsOtherMachines =
                others.stream().anyMatch(other -> !other.machine.equals(ownMachine) && believed(other.millis) > 0);
        if (!knowsOtherMachines && others.stream().anyMatch(other -> !other.machine.equals(ownMachine))) {
            // Processes that read one clock have only agreed with themselves.
            knowsOtherMachines = true;
            agreed = false;
        }
        Map<String, Map<String, Long>> machines = votes(ownMachine, others, this::presentOf);
        if (others.isEmpty() || machines.isEmpty()) {
            lowerMiddle = wall;
            return;
        }
        lowerMiddle = middleOfMachines(machines, 1);
        upperMiddle = middleOfMachines(machines, 0);
        for (Reading other : others) {
            // A node that has just started can't know which of two clocks jumped, but the other may.
            if (!agreed && other.agreedMillis > 0 && !(knowsOtherMachines && other.machine.equals(ownMachine))) {
                timeOfDay = other.agreedMillis + other.leastAge;
                agreed = true;
            }
        }
        spread = upperMiddle - lowerMiddle;
        timeOfDay = nearerMiddle(machines, timeOfDay);
        strict = nearerMiddle(
                votes(ownMachine, others, reading -> reading.nearestTo(presentOf(reading))),
                Math.abs(strict - timeOfDay) <= 2 * SLACK_MILLIS && spread == 0 ? strict : timeOfDay);
        agreed |= spread <= SLACK_MILLIS;
        accompaniedUntil = now + MEMORY_MILLIS;
        setbacks.note(timeOfDay(), lastTick);
    }

    private Map<String, Map<String, Long>> votes(
            String ownMachine, List<Reading> others, ToLongFunction<Reading> present) {
        Map<String, Map<String, Long>> machines = new HashMap<>();
        Stream.concat(Stream.of(new Reading(ownMachine, "", wall, 0, 0, 0)), others.stream())
                .filter(reading -> believed(reading.millis) > 0)
                .forEach(reading -> machines.computeIfAbsent(reading.machine, _ -> new HashMap<>())
                        .merge(reading.process, present.applyAsLong(reading), Math::max));
        return machines;
    }

    private static long nearerMiddle(Map<String, Map<String, Long>> machines, long before) {
        long lower = middleOfMachines(machines, 1);
        long upper = middleOfMachines(machines, 0);
        return before - lower < (upper - lower) / 2 ? lower : upper;
    }

    /** What that clock shows now. Its age leaves a range, which is wide after a pause. */
    private long presentOf(Reading reading) {
        boolean paused = pausedSince(now - reading.mostAge) > 0;
        if (paused && agreed && timeOfDay() != wall && reading.fits(timeOfDay)) {
            return reading.nearestTo(timeOfDay);
        }
        return reading.fits(wall) ? wall : reading.millis + reading.leastAge;
    }

    private static long middleOfMachines(Map<String, Map<String, Long>> machines, int down) {
        return middle(
                machines.values().stream()
                        .map(processes -> middle(processes.values(), down))
                        .toList(),
                down);
    }

    /** @param down 1 for the earlier of two middle ones, and 0 for the later */
    private static long middle(Collection<Long> times, int down) {
        return times.stream().sorted().toList().get((times.size() - down) / 2);
    }
}
