package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.Bench.Phase;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.raft.Leader;
import io.lhstore.raft.Raft;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** Which nodes this one's groups should bench, and which they should wait for no longer. */
@NullMarked
final class Absentees {
    /**
     * In times that it takes to count as down. A process that has ended returns unproven, and so is of no use without both
     * of the pair anyway. One that is only silent could stand in for either at once, were it not benched.
     */
    static final int SILENCE = 5;

    private final Context context;
    private final Beats beats;
    private final Laggards laggards;
    private final long startedAt;
    private final Int2LongMap givenUpAt = new Int2LongOpenHashMap();

    Absentees(Context context, Beats beats, Laggards laggards) {
        this.context = context;
        this.beats = beats;
        this.laggards = laggards;
        startedAt = context.now();
    }

    /** The control group and the oracle have five replicas instead, if there are nodes for that. */
    boolean hasRegistrar(Replica replica) {
        if (!Groups.isBucket(replica.group()) || context.layout.featureLevel() < FeatureLevel.RELEASES) {
            return false;
        }
        List<Integer> own = Loops.nodesOf(replica.raft().configuration().getVotersList(), context.layout);
        return !own.containsAll(Loops.nodesOf(context.layout.replicas(Groups.CONTROL), context.layout));
    }

    /** It returns unproven, so the bench costs nothing but its entries, and a second crash may come at any moment. */
    boolean isBenchedAtOnce(int node, Replica replica) {
        return !beats.isBeating(node) && context.peers.isKnownGone(node) && hasRegistrar(replica);
    }

    /** A voter's clean stop is the last chance for a bench, so it cuts the wait short. So does a release, which can undo it. */
    boolean isAway(int node, Replica replica) {
        if (beats.isBeating(node)) {
            return false;
        }
        Configuration group = replica.raft().configuration();
        boolean lastChance = group.getVotersList().stream().anyMatch(voter -> voter != node && isLeaving(voter));
        long silence = context.now() - Math.max(startedAt, beats.heardAt(node));
        long downMillis = context.settings.get(Setting.DOWN_MILLIS);
        boolean isMissed = isDown(node) || context.peers.isMissedElsewhere(node, context.now());
        if (silence >= downMillis && isMissed && hasRegistrar(replica)) {
            return true;
        }
        // If only this node's link to it is cut, it can still take this node's place. So somebody else must miss it
        // too.
        return context.peers.isKnownGone(node)
                ? (lastChance || silence >= downMillis) && isMissed
                : silence >= (lastChance ? 1 : SILENCE) * downMillis && isDown(node);
    }

    boolean takesNoEntries(int node) {
        return isDeaf(node) || beats.hangs(node) || laggards.isClogged(node);
    }

    private boolean isDeaf(int node) {
        return beats.isDeaf(node) && isDown(node);
    }

    /**
     * Whether this node, which has been leaving since then, should stay a little for the group's next steps. With a bare
     * majority left, only a bench lets it serve after its restart. With more, a bench would stop the others meanwhile.
     */
    boolean detains(Replica replica, long leavingSince) {
        long patience = context.settings.get(Setting.DOWN_MILLIS) + 3 * context.settings.get(Setting.ELECTION_MILLIS);
        Raft raft = replica.raft();
        Configuration group = raft.configuration();
        if (context.now() - leavingSince > patience
                || replica.machine() == null
                || !group.getVotersList().contains(context.self())) {
            return false;
        }
        int running = Votes.count(group, node -> node == context.self() || (beats.isBeating(node) && !hasEnded(node)));
        int heard = Votes.count(
                group,
                node -> node == context.self()
                        || (beats.heardAt(node) > leavingSince
                                && !takesNoEntries(node)
                                && !isBenchedAndFull(node, replica)));
        List<List<Integer>> votes = Votes.of(group);
        int majority = votes.size() / 2 + 1;
        if (running < majority || majority == votes.size() || !mayCommit(raft)) {
            return false;
        }
        Phase wanted = heard > majority ? Phase.OPEN : Phase.BENCHED;
        return raft.appliedPoint().getConfiguration().getBench().getPhase() != wanted;
    }

    private boolean isBenchedAndFull(int node, Replica replica) {
        Bench bench = replica.raft().configuration().getBench();
        return Groups.isBucket(replica.group())
                && bench.getPhase() == Phase.BENCHED
                && !bench.getPairList().contains(node)
                && context.fitness.isFull(node);
    }

    /** A move's next step could end the bench that a stopping voter needs for its return. */
    boolean holdsMoves(Configuration group) {
        for (int i = 0; i < group.getVotersCount(); i++) {
            int voter = group.getVoters(i);
            boolean isOfPair = group.getBench().getPairList().contains(voter);
            if (isLeaving(voter) || (isOfPair && hasEnded(voter) && !isGivenUp(voter))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Whether one of the pair may be unproven. Only the bench lets the pair prove it, and other voters would end that. The
     * leader learns of a restart later than this node does.
     */
    boolean needsBench(Configuration group, Leader leader) {
        return group.getBench().getPairList().stream()
                .filter(node -> !isGivenUp(node))
                .anyMatch(node -> !leader.isHealthy(node) || (node != context.self() && mayBeNew(node)));
    }

    private boolean mayBeNew(int node) {
        return !beats.isBeating(node) || beats.hasJustRestarted(node) || context.peers.isSuspect(node, context.now());
    }

    private boolean mayCommit(Raft raft) {
        Bench bench = raft.configuration().getBench();
        return bench.getPhase() == Phase.OPEN
                ? raft.isProven()
                : bench.getPairList().stream().allMatch(node -> node == context.self() || beats.isBeating(node));
    }

    private boolean hasEnded(int node) {
        return context.peers.isGone(node) && !isLeaving(node);
    }

    /** Its machine may have died meanwhile, and nobody is suspected if many fall silent at once. */
    private boolean isLeaving(int node) {
        long silence = node == context.self() ? 0 : context.now() - context.peers.heardAt(node);
        return context.peers.isLeaving(node) && silence < context.settings.get(Setting.DOWN_MILLIS);
    }

    private boolean isDown(int node) {
        Member member = context.layout.member(node);
        if (member == null) {
            return false;
        }
        boolean isDraining = member.getState() == Member.State.DRAINING;
        return (isDraining ? member.getSilent() : member.getState() != Member.State.UP)
                || member.getImpairment() == Impairment.DISK_STUCK;
    }

    /** An operator says that it is lost for good. That holds until it is heard again. */
    void giveUp(int node) {
        givenUpAt.put(node, context.now());
    }

    boolean isGivenUp(int node) {
        Member member = context.layout.member(node);
        return node != context.self()
                && (beats.heardAt(node) < givenUpAt.getOrDefault(node, Long.MIN_VALUE)
                        || (member != null && member.getState() == Member.State.REMOVED));
    }
}
