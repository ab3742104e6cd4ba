package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Bench.Phase;
import io.lhstore.protocol.wire.SharedVote;
import io.lhstore.raft.SimulatedReplica.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The pair is 1 and 2, and 3 is benched. Most of these are the model's shortest ways to lose a commit if one condition of
 * the release is dropped. No old disk is caught here.
 */
class ReleaseTest extends BenchScript {
    @BeforeEach
    void nameTheRegistrar() {
        namesRegistrar = true;
    }

    @Test
    void eitherOfThePairGoesOnWithTheThirdAndLaterWithTheOtherAgain() {
        bench();
        returnWith(3, replica(3).disk);

        assertThat(isReleased(2, 3) && commits(2, 3)).isTrue();
        assertThat(raft(3).isProven()).isTrue();
        returnWith(1, replica(1).disk);
        assertThat(isReleased(3, 1) && commits(3, 1)).isTrue();
    }

    @Test
    void soItDoesWithAnEmptyDisk() {
        bench();
        returnWith(3, Disk.EMPTY);

        assertThat(isReleased(2, 3)).isTrue();
        commits(2, 3);
        assertThat(commits(2, 3)).isTrue();
    }

    @Test
    void fiveVotersReplaceTwoOfThePair() {
        found(5, 5);
        miss(List.of(4, 5), 1, 2, 3);
        assertThat(commits(1, 2, 3)).isTrue();

        assertThat(isReleased(2, 4)).isFalse();
        assertThat(isReleased(2, 4, 5) && commits(2, 4, 5)).isTrue();
    }

    @Test
    void anOldDiskOfTheReleasedCommitsNothingForItsOldLeader() {
        returnWith(2, releaseTwo());

        assertThat(commits(1, 2)).isFalse();
    }

    @Test
    void norDoesItElectThatOne() {
        returnWith(2, releaseTwo());

        assertThat(winsSoon(1, 2)).isFalse();
    }

    @Test
    void norBeforeItHasRegistered() {
        restart(2, releaseTwo());

        assertThat(commits(1, 2) || wins(1, 2)).isFalse();
    }

    @Test
    void norIfItRegistersWithARebuiltControlGroup() {
        Disk old = releaseTwo();
        group.registrar.rebuild();
        register(1);
        returnWith(2, old);

        assertThat(commits(1, 2) || wins(1, 2)).isFalse();
    }

    /**
     * The leader may hold the acknowledgement of a partner that has since been emptied, and has registered before this start,
     * so that nobody told it of a twin. The partner's first process could then be elected without the entry.
     */
    @Test
    void aStartCountsOnlyForEntriesFromAfterItHasRegistered() {
        bench();
        restart(2, replica(2).disk);
        raft(1).repeatHeartbeat();
        raft(1).leading().heartbeat();
        answerOnce(2);
        long earlier = raft(1).leading().propose(ByteString.copyFromUtf8("earlier"));
        talk(1);

        register(2);
        answerOnce(2);

        assertThat(raft(2).lastIndex()).isGreaterThanOrEqualTo(earlier);
        assertThat(raft(1).commit()).isLessThan(earlier);
        assertThat(commits(1, 2)).isTrue();
    }

    private void answerOnce(int follower) {
        deliver(1, follower);
        talk(follower);
        deliver(follower, 1);
    }

    @Test
    void theOneThatWasLeftIsNotReleased() {
        releaseTwo();

        assertThat(isReleased(1, 3)).isFalse();
    }

    @Test
    void norWithAnEmptyDiskWhichKnowsOfNoCommit() {
        releaseTwo();
        returnWith(3, Disk.EMPTY);
        raft(1).adopt(raft(2).term());

        assertThat(isReleased(1, 3)).isFalse();
    }

    @Test
    void norByARebuiltControlGroup() {
        releaseTwo();
        group.registrar.rebuild();
        returnWith(3, Disk.EMPTY);

        assertThat(isReleased(1, 3)).isFalse();
    }

    @Test
    void aRestartedOneIsNotReleased() {
        bench();
        replica(2).checkpoint();
        talk(2);
        Disk old = replica(2).disk;
        commits(1, 2);
        returnWith(2, old);

        assertThat(isReleased(2, 3)).isFalse();
    }

