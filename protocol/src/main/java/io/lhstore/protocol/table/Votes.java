package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.SharedVote;
import java.util.List;
import java.util.function.Predicate;

/** A group has one vote for each voter, except that a newcomer shares that of the voter which it replaces. */
public final class Votes {
    private Votes() {}

    /** The voters as the table has them. */
    public static Configuration listedIn(Placement placement) {
        return Configuration.newBuilder()
                .addAllVoters(placement.getReplicasList())
                .build();
    }

    /** The voters of each vote. */
    public static List<List<Integer>> of(Configuration configuration) {
        return configuration.getVotersList().stream()
                .map(voter -> sharersOf(voter, configuration))
                .distinct()
                .toList();
    }

    /** That voter is one of them. */
    public static List<Integer> sharersOf(int voter, Configuration configuration) {
        for (SharedVote vote : configuration.getSharedVotesList()) {
            if (vote.getVotersList().contains(voter)) {
                return vote.getVotersList();
            }
        }
        return List.of(voter);
    }

    /** Whether the voters that pass the test have most of the votes. */
    public static boolean areMajority(Configuration configuration, Predicate<Integer> test) {
        return count(configuration, test) > of(configuration).size() / 2;
    }

    /** The votes whose voters all pass the test. */
    public static int count(Configuration configuration, Predicate<Integer> test) {
        return (int) of(configuration).stream()
                .filter(vote -> vote.stream().allMatch(test))
                .count();
    }
}
