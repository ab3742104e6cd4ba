package io.lhstore.core.admission;

import io.lhstore.protocol.Plants;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntConsumer;

/**
 * The permits for one name: so many in each tick. Each lets one transaction run at a time for a while, so they bound what
 * is under way. The cluster keeps its peak over a wide range of that, and the allowance need only change slowly.
 */
final class Ration {
    /** A permit lasts about this long. A quicker change would come before the last one had shown. */
    private static final int SETTLING_TICKS = 40;

    /** Permits that leave together share a frame, and so do their transactions' requests. */
    private static final int BUNDLE = 2;

    private static final double LEAST_PER_TICK = 0.01;

    /** An allowance is at most twice what is used, and this much more. */
    private static final double SPARE_PER_TICK = 0.05;

    /** A full cluster takes about a tenth of a second over a transaction, so a permit serves three or four. */
    private static final double USUAL_PER_START = 0.3;

    private static final double LEAST_TOLERANCE = 1.0 / 3;
    private static final double MOST_TOLERANCE = 6;

    /** The least with no backlog. A permit then serves about one transaction, so many permits don't mean many under way. */
    private static final double EASY_TOLERANCE = 2;

    /** About so many have a say in one transaction: the replicas of its first keys. */
    private static final int MOST_NODES = 9;

    private static final double BACKLOG_MILLIS = 1000;

    /** Permits come once in a tick, so a shorter wait is no sign that they are scarce. */
    private static final int SHORT_WAIT_MILLIS = 20;

    /** A long turn counts for as many ticks as it took, up to this. */
    private static final int LONGEST_TICKS = 5;

    private static final int SAVED_TICKS = 4;
    private static final int CALM_MILLIS = 500;

    /**
     * @param place in the line, as a time
     * @param since when its first transaction began to wait, at its client
     * @param granted hears how many it has got, which is none at {@code until}
     */
    record Wish(long place, long since, long until, int count, IntConsumer granted) {}

    private final Queue<Wish> line = new PriorityQueue<>(Comparator.comparingLong(Wish::place));

    /** Those whose transactions it gives permits for. */
    private double nodes = 1;

    /** For each of those nodes, as is what is used. */
    private double perTick;

    private double credit;
    private double usedPerTick;
    private double startsPerTick;
    private int used;
    private long neededAt;
    private long lastWaitMillis;

    Ration(long now, double startsPerTick) {
        this.startsPerTick = startsPerTick;
        usedPerTick = startsPerTick / 2;
        perTick = Math.max(usedPerTick, SPARE_PER_TICK);
        credit = 1;
        neededAt = now;
    }

    void add(Wish wish) {
        line.add(wish);
    }

    void grant(long now) {
        while (!line.isEmpty() && credit >= Math.min(line.element().count, bundle())) {
            int most = Math.max(bundle(), (int) (credit / line.size()));
            Wish wish = line.remove();
            int count = Math.min(wish.count, most);
            credit -= count;
            used += count;
            lastWaitMillis = now - wish.since;
            wish.granted.accept(count);
        }
    }

    /** At its end, after which nobody would answer those in the line. */
    void grantAll() {
        for (Wish wish = line.poll(); wish != null; wish = line.poll()) {
            wish.granted.accept(wish.count);
        }
    }

    boolean isAwaited() {
        return !line.isEmpty();
    }

    private int bundle() {
        return Math.clamp((int) (nodes * perTick), 1, BUNDLE);
    }

    /**
     * How many times the usual queue the node should put up with. Any node's permits fill all queues, so with one aim for all,
     * the calmest node would come to give permits without bound, and the busiest none. So who gives more aims lower.
     */
    double tolerance() {
        double least = Math.max(LEAST_TOLERANCE, EASY_TOLERANCE * (1 - lastWaitMillis / BACKLOG_MILLIS));
        return Math.min(MOST_TOLERANCE, nodes * Math.max(least, USUAL_PER_START * startsPerTick / perTick));
    }

    /**
     * A node that rations alone gives the permits of all transactions that touch it, and not only of its own. Theirs is then the
     * only queue that they pass, so it may be longer too. See journal/lone-rations.md.
     */
    void standsFor(double nodesPerRation) {
        nodes = Plants.isOn("lone-ration-counts-only-its-own") ? 1 : Math.min(nodesPerRation, MOST_NODES);
    }

    /**
     * @param ticks that were due since the last
     * @param room how many times its present work the name may do
     * @param starts of its transactions, in a tick
     */
    void tick(long now, double ticks, double room, double starts) {
        startsPerTick += (starts - startsPerTick) / SETTLING_TICKS;
        if (!line.isEmpty() && now - line.element().since > SHORT_WAIT_MILLIS) {
            keep(now);
        }
        usedPerTick += (used / nodes - usedPerTick) / SETTLING_TICKS;
        used = 0;
        perTick *= StrictMath.pow(Math.clamp(room, 0.5, 2), Math.min(ticks, LONGEST_TICKS) / SETTLING_TICKS);
        perTick = Math.clamp(perTick, LEAST_PER_TICK, 2 * usedPerTick + SPARE_PER_TICK);
        credit = Math.min(credit + nodes * perTick, Math.max(1, SAVED_TICKS * nodes * perTick));
        List<Wish> overdue = new ArrayList<>(0);
        line.removeIf(wish -> wish.until <= now && overdue.add(wish));
        overdue.forEach(wish -> wish.granted.accept(0));
    }

    void keep(long now) {
        neededAt = now;
    }

    boolean isNeeded(long now) {
        return now - neededAt < CALM_MILLIS;
    }

    int waitMillis(long now) {
        return (int) Math.max(lastWaitMillis, line.isEmpty() ? 0 : now - line.element().since);
    }
}
