package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import io.lhstore.protocol.wire.RaftState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Orders too rare for the simulation. Replica 1 has just won term 3, and has an entry of term 2 that is not committed. */
@Tag("quick")
class LeaderTest {
    private SimulatedReplica replica;
    private Raft raft;

    @BeforeEach
    void winAnElection() {
        RaftState state = RaftState.newBuilder()
                .setTerm(2)
                .setBase(LogPoint.newBuilder()
                        .setConfiguration(Configuration.newBuilder().addAllVoters(List.of(1, 2, 3))))
                .addEntries(LogEntry.newBuilder().setTerm(2))
                .build();
        replica = new SimulatedReplica(1, new SimulatedReplica.Disk(state, false), new RaftSimulation(0, false));
        raft = replica.raft;
        raft.trust();
        raft.takeOver();
        replica.sync(Integer.MAX_VALUE);
        raft.receive(2, answer(Kind.VOTED).setBoot(raft.boot()).build());
        raft.flush();
        replica.sync(Integer.MAX_VALUE);
    }

    /** Figure 8 of the Raft paper: replica 3 could still win and replace the entry. */
    @Test
    void anEntryOfAnEarlierTermCommitsOnlyWithOneOfThisTerm() {
        raft.receive(2, answer(Kind.APPENDED).setIndex(1).build());
        assertThat(raft.commit()).isZero();
        raft.receive(2, answer(Kind.APPENDED).setIndex(2).build());
        assertThat(raft.commit()).isEqualTo(2);
    }

    @Test
    void nobodyCanVouchForAnEmptiedReplica() {
        Raft emptied = new SimulatedReplica(2, SimulatedReplica.Disk.EMPTY, new RaftSimulation(0, false)).raft;
        emptied.trust();
        assertThat(emptied.isProven()).isFalse();
        assertThat(emptied.isEmptied()).isTrue();
    }

    @Test
    void whatAFollowerKnowsToBeCommittedNeedsNoQuorum() {
        raft.receive(
                2,
                answer(Kind.APPENDED).setProven(false).setIndex(1).setCommit(1).build());
        assertThat(raft.commit()).isEqualTo(1);
    }

    @Test
    void aLeaderDeposedByACandidateThatIsBehindDoesNotWaitOutTheElectionTime() {
        raft.receive(2, answer(Kind.VOTE).setTerm(4).setLogTerm(2).setIndex(1).build());
        replica.clock += SimulatedReplica.TUNING.electionMillis() / 2;
        raft.tick();
        replica.sync(Integer.MAX_VALUE);
        raft.receive(3, answer(Kind.PRE_VOTED).setTerm(5).setBoot(raft.boot()).build());
        assertThat(raft.term()).isEqualTo(5);
    }

    /** One more entry would cost it the election, and the group its leader. */
    @Test
    void aSuccessorThatCatchesUpAtTheLastMomentHasTimeToCampaign() {
        raft.leading().handOver(2, 10);
        replica.clock += 9;
        raft.receive(2, answer(Kind.APPENDED).setIndex(2).build());
        replica.clock += 9;
        raft.tick();
        assertThat(raft.leading().isHandingOver()).isTrue();

        raft.receive(2, answer(Kind.APPENDED).setIndex(2).build());
        replica.clock += 2;
        raft.tick();
        assertThat(raft.leading().isHandingOver()).isFalse();
    }

    @Test
    void aReplicaThatReturnsWhileTheSuccessorCampaignsIsMarkedOnlyIfThatFails() {
        raft.leading().handOver(2, 10);
        raft.receive(2, answer(Kind.APPENDED).setIndex(2).build());
        RaftMessage returned =
                answer(Kind.APPENDED).setProven(false).setBoot(7).setIndex(2).build();
        raft.receive(3, returned);
        raft.flush();
        assertThat(raft.leading().logged()).isEqualTo(2);

        replica.clock += 11;
        raft.tick();
        raft.receive(3, returned);
        raft.flush();
        assertThat(raft.leading().logged()).isEqualTo(3);
    }

    private static RaftMessage.Builder answer(Kind kind) {
        return RaftMessage.newBuilder().setKind(kind).setTerm(3).setProven(true);
    }
}
