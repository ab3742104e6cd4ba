package io.lhstore.raft;

import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.Bench.Phase;
import io.lhstore.protocol.wire.Configuration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's steps onto the bench and off it. When only a bare majority of the voters is left, the <em>pair</em>,
 * it commits that every quorum needs all of it. Each of the pair then holds every commit, so any of them may restart.
 *
 * <p>The pair's quorum and the ordinary one may have nothing but an old disk in common. So between them lies a phase that
 * needs both, and each step waits until the last is committed. {@link Quorum} says what each phase needs.
 */
final class Benching {
    private final RaftLog log;
    private final RaftHost host;
    private final Attendance members;
    private final long patienceMillis;

    Benching(RaftLog log, RaftHost host, Attendance members, Tuning tuning) {
        this.log = log;
        this.host = host;
        this.members = members;
        patienceMillis = tuning.electionMillis() / 2;
    }

    static boolean isBenched(Configuration configuration) {
        return configuration.getBench().getPhase() == Phase.BENCHED;
    }

    /** Whether the group is entering or leaving. */
    boolean isUnderWay() {
        return log.configuration().hasBench() && !isBenched(log.configuration());
    }

    /** What should follow the newest configuration once that is committed, if anything. */
    @Nullable
    Configuration next() {
        Configuration now = log.configuration();
        return switch (now.getBench().getPhase()) {
            case OPEN -> entering(now);
            case ENTERING -> isAnyBack() ? open(now) : in(Phase.BENCHED, now);
            case BENCHED -> isAnyBack() && !awaitsProof() ? in(Phase.LEAVING, now) : null;
            case LEAVING -> open(now);
            case UNRECOGNIZED -> null;
        };
    }

    /**
     * The entry that leads to these members. Other voters end a bench, and come with the entry that begins to leave it,
     * so a repair never relies on the voter that it replaces. One of the pair can go, or a vote be shared, only once the group is open.
     */
    Configuration towards(Configuration wanted) {
        Configuration now = log.configuration();
        if (!now.hasBench()) {
            return wanted;
        }
        Configuration benched = wanted.toBuilder().setBench(now.getBench()).build();
        if (wanted.getVotersList().equals(now.getVotersList())) {
            return benched;
        }
        boolean keepsPair = wanted.getVotersList().containsAll(now.getBench().getPairList());
        return in(Phase.LEAVING, keepsPair && wanted.getSharedVotesCount() == 0 ? benched : now);
    }

    /** With more than a bare majority left, restarts stop nothing, and a bench would only make the group frailer. */
    private @Nullable Configuration entering(Configuration now) {
        if (!members.self.voter
                || now.getSharedVotesCount() > 0
                || members.followers().stream().noneMatch(this::isAway)) {
            return null;
        }
        List<Integer> pair = members.voters().stream()
                .filter(voter -> !isAway(voter))
                .map(voter -> voter.node)
                .toList();
        if (pair.size() != Quorum.majority(now.getVotersCount())
                || !pair.stream().allMatch(this::isReliable)) {
            return null;
        }
        return now.toBuilder()
                .setBench(Bench.newBuilder().setPhase(Phase.ENTERING).addAllPair(pair))
                .build();
    }

    /** An emptied one is of no more use than a silent one. One such answer may be a late one, so it must say so for a while. */
    private boolean isAway(Progress replica) {
        boolean emptied = replica.emptiedSince <= replica.heardAt - patienceMillis;
        return replica != members.self && (emptied || (members.isSilent(replica) && host.isAway(replica.node)));
    }

    /** One that has died a moment ago still counts as healthy. */
    private boolean isReliable(int node) {
        return members.isHealthy(node) && isPresent(node);
    }

    private boolean isPresent(int node) {
        return node == members.self.node || host.isBeating(node);
    }

    /** It need not have caught up: from the moment that it could stand in for one of the pair, the bench is in its way. */
    private boolean isAnyBack() {
        return members.voters().stream()
                .filter(voter -> !members.isOfPair(voter) && isPresent(voter.node))
                .anyMatch(voter -> (voter.reported || voter == members.self) && voter.standing.isIntact());
    }

    /** The pair can prove one of its own by itself only while it is benched, and whoever is back may go again. */
    private boolean awaitsProof() {
        return members.voters().stream()
                .filter(voter -> members.isOfPair(voter) && !host.isGivenUp(voter.node))
                .anyMatch(voter -> voter.standing != Standing.PROVEN);
    }

    private static Configuration in(Phase phase, Configuration configuration) {
        return configuration.toBuilder()
                .setBench(configuration.getBench().toBuilder().setPhase(phase))
                .build();
    }

    static Configuration open(Configuration configuration) {
        return configuration.toBuilder().clearBench().build();
    }
}
