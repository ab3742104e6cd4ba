package io.lhstore.core.replica;

import io.lhstore.core.pace.Pace;
import io.lhstore.raft.Tuning;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.List;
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

    /** So many beats are a moment, and no wait that matters. */
    private static final int BEATS_PER_MOMENT = 3;

    /** Whether a measure is over its limit. That changes only once the measure has said otherwise for a while. */
    private static final class Verdict {
        private long contradictedSince = Long.MAX_VALUE;
        boolean holds;

        /** Returns whether it has changed. */
        boolean weigh(long measure, long limit, long patienceMillis, long now) {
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
        final Verdict lags = new Verdict();
        final Verdict clogged = new Verdict();

        /** A ring of bytes acknowledged, with a slot for each time that it takes to count as down. */
        final long[] taken = new long[Absentees.SILENCE];

        long owed;

        /** Snapshots show no progress until they are in, so they count only towards what a node that returns will be sent. */
        long guessed;

        /** How long the last two beats to it waited on the way, at the least. Either end may have been paused for one. */
        long outbound;

        long lastOutbound = Long.MAX_VALUE;

        /** How far that process's clock is behind this one's, if its beat has not waited on the way. */
        long leastOffset;

        long boot;
        long timedAt;
        long returnedAt;
        List<Integer> named = List.of();
        long namedAt;

        boolean isFarBehind(long leastOwed) {
            return lags.holds || Math.max(owed, leastOwed) > appendBytes + takenLately() / CLEARLY_UNDER;
        }

        boolean mayBeFarBehind() {
            return isFarBehind(owed + guessed);
        }

        long takenLately() {
            return Arrays.stream(taken).sum();
        }
    }

    private final LongSupplier clock;
    private final Pace pace;
    private final IntConsumer changed;
    private final long downMillis;
    private final long appendBytes;
    private final long momentMillis;
    private final Int2ObjectMap<Follower> followers = new Int2ObjectLinkedOpenHashMap<>();
    private long period;

    /** @param changed is told of a node about which a verdict has changed */
    Laggards(LongSupplier clock, Pace pace, IntConsumer changed, long downMillis, Tuning tuning) {
        this.clock = clock;
        this.pace = pace;
        this.changed = changed;
        this.downMillis = downMillis;
        appendBytes = tuning.appendBytes();
        momentMillis = BEATS_PER_MOMENT * tuning.heartbeatMillis();
    }

    /** Call every heartbeat period, and then {@link #add} what each group is owed. */
    void beginCount() {
        long current = clock.getAsLong() / downMillis;
        for (period = Math.max(period, current - Absentees.SILENCE); period < current; ) {
            period++;
            followers.values().forEach(follower -> follower.taken[slot()] = 0);
        }
        followers.values().forEach(follower -> {
            follower.owed = 0;
            follower.guessed = 0;
        });
    }

    void add(int node, long owedBytes, long takenBytes, long guessedBytes) {
        Follower follower = follower(node);
        follower.owed += owedBytes;
        follower.guessed += guessedBytes;
        follower.taken[slot()] += takenBytes;
    }

    /**
     * A beat has ended a round trip. Only then is its node judged: one that can't hear this node may hear the others. Nor is
     * it blamed for answers that wait on their way here, or the node behind a slow link would bench the sound ones.
     *
     * @param sentAt by the clock of that node's process
     */
    void timed(int node, long boot, long sentAt, long tripMillis) {
        Follower follower = follower(node);
        long now = clock.getAsLong();
        boolean isUnhindered = follower.boot != boot || tripMillis < momentMillis;
        follower.leastOffset = isUnhindered ? now - sentAt : Math.min(follower.leastOffset, now - sentAt);
        follower.boot = boot;
        long inbound = now - sentAt - follower.leastOffset;
        long outbound = tripMillis - inbound - pace.shortestRoundTrip();
        follower.outbound = Math.min(outbound, follower.lastOutbound);
        follower.lastOutbound = outbound;
        follower.timedAt = now;
        long owed = inbound > tripMillis / 2 ? 0 : follower.owed;
        // A slow disk is always a sync or two behind, and no more than that while it keeps up.
        long patience = PATIENCE * downMillis + pace.diskAllowance(node);
        boolean lagChanged = follower.lags.weigh(owed, appendBytes + follower.takenLately(), patience, now);
        if (follower.clogged.weigh(follower.outbound, downMillis, downMillis, now) || lagChanged) {
            changed.accept(node);
        }
    }

    /** That node's beats have begun again. */
    void returned(int node) {
        follower(node).returnedAt = clock.getAsLong();
    }

    /** That node has named these as its {@link #farBehind}. If it dies, its word stands until its groups have new leaders. */
    void hear(int from, List<Integer> farBehind) {
        Follower witness = follower(from);
        witness.named = farBehind;
        witness.namedAt = clock.getAsLong();
    }

    /** The nodes that will be sent much when they can take it, which may clog their links for other leaders too. */
    List<Integer> farBehind() {
        return followers
                .keySet()
                .intStream()
                .filter(node -> follower(node).mayBeFarBehind())
                .boxed()
                .toList();
    }

    boolean lags(int node) {
        return follower(node).lags.holds;
    }

    /** By the last round trips alone. */
    boolean mayBeClogged(int node) {
        return follower(node).outbound > downMillis;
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
        long momentAgo = clock.getAsLong() - momentMillis;
        boolean isLinkInDoubt = follower.timedAt == 0
                || mayBeClogged(node)
                || Math.max(follower.timedAt, follower.returnedAt) < momentAgo;
        return follower.isFarBehind(owedBytes) || isCalledBehind(node) || isLinkInDoubt;
    }

    /**
     * Whether some leader has much to send it, which may clog its link. That counts only until this node's own beats have
     * had time to meet those entries there, and for as long as they do.
     */
    boolean isCalledBehind(int node) {
        Follower follower = follower(node);
        long now = clock.getAsLong();
        boolean isNamed = followers.values().stream()
                .anyMatch(witness -> now - witness.namedAt < downMillis && witness.named.contains(node));
        return (isNamed || follower.mayBeFarBehind())
                && (now - follower.returnedAt < Absentees.SILENCE * downMillis || follower.outbound > momentMillis);
    }

    private int slot() {
        return Math.floorMod(period, Absentees.SILENCE);
    }

    private Follower follower(int node) {
        return followers.computeIfAbsent(node, _ -> new Follower());
    }
}
