package io.lhstore.raft;

import io.lhstore.protocol.wire.Configuration;
import java.util.HashMap;
import java.util.Map;

/** One campaign: a pre-vote, or the vote that follows it. */
final class Candidate {
    final boolean preVote;
    final long term;
    private final Configuration configuration;
    private final Map<Integer, Standing> votes = new HashMap<>();

    Candidate(boolean preVote, long term, Configuration configuration) {
        this.preVote = preVote;
        this.term = term;
        this.configuration = configuration;
    }

    /** Counts a vote, and says whether the campaign is won. Only voters count, the candidate like any other. */
    boolean wonWith(int voter, Standing standing) {
        if (configuration.getVotersList().contains(voter)) {
            votes.putIfAbsent(voter, standing);
        }
        return Quorum.reached(configuration.getVotersCount(), votes.values());
    }
}
