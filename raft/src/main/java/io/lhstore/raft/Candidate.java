package io.lhstore.raft;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.RaftMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** One campaign: a pre-vote, or the vote that follows it. Only voters count, the candidate like any other. */
final class Candidate {
    final boolean preVote;
    final long term;
    /** Whether its requests have been sent. Those of a vote wait for the disk. */
    boolean asked;

    /** Whether it waits for the control group to record its term. */
    boolean isClaiming;

    private final int self;
    private final RaftHost host;
    private final Configuration configuration;
    private final Map<Integer, Long> earlierBoots;
    private final Map<Integer, RaftMessage> votes = new HashMap<>();

    /** @param earlierBoots for some nodes, a start that was heard from before this campaign began */
    Candidate(
            int self,
            boolean preVote,
            long term,
            Configuration configuration,
            Map<Integer, Long> earlierBoots,
            RaftHost host) {
        this.self = self;
        this.host = host;
        this.preVote = preVote;
        this.term = term;
        this.configuration = configuration;
        this.earlierBoots = earlierBoots;
    }

    void count(int voter, RaftMessage vote) {
        if (Registration.admits(voter, vote, configuration.getBench(), host)) {
            votes.putIfAbsent(voter, vote);
        }
    }

    /** Whether the votes are a quorum if each is taken at its word. That is reason enough for another campaign. */
    boolean isBacked() {
        return isElectedBy(this::standing) || backers(this::standing).isPresent();
    }

    /** Whether they are one without the unproven votes of starts that may be younger than the campaign. */
    boolean isWon() {
        return isElectedBy(this::timelyStanding);
    }

    /**
     * Whether it has won without one of the pair, which was given up, and which the control group could yet release. Were that
     * one only cut off, it would still take itself for one that has every commit.
     */
    boolean leavesPartnerBehind() {
        Bench bench = configuration.getBench();
        return bench.getRegistrar() != 0
                && bench.getRegistrar() >= host.registrar()
                && bench.getPairList().stream()
                        .anyMatch(voter -> objects(voter) || timelyStanding(voter) == Standing.VOID)
                && !Plants.isOn("giving-up-is-not-recorded");
    }

    /** The pair, and all who have voted. */
    List<Integer> pairAndVoters() {
        return Stream.concat(configuration.getBench().getPairList().stream(), votes.keySet().stream())
                .toList();
    }

    /** If only a grant is in the way, and the votes show that it was never used: the backers, as a claim names them. */
    Optional<List<Integer>> backersAgainstGrant() {
        return backers(this::timelyStanding);
    }

    private boolean isElectedBy(IntFunction<Standing> agreement) {
        return Quorum.reached(
                configuration, voter -> objects(voter) ? Standing.VOID : agreement.apply(voter), self, host);
    }

    private boolean objects(int voter) {
        return votes.getOrDefault(voter, RaftMessage.getDefaultInstance()).hasOverruled();
    }

    private Optional<List<Integer>> backers(IntFunction<Standing> agreement) {
        if (configuration.getBench().getRegistrar() == 0 || !Quorum.reached(configuration, agreement, self, host)) {
            return Optional.empty();
        }
        // A proven replica knows what has become of its own grant.
        List<Integer> holders = votes.values().stream()
                .map(RaftMessage::getOverruled)
                .filter(grant -> grant.getNode() != self || standing(self) != Standing.PROVEN)
                .flatMap(grant -> grant.getHoldersList().stream())
                .toList();
        if (holders.isEmpty()) {
            return Optional.of(List.of());
        }
        Stream<List<Integer>> besideEmptied = voters(voter -> agreement.apply(voter) == Standing.EMPTIED).stream()
                .map(blank -> voters(voter -> voter == blank || speaksFor(blank, voter, agreement.apply(voter))));
        return Stream.concat(Stream.of(voters(voter -> agreement.apply(voter).isIntact())), besideEmptied)
                .filter(backers -> backers.containsAll(holders))
                .findFirst();
    }

    /** What one emptied holder has forgotten, its partner knows: if that is proven, and an operator has ruled out a twin. */
    private boolean speaksFor(int blank, int voter, Standing standing) {
        return (standing == Standing.PROVEN || Plants.isOn("undoing-beside-unproven"))
                && (host.knowsAlone(blank, voter) || Plants.isOn("undoing-without-word"));
    }

    private List<Integer> voters(IntPredicate test) {
        return votes.keySet().stream().filter(test::test).sorted().toList();
    }

    private Standing timelyStanding(int voter) {
        return mayBeLate(voter) ? Standing.VOID : standing(voter);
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
