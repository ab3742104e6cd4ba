package io.lhstore.raft;

import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.RaftMessage;
import java.util.HashMap;
import java.util.Map;

/** One campaign: a pre-vote, or the vote that follows it. Only voters count, the candidate like any other. */
final class Candidate {
    final boolean preVote;
    final long term;
    /** Whether its requests have been sent. Those of a vote wait for the disk. */
    boolean asked;

    private final RaftHost host;
    private final Configuration configuration;
    private final Map<Integer, Long> earlierBoots;
    private final Map<Integer, RaftMessage> votes = new HashMap<>();

    /** @param earlierBoots for some nodes, a start that was heard from before this campaign began */
    Candidate(boolean preVote, long term, Configuration configuration, Map<Integer, Long> earlierBoots, RaftHost host) {
        this.host = host;
        this.preVote = preVote;
        this.term = term;
        this.configuration = configuration;
        this.earlierBoots = earlierBoots;
    }

    void count(int voter, RaftMessage vote) {
        votes.putIfAbsent(voter, vote);
    }

    /** Whether the votes are a quorum if each is taken at its word. That is reason enough for another campaign. */
    boolean isBacked() {
        return Quorum.reached(configuration, this::standing, host);
    }

    /** Whether they are one without the unproven votes of starts that may be younger than the campaign. */
    boolean isWon() {
        return Quorum.reached(configuration, voter -> mayBeLate(voter) ? Standing.VOID : standing(voter), host);
    }

    /** The starts that are older than any later campaign. */
    Map<Integer, Long> boots() {
        Map<Integer, Long> boots = new HashMap<>(earlierBoots);
        votes.forEach((voter, vote) -> boots.put(voter, vote.getVoterBoot()));
        return boots;
    }

    private Standing standing(int voter) {
        RaftMessage vote = votes.get(voter);
        return vote == null ? Standing.VOID : Standing.of(vote);
    }

    private boolean mayBeLate(int voter) {
        RaftMessage vote = votes.get(voter);
        return vote != null
                && !vote.getProven()
                && !Long.valueOf(vote.getVoterBoot()).equals(earlierBoots.get(voter));
    }
}
