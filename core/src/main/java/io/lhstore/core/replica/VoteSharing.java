package io.lhstore.core.replica;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.SharedVote;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.NullMarked;

/**
 * Who shares a vote on a group's way to the wanted voters. A newcomer shares that of the voter which it replaces. With one
 * of its own, the two would have half of four votes, and they are often in one zone, on one machine or in one process.
 */
@NullMarked
record VoteSharing(int group, Configuration before, List<Integer> wanted, Layout layout, Predicate<Integer> isHealthy) {
    private enum Nearness {
        APART,
        ZONE,
        MACHINE,
        PROCESS
    }

    /** For voters of which at most one is new. The others share as they did, whatever this node's table says. */
    Configuration of(List<Integer> voters) {
        List<List<Integer>> votes = votesAmong(voters);
        for (int voter : voters) {
            if (!before.getVotersList().contains(voter)) {
                voteFor(voter, votes).ifPresent(vote -> vote.add(voter));
            }
        }
        return configuration(voters, votes);
    }

    /** The next step in dropping that voter. */
    Configuration without(int leaving) {
        List<Integer> rest = before.getVotersList().stream()
                .filter(voter -> voter != leaving)
                .toList();
        List<List<Integer>> votes = votesAmong(rest);
        if (votes.size() == Votes.of(before).size() || !sharesOddVote(votes.size())) {
            return configuration(rest, votes);
        }
        Collections.max(votes, Comparator.comparing(this::isAiling).thenComparing(vote -> nearness(leaving, vote)))
                .add(leaving);
        return configuration(before.getVotersList(), votes);
    }

    /**
     * Whether the voter that takes the group above so many votes shares one on its way in or out. Three of five may have
     * only two among four, and if both are old copies, all four would be a quorum that knows nothing of theirs. A step
     * in a bench needs the whole pair anyway.
     */
    private boolean sharesOddVote(int votes) {
        return mustBearTwoCopies()
                && votes >= 4
                && votes % 2 == 0
                && !before.hasBench()
                && !Plants.isOn("fifth-vote-changes-at-once");
    }

    private boolean mustBearTwoCopies() {
        return !Groups.isBucket(group) || layout.replicaCount() > 3;
    }

    private boolean isAiling(List<Integer> vote) {
        return !vote.stream().allMatch(isHealthy);
    }

    /** A move that was given another target may keep two voters of one vote. One of them then gets its own. */
    Optional<Configuration> parted() {
        // An even number of votes bears no more failures than one fewer, but it does bear one more old copy.
        boolean needsMore = wanted.size() % 2 == 1
                || mustBearTwoCopies()
                || votesAmong(wanted).stream().mapToInt(vote -> vote.size() - 1).sum() > 1;
        for (List<Integer> vote : Votes.of(before)) {
            List<Integer> staying = vote.stream().filter(wanted::contains).toList();
            for (int voter : staying) {
                if (staying.size() > 1 && needsMore && nearness(voter, vote) != Nearness.PROCESS) {
                    List<List<Integer>> votes = votesAmong(before.getVotersList());
                    votes.forEach(each -> each.removeAll(List.of(voter)));
                    return Optional.of(configuration(before.getVotersList(), votes));
                }
            }
        }
        return Optional.empty();
    }

    private Optional<List<Integer>> voteFor(int newcomer, List<List<Integer>> votes) {
        return votes.stream()
                .filter(vote -> nearness(newcomer, vote) == Nearness.PROCESS
                        || sharesOddVote(votes.size())
                        || (votes.size() % 2 == 1
                                && votes.size() >= wanted.size()
                                && Collections.disjoint(vote, wanted)))
                .max(Comparator.comparing((List<Integer> vote) -> nearness(newcomer, vote))
                        .thenComparing(this::nearnessOfNewcomers, Comparator.reverseOrder())
                        .thenComparing(this::isAiling));
    }

    /** A vote is left to a later newcomer that is nearer to it. */
    private Nearness nearnessOfNewcomers(List<Integer> vote) {
        return wanted.stream()
                .filter(node -> !before.getVotersList().contains(node))
                .map(node -> nearness(node, vote))
                .max(Comparator.naturalOrder())
                .orElse(Nearness.APART);
    }

    private Nearness nearness(int node, List<Integer> vote) {
        return vote.stream()
                .filter(voter -> voter != node)
                .map(voter -> nearness(node, voter))
                .max(Comparator.naturalOrder())
                .orElse(Nearness.APART);
    }

    private Nearness nearness(int node, int voter) {
        Member one = layout.member(node);
        Member other = layout.member(voter);
        if (Loops.nodeOf(node, layout) == Loops.nodeOf(voter, layout)) {
            return Nearness.PROCESS;
        }
        if (one == null || other == null || !one.getZone().equals(other.getZone())) {
            return Nearness.APART;
        }
        return one.getMachine().equals(other.getMachine()) ? Nearness.MACHINE : Nearness.ZONE;
    }

    private List<List<Integer>> votesAmong(List<Integer> voters) {
        List<List<Integer>> votes = new ArrayList<>();
        Votes.of(before).forEach(vote -> votes.add(new ArrayList<>(vote)));
        votes.forEach(vote -> vote.retainAll(voters));
        votes.removeIf(List::isEmpty);
        return votes;
    }

    private static Configuration configuration(List<Integer> voters, List<List<Integer>> votes) {
        return Configuration.newBuilder()
                .addAllVoters(voters)
                .addAllSharedVotes(votes.stream()
                        .filter(vote -> vote.size() > 1)
                        .map(vote -> SharedVote.newBuilder().addAllVoters(vote).build())
                        .toList())
                .build();
    }
}