    @Test
    void norOneWhoseBenchIsEnding() {
        bench();
        beginToLeave();
        until(() -> phase(2) == Phase.LEAVING, 1, 2);
        talk(2);
        deliver(2, 1);
        assertThat(commits(1, 3)).isTrue();
        returnWith(3, Disk.EMPTY);

        assertThat(isReleased(2, 3)).isFalse();
    }

    @Test
    void norOneOfAnOpenGroupOrOfABenchThatNamesNoRegistrar() {
        namesRegistrar = false;
        beginToEnter();
        assertThat(isReleased(3, 2)).isFalse();
        bench();

        assertThat(isReleased(2, 3)).isFalse();
    }

    @Test
    void norOneThatSharesAVote() {
        bench();
        register(4);
        SharedVote.Builder shared = SharedVote.newBuilder().addVoters(2).addVoters(4);
        raft(1).leading()
                .reconfigure(members(List.of(1, 2, 3, 4), List.of()).toBuilder()
                        .addSharedVotes(shared)
                        .build());
        commits(1, 2, 4);
        assertThat(commits(1, 2, 4)).isTrue();
        reconfigure(List.of(1, 3, 4), List.of());
        assertThat(commits(1, 4)).isTrue();
        returnWith(4, Disk.EMPTY);

        assertThat(isReleased(2, 3, 4)).isFalse();
    }

    /** Nothing shows it that the others have not gone on in the old pair. */
    @Test
    void norOneWhosePairIsNotCommitted() {
        bench();
        commits(1, 2);
        seek(2, 3);
        until(() -> pairOf(3).contains(3), 2, 3);
        returnWith(1, replica(1).disk);

        assertThat(isReleased(3, 1)).isFalse();
        assertThat(isReleased(2, 1) && commits(2, 1)).isTrue();
    }

    @Test
    void aLostAnswerIsMadeUpForInThatTermOrALaterOne() {
        loseTheAnswer();
        replica(2).giveUpClaims();
        raft(2).adopt(raft(2).term() + 1);

        assertThat(isReleased(2, 3) && commits(2, 3)).isTrue();
    }

    @Test
    void anUnusedGrantIsUndoneByAllItsHolders() {
        loseTheAnswer();
        returnWith(2, replica(2).disk);

        assertThat(wins(1, 2)).isFalse();
        assertThat(wins(1, 2, 3) && commits(1, 2)).isTrue();
    }

    @Test
    void orByTrustInTheDiskThatGotIt() {
        loseTheAnswer();
        returnWith(1, Disk.EMPTY);
        returnWith(2, replica(2).disk);
        assertThat(wins(2, 1, 3)).isFalse();

        raft(2).trust();

        assertThat(wins(2, 1, 3)).isTrue();
    }

    @Test
    void orIfThatIsEmptyByProvenHoldersOfWhomNoneHasHadATwin() {
        loseTheAnswer();
        returnWith(2, Disk.EMPTY);
        returnWith(3, replica(3).disk);
        assertThat(winsSoon(1, 2, 3)).isFalse();
        raft(3).trust();
        group.hasTwin = true;
        assertThat(winsSoon(1, 2, 3)).isFalse();

        group.hasTwin = false;

        assertThat(wins(1, 2, 3)).isTrue();
    }

    @Test
    void aDiskThatHasTheUndoneGrantsEntryDoesNotOverruleWhatFollowed() {
        bench();
        Disk before = replica(2).disk;
        seek(2, 3);
        until(() -> raft(2).leading() != null, 2, 3);
        Disk withEntry = replica(2).disk;
        returnWith(2, before);
        raft(1).adopt(raft(2).term());
        raft(1).takeOver();
        until(() -> raft(1).leading() != null, 1, 2, 3);
        group.network.clear();
        assertThat(commits(1, 2)).isTrue();
        returnWith(2, withEntry);

        assertThat(winsSoon(2, 3)).isFalse();
    }

    @Test
    void theOldPairIsAmongTheHolders() {
        Disk old = releaseTwo();
        returnWith(1, replica(1).disk);
        seek(2, 1);
        until(() -> group.counts.get("releases GRANTED") == 2, 2, 1);
        returnWith(1, replica(1).disk);
        returnWith(2, old);

        assertThat(winsSoon(1, 2)).isFalse();
    }

    @Test
    void theOlderOfTwoProcessesIsNotReleased() {
        commitBesideOlderTwin();

        assertThat(isReleased(2, 3)).isFalse();
    }

