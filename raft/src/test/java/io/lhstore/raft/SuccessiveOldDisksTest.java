package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.raft.SimulatedReplica.Disk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Replica 1 asks a question and is cut off, and the group goes on without it. Then two disks go back in time and answer
 * it, the second only after the first is proven again. That is within the promise, so their answers must not add up.
 */
class SuccessiveOldDisksTest extends GroupScript {
    enum Question {
        ENTRY,
        ROUND,
        VOTE
    }

    private List<Disk> copies;
    private long committedThen;
    private long round;

    @ParameterizedTest
    @EnumSource
    void ofFiveVoters(Question question) {
        found(5, 5);
        ask(question);
        talk(1, 2);

        elect(3, 4, 5);
        answerFromOldDisk(4);
        elect(3, 2, 4, 5);
        assertThat(raft(4).isProven()).isTrue();
        answerFromOldDisk(5);

        assertUnanswered(question);
    }

    @ParameterizedTest
    @EnumSource
    void afterAMove(Question question) {
        found(3, 4);
        ask(question);

        elect(2, 3);
        reconfigure(List.of(1, 2, 3), List.of(4));
        reconfigure(List.of(1, 2, 3, 4), List.of());
        reconfigure(List.of(2, 3, 4), List.of());
        answerFromOldDisk(3);
        lead(2, 3, 4);
        assertThat(raft(3).isProven()).isTrue();
        answerFromOldDisk(2);

        assertUnanswered(question);
    }

    /** No pre-vote has shown the successor who is running. */
    @Test
    void aHandOverAmongUnprovenVotersNeedsNoTimeout() {
        found(3, 3);
        group.replicas.forEach(replica -> replica.restart(replica.disk));
        raft(2).takeOver();
        talk(1, 2, 3);
        assertThat(raft(2).leading()).isNotNull();
        assertThat(raft(2).leading().isCurrent()).isTrue();
    }

    /** They can't be proven, since their disks take nothing. */
    @Test
    void restartedFollowersStillConfirmALeader() {
        found(3, 3);
        for (int node : List.of(2, 3)) {
            replica(node).restart(Disk.NEW);
        }
        Leader leader = raft(1).leading();
        long asked = leader.nextRound();
        for (int tick = 0; tick < 4; tick++) {
            leader.nudgeRound();
            talk(1, 2, 3);
        }
        assertThat(raft(2).isProven() || raft(3).isProven()).isFalse();
        assertThat(leader.confirmedRound()).isGreaterThanOrEqualTo(asked);
    }

    private void found(int voters, int nodes) {
        group = new RaftSimulation(voters, nodes);
        elect(IntStream.rangeClosed(1, voters).toArray());
        copies = group.replicas.stream().map(replica -> replica.disk).toList();
        committedThen = raft(1).commit();
    }

    private void ask(Question question) {
        switch (question) {
            case ENTRY -> raft(1).leading().propose(ByteString.copyFromUtf8("stale"));
            case ROUND -> round = raft(1).leading().nextRound();
            case VOTE -> raft(1).takeOver();
        }
        repeatQuestion();
        talk(1);
    }

    private void repeatQuestion() {
        Leader leader = raft(1).leading();
        if (leader != null) {
            leader.heartbeat();
            leader.nudgeRound();
            leader.nudgeRound();
        }
    }

    private void answerFromOldDisk(int node) {
        group.network.removeIf(packet -> packet.from() == node);
        replica(node).restart(copies.get(node - 1));
        for (int tick = 0; tick < 3; tick++) {
            repeatQuestion();
            talk(1, node);
        }
    }

    private void assertUnanswered(Question question) {
        switch (question) {
            case ENTRY -> assertThat(raft(1).commit()).isEqualTo(committedThen);
            case ROUND -> assertThat(raft(1).leading().confirmedRound()).isLessThan(round);
            case VOTE -> assertThat(raft(1).leading()).isNull();
        }
    }

    /** The first of them wins, if need be in a second term, and commits with the others. */
    private void elect(int... nodes) {
        wins(nodes);
        lead(nodes);
    }

    private void reconfigure(List<Integer> voters, List<Integer> learners) {
        raft(2).leading().reconfigure(members(voters, learners));
        lead(2, 3, 4);
    }

    private void lead(int... nodes) {
        for (int beat = 0; beat < 4; beat++) {
            replica(nodes[0]).clock += SimulatedReplica.TUNING.electionMillis();
            raft(nodes[0]).leading().heartbeat();
            talk(nodes);
        }
        assertThat(raft(nodes[0]).commit()).isEqualTo(raft(nodes[0]).lastIndex());
    }
}
