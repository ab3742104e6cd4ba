package io.lhstore.core.replica;

import io.lhstore.core.pace.Pace;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Finds the nodes that answer, but would keep a restarted replica waiting for its proof. A node <em>lags</em> if it owes
 * the groups led here more than it has taken lately, and its link is <em>clogged</em> if even a beat takes seconds.
 *
 * <p>A bench has a price, so a verdict needs lasting evidence. Verdicts decide when a bench is tried, and never what a
 * quorum is. See journal/laggards.md.
 */
final class Laggards {
    /** In times that it takes to count as down: how long a node must be seen to lag. */
    private static final int PATIENCE = 2;

    /** A verdict ends at once if its measure falls to one part in this many of the limit. */
    private static final int CLEARLY_UNDER = 2;

    /** Whether a measure is over its limit. That changes only once the measure has said otherwise for a while. */
    private static final class Verdict {
        private final long patienceMillis;
        private long contradictedSince = Long.MAX_VALUE;
        boolean holds;

        Verdict(long patienceMillis) {
            this.patienceMillis = patienceMillis;
        }

        /** Returns whether it has changed. */
        boolean weigh(long measure, long limit, long now) {
            boolean contradicted = holds != measure > limit;
            contradictedSince = contradicted ? Math.min(contradictedSince, now) : Long.MAX_VALUE;
            boolean turns =
                    contradicted && (now - contradictedSince >= patienceMillis || measure <= limit / CLEARLY_UNDER);
            if (turns) {
                holds = !holds;
                contradictedSince = Long.MAX_VALUE;
            }
            return turns;
        }
    }

    private final class Follower {
        final Verdict lags = new Verdict(PATIENCE * downMillis);
        final Verdict clogged = new Verdict(downMillis);

        /** A ring of bytes acknowledged, with a slot for each time that it takes to count as down. */
        final long[] taken = new long[Absentees.SILENCE];

        long owed;

        /** {@link Pace} believes no round trip until it has timed two. */
        long timings;

        long takenLately() {
            return Arrays.stream(taken).sum();
        }
    }

    private final LongSupplier clock;
    private final Pace pace;
    private final IntConsumer changed;
    private final long downMillis;
    private final long appendBytes;
    private final Int2ObjectMap<Follower> followers = new Int2ObjectLinkedOpenHashMap<>();
    private long period;

    /** @param changed is told of a node about which a verdict has changed */
    Laggards(LongSupplier clock, Pace pace, IntConsumer changed, long downMillis, long appendBytes) {
        this.clock = clock;
        this.pace = pace;
        this.changed = changed;
        this.downMillis = downMillis;
        this.appendBytes = appendBytes;
    }

    /** Call every heartbeat period, and then {@link #add} what each group is owed. */
    void beginCount() {
        long current = clock.getAsLong() / downMillis;
        for (period = Math.max(period, current - Absentees.SILENCE); period < current; ) {
            period++;
            followers.values().forEach(follower -> follower.taken[slot()] = 0);
        }
        followers.values().forEach(follower -> follower.owed = 0);
    }

    /** @param takenBytes since the last count */
    void add(int node, long owedBytes, long takenBytes) {
        Follower follower = follower(node);
        follower.owed += owedBytes;
        follower.taken[slot()] += takenBytes;
    }

    /** A round trip to that node has ended. Only then is it judged: one that can't hear this node may hear the others. */
    void timed(int node) {
        Follower follower = follower(node);
        follower.timings++;
        long now = clock.getAsLong();
        boolean lagChanged = follower.lags.weigh(follower.owed, follower.takenLately(), now);
        if (follower.clogged.weigh(pace.queueMillis(node), downMillis, now) || lagChanged) {
            changed.accept(node);
        }
    }

    boolean lags(int node) {
        return follower(node).lags.holds;
    }

    boolean isClogged(int node) {
        return follower(node).clogged.holds;
    }

    /**
     * Whether a bench of that node should stay. One that has just returned, or that this node has just met, has had no
     * time to earn a verdict, so it must show that it is not about to.
     *
     * @param owedBytes to the group that asks, which the last count may have missed
     */
    boolean isCatchingUp(int node, long owedBytes) {
        Follower follower = follower(node);
        return follower.lags.holds
                || follower.timings < 2
                || pace.queueMillis(node) > downMillis
                || Math.max(follower.owed, owedBytes) > appendBytes + follower.takenLately() / CLEARLY_UNDER;
    }

    private int slot() {
        return Math.floorMod(period, Absentees.SILENCE);
    }

    private Follower follower(int node) {
        return followers.computeIfAbsent(node, _ -> new Follower());
    }
}