    /** The empty disk has been told of the newer, and would refuse the older. The third has not. */
    @Test
    void norDoesItElectTheThirdWithAnEmptyDisk() {
        commitBesideOlderTwin();
        returnWith(1, Disk.EMPTY);

        assertThat(wins(3, 1, 2)).isFalse();
    }

    @Test
    void norIsItElectedWithOneThatARebuiltControlGroupCouldNotTell() {
        commitBesideOlderTwin();
        group.registrar.rebuild();
        register(2);
        returnWith(1, Disk.EMPTY);

        assertThat(wins(2, 1, 3)).isFalse();
    }

    /** A second process runs as 2 while the first is paused. It commits with 1, and then only the first runs. */
    private void commitBesideOlderTwin() {
        bench();
        commits(1, 2, 3);
        group.hasTwin = true;
        Raft older = raft(2);
        Disk disk = replica(2).disk;
        returnWith(2, disk);
        assertThat(commits(1, 2)).isTrue();
        restart(2, disk);
        replica(2).raft = older;
        replica(2).start = 1;
    }

    /** The registrar's record is lost, and 2 has forgotten the term. Had 3 not got it either, 1 would go on in an earlier one. */
    @Test
    void theNewPairHasTheTermBeforeItIsGranted() {
        bench();
        seek(2, 3);

        talk(2);

        assertThat(group.counts).doesNotContainKey("releases GRANTED");
    }

    @Test
    void andHasNoVoteLeftInIt() {
        bench();
        seek(2, 3);
        until(() -> group.counts.containsKey("releases GRANTED"), 2, 3);

        raft(1).takeOver();
        talk(1, 3);

        assertThat(raft(1).term()).isEqualTo(raft(2).term());
        assertThat(replica(3).disk.state().getVote()).isEqualTo(2);
    }

    /** Else an operator could rightly trust a disk that lacks the entry, and the old pair would go on beside the new one. */
    @Test
    void theEntryIsOnTheDiskOfTheReleasedBeforeItIsSent() {
        bench();
        seek(2, 3);
        until(() -> pairOf(2).contains(3), 2, 3);

        raft(2).flush();
        deliver(2, 3);

        assertThat(raft(3).leaderId()).isNotEqualTo(2);
    }

    @Test
    void aBenchDoesNotBeginToEndBesideOneOfThePairThatHasJustDied() {
        bench();
        replica(1).away = List.of();
        raft(1).tick();
        commits(1, 3);

        assertThat(isReleased(1, 3) && commits(1, 3)).isTrue();
    }

    /** Returns its disk from before. It has then committed with 3, and 1 still takes itself for the leader. */
    private Disk releaseTwo() {
        bench();
        Disk old = replica(2).disk;
        assertThat(isReleased(2, 3) && commits(2, 3)).isTrue();
        group.network.clear();
        return old;
    }

    /** The first try may only tell it of a later term. */
    private boolean winsSoon(int... nodes) {
        boolean won = wins(nodes);
        return won || wins(nodes);
    }

    private void loseTheAnswer() {
        bench();
        seek(2, 3);
        until(() -> group.counts.containsKey("releases GRANTED"), 2, 3);
        group.network.clear();
    }

    private boolean isReleased(int... nodes) {
        seek(nodes);
        talk(nodes);
        return raft(nodes[0]).leading() != null && pairOf(nodes[0]).contains(nodes[1]);
    }

    /** These have heard only each other for a while, and the first acts on that. */
    private void seek(int... nodes) {
        List<Integer> present = Arrays.stream(nodes).boxed().toList();
        for (int node : nodes) {
            replica(node).away = group.replicas.stream()
                    .map(other -> other.id)
                    .filter(id -> !present.contains(id))
                    .toList();
            replica(node).clock += 4 * SimulatedReplica.TUNING.electionMillis();
        }
        raft(nodes[0]).tick();
    }

    /** Takes one round trip's half at a time. */
    private void until(BooleanSupplier condition, Integer... nodes) {
        for (int round = 0; !condition.getAsBoolean(); round++) {
            assertThat(round).isLessThan(20);
            group.exchange(group.network, List.of(nodes), 1);
        }
    }

    private void returnWith(int node, Disk disk) {
        restart(node, disk);
        register(node);
    }

    private void register(int node) {
        group.registrar.register(replica(node));
        deliver(node, node);
    }

    private List<Integer> pairOf(int node) {
        return raft(node).configuration().getBench().getPairList();
    }
}
