package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Bench.Phase;
import io.lhstore.raft.SimulatedReplica.Disk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replica 1 leads, and benches 3. Most of these are the shortest ways to lose a commit if one condition of the rule is
 * dropped. They are played to the end, so that it is an {@link Invariant} that fails.
 */
class BenchingTest extends BenchScript {
    @Test
    void thePairRestartsAloneAndAnOldDiskAmongItLosesNothing() {
        bench();
        Disk old = replica(2).disk;
        assertThat(commits(1, 2)).isTrue();

        restart(1, replica(1).disk);
        restart(2, old);

        assertThat(wins(2, 1)).isFalse();
        assertThat(wins(1, 2) && commits(1, 2)).isTrue();
        assertThat(raft(1).isProven() && raft(2).isProven()).isTrue();
    }

    @Test
    void itsStepsAreNoChangeOfMembers() {
        bench();
        beginToLeave();
        talk(1, 2);

        assertThat(phase(2)).isEqualTo(Phase.OPEN);
        assertThat(raft(2).configurationIndex()).isZero();
    }

    @Test
    void aDeposedLeaderCannotBenchWithAnOldDisk() {
        beginToEnter();
        raft(1).tick();

        deposeAndRollBack();

        assertThat(commits(1, 2)).isFalse();
    }

    @Test
    void enteringIsNotCommittedWithoutThePair() {
        beginToEnter();
        commits(1, 3);
        Disk old = replica(2).disk;
        if (wins(3, 2)) {
            commits(3, 2);
        }
        restart(2, old);
        commits(1, 2);

        assertThat(phase(1)).isEqualTo(Phase.ENTERING);
    }

    /** Whether the leader notices that 3 is back, and misses 2 instead. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBenchedReplicaNeverStandsInForOneOfThePair(boolean noticed) {
        bench();
        Disk old = replica(1).disk;
        if (noticed) {
            raft(1).repeatHeartbeat();
            raft(1).leading().heartbeat();
            talk(1, 3);
            replica(1).away = List.of(2);
            raft(1).tick();
            raft(1).tick();
        }
        boolean committed = commits(1, 3);
        restart(1, old);

        assertThat(wins(2, 1) && commits(2, 1)).isTrue();
        assertThat(committed).isFalse();
    }

    @Test
    void aPairWithAnEmptiedDiskIsNotEnough() {
        bench();
        Disk old = replica(1).disk;
        commits(1, 2);
        restart(2, Disk.EMPTY);
        restart(1, old);

        assertThat(wins(1, 2) && commits(1, 2)).isFalse();
    }

    @Test
    void aProvenOneOfThePairNeedsOnlyTheAnswerOfAnEmptiedOne() {
        bench();
        restart(2, Disk.EMPTY);

        assertThat(wins(1, 3)).isFalse();
        assertThat(wins(1, 2) && commits(1, 2)).isTrue();
    }

    @Test
    void aProvenOneOfThePairIsNoQuorumWhenTheOtherIsGivenUp() {
        bench();
        replica(1).givenUp = 2;

        assertThat(commits(1)).isFalse();
    }

    @Test
    void anEmptiedVoterCompletesNoQuorumForAnOldDiskAndOneThatLags() {
        found(3, 3);
        Disk old = replica(2).disk;
        assertThat(commits(1, 2)).isTrue();
        restart(1, Disk.EMPTY);
        restart(2, old);

        assertThat(wins(3, 1, 2) && commits(3, 1, 2)).isFalse();
    }

    @Test
    void thePairIsNotEnoughOnceItHasBegunToLeave() {
        bench();
        beginToLeave();
        talk(1);
        Disk old = replica(1).disk;
        deliver(1, 2);
        talk(2);
        deliver(2, 1);
        assertThat(commits(1, 3)).isTrue();
        assertThat(phase(2)).isEqualTo(Phase.LEAVING);
        restart(1, old);

        assertThat(wins(2, 1) && commits(2, 1)).isFalse();
    }

    @Test
    void nobodyIsElectedWithoutThePairWhileLeaving() {
        bench();
        Disk old = replica(1).disk;
        beginToLeave();
        // In two terms, as many as the restarted pair will take.
        wins(1, 3);
        boolean won = wins(1, 3);
        restart(1, old);

        assertThat(wins(2, 1)).isTrue();
        assertThat(won).isFalse();
    }

    @Test
    void aLearnerTakesTheBenchedPlaceInOneStep() {
        bench();
        reconfigure(List.of(1, 2, 3), List.of(4));
        assertThat(commits(1, 2, 4)).isTrue();
        assertThat(phase(4)).isEqualTo(Phase.BENCHED);
        reconfigure(List.of(1, 2, 4), List.of());
        talk(1);
        restart(1, replica(1).disk);

        assertThat(wins(1, 2, 4) && commits(1, 2, 4)).isTrue();
        assertThat(phase(4)).isEqualTo(Phase.OPEN);
    }

    @Test
    void oneOfThePairThatIsGivenUpIsReplacedOnlyByAProvenMajority() {
        bench();
        restart(3, replica(3).disk);
        replica(1).away = List.of();
        replica(1).givenUp = 2;
        assertThat(wins(1, 3)).isFalse();

        raft(3).trust();

        assertThat(wins(1, 3) && commits(1, 3)).isTrue();
        raft(1).tick();
        talk(1, 3);
        assertThat(phase(3)).isEqualTo(Phase.OPEN);
    }

    @Test
    void fiveVotersBenchTwoButNotOne() {
        found(5, 5);
        miss(List.of(5), 1, 2, 3, 4);
        assertThat(phase(1)).isEqualTo(Phase.OPEN);

        miss(List.of(4, 5), 1, 2, 3);
        talk(1, 2, 3);
        List.of(1, 2, 3).forEach(node -> restart(node, replica(node).disk));

        assertThat(wins(2, 1, 3) && commits(2, 1, 3)).isTrue();
    }
}
