package io.lhstore.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Grants;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.Holdup;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Five nodes that all host the oracle and the control group; nodes 3, 4 and 5 hold the one bucket. */
class DiagnosisTest {
    private final Layout layout = new Layout();
    private final Map<Integer, NodeInfo.Builder> nodes = new HashMap<>();

    DiagnosisTest() {
        Table.Builder table = Table.newBuilder()
                .setRestoreMark(Table.RestoreMark.ABSENT)
                .setVersion(1)
                .setBuckets(1)
                .setParameters(Parameters.newBuilder().setCluster(7).setReplicas(3));
        for (int id = 1; id <= 5; id++) {
            Member member = Member.newBuilder()
                    .setId(id)
                    .setAddress("n" + id)
                    .setFeatureLevel(FeatureLevel.SUPPORTED)
                    .build();
            table.addMembers(member);
            nodes.put(id, NodeInfo.newBuilder().setCluster(7).setMember(member));
        }
        for (int group = Groups.ORACLE; group <= 0; group++) {
            table.addPlacements(Placement.newBuilder()
                    .setGroup(group)
                    .addAllReplicas(group == 0 ? List.of(3, 4, 5) : List.of(1, 2, 3, 4, 5)));
        }
        layout.apply(table.build());
        nodes.get(1).addLeads(Groups.CONTROL).addLeads(Groups.ORACLE);
        nodes.get(3).addLeads(0);
    }

    private Status status() {
        return Diagnosis.of(survey(), Admin.DEFAULT_OBSERVER_LAG);
    }

    private Survey survey() {
        Map<String, NodeInfo> infos = new HashMap<>();
        nodes.forEach((id, info) -> infos.put("n" + id, info.build()));
        return new Survey(layout, Cluster.FULL, new Cluster.Answers(infos, Map.of()));
    }

    @Test
    void aSoundClusterMayLoseOneNode() {
        assertThat(status()).returns(true, Status::healthy).returns(1, Status::mayFail);
        assertThat(status().problems()).isEmpty();
    }

    @Test
    void aFullDiskIsUnhealthyAndNoMargin() {
        nodes.get(4).setDiskFull(true);

        assertThat(status()).returns(false, Status::healthy).returns(0, Status::mayFail);
        assertThat(status().problems()).singleElement().asString().startsWith("node 4 (n4) has a full disk");

        nodes.get(5).setDiskFull(true);

        assertThat(status().problems().get(0)).startsWith("bucket 0: taking only deletions");
    }

    @Test
    void aNodeMayStopOnlyIfEveryGroupKeepsItsQuorum() {
        assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(1, 3))).isEmpty();
        assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(3, 4)))
                .containsExactly("bucket 0: no majority without these nodes.");

        nodes.remove(2);
        assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(3))).isEmpty();

        nodes.get(4).addReplicas(NodeInfo.Replica.newBuilder().setProven(false));
        assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(3)))
                .singleElement()
                .asString()
                .startsWith("bucket 0: no majority, since node 4");
    }

    @Test
    void aSlowNodeIsNamedThoughTheClusterDoesItsJob() {
        layout.apply(layout.since(1).toBuilder()
                .setVersion(2)
                .addMembers(nodes.get(4).getMember().toBuilder().setImpairment(Impairment.SLOW_DISK))
                .build());

        assertThat(status().healthy()).isTrue();
        assertThat(status().problems()).singleElement().asString().startsWith("node 4 (n4) is slow");
    }

    @Test
    void aSilentNodeIsNotCalledDownAgainstTheControlGroupsWord() {
        nodes.remove(3);
        Survey survey = new Survey(
                layout, Cluster.FULL, new Cluster.Answers(survey().answers().infos(), Map.of("n3", "timed out")));

        Status late = Diagnosis.of(survey, Admin.DEFAULT_OBSERVER_LAG);
        assertThat(late.healthy()).isFalse();
        assertThat(late.nodes().get(2).trouble()).isEqualTo(Status.NO_ANSWER);
        assertThat(late.problems()).hasSize(2).allMatch(problem -> problem.contains("did not answer in time"));

        layout.apply(layout.since(1).toBuilder()
                .setVersion(2)
                .addMembers(layout.member(3).toBuilder().setState(Member.State.DOWN))
                .build());
        Status down = Diagnosis.of(survey, Admin.DEFAULT_OBSERVER_LAG);
        assertThat(down.nodes().get(2).trouble()).isEqualTo("down");
    }

    @Test
    void aNodeIsToBeRemovedOnlyIfEnoughAreLeft() {
        nodes.remove(5);
        assertThat(status().problems()).anyMatch(problem -> problem.contains("Start it, or give it up with"));

        layout.apply(layout.since(1).toBuilder()
                .setVersion(2)
                .addMembers(layout.member(1).toBuilder().setRole(Member.Role.CONTROL))
                .addMembers(layout.member(2).toBuilder().setState(Member.State.DRAINING))
                .build());
        assertThat(status().problems())
                .anyMatch(problem -> problem.contains("Start it, or add a node and then give this one up with"));
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOSING", "LOADING", "OPENING"})
    void aRestoreIsToBeAbandonedOnlyUntilItOpens(RestorePlan.Phase phase) {
        layout.apply(layout.since(1).toBuilder()
                .setVersion(2)
                .addJobs(ClusterJob.newBuilder()
                        .setState(ClusterJob.State.RUNNING)
                        .setRestore(RestorePlan.newBuilder().setUrl("backup").setPhase(phase)))
                .build());

        String problem = status().problems().get(0);
        assertThat(problem).contains("is unfinished");
        assertThat(problem.contains("--abandon")).isEqualTo(phase != RestorePlan.Phase.OPENING);
    }

    @Test
    void aStuckDiskIsUnhealthy() {
        nodes.get(2).getConditionBuilder().setDiskStuck(true);

        assertThat(status().healthy()).isFalse();
        assertThat(status().nodes().get(1).trouble()).isEqualTo("disk stuck");
    }

    @Test
    void lateErasureIsUnhealthy() {
        nodes.get(2).getConditionBuilder().setErasureLate(true);

        assertThat(status().healthy()).isFalse();
        assertThat(status().nodes().get(1).trouble()).isEqualTo("erasure late");
    }

    @Test
    void workThatStandsStillIsNamedWithItsCause() {
        nodes.get(1)
                .getConditionBuilder()
                .addHoldupsBuilder()
                .setWork(Holdup.Work.CLEAN_UP)
                .setMillis(12_345)
                .setCause("the oracle has no leader");

        assertThat(status().holdups()).containsExactly("clean-up has stood still for 12 s: the oracle has no leader.");
    }

    @Test
    void aNodeWithoutBucketsLeavesTheMarginAsItWas() {
        nodes.remove(2);
        assertThat(status())
                .returns(false, Status::healthy)
                .returns(1, Status::mayFail)
                .returns(2, Status::underReplicated);
    }

    @Test
    void aReplicaThatIsCatchingUpIsNoMargin() {
        nodes.get(3).addReplicas(NodeInfo.Replica.newBuilder().setProven(true).addAiling(5));
        assertThat(status()).returns(false, Status::healthy).returns(0, Status::mayFail);
        assertThat(status().problems()).singleElement().asString().startsWith("bucket 0: catching up on node 5");
    }

    @Test
    void itMayAlsoBeCutOffFromItsLeader() {
        nodes.get(3).addReplicas(NodeInfo.Replica.newBuilder().setProven(true).addAiling(5));
        assertThat(status().problems().get(0)).contains("check its links").doesNotContain("no action");
    }

    @Test
    void aChildThatTheTableDoesNotListYetCounts() {
        NodeInfo.Replica.Builder child = NodeInfo.Replica.newBuilder()
                .setGroup(1)
                .setLeader(3)
                .setProven(true)
                .setConfiguration(Configuration.newBuilder().addAllVoters(List.of(3, 4, 5)));
        nodes.get(3).addLeads(1).addReplicas(child);
        assertThat(status().healthy()).isTrue();
        nodes.get(4).addReplicas(child.setProven(false));
        assertThat(status()).returns(false, Status::healthy).returns(0, Status::mayFail);
        assertThat(status().problems()).singleElement().asString().startsWith("bucket 1: catching up on node 4");
    }

    @Test
    void anEmptiedNodeIsNotHealthyEvenBeforeItsLeadersNotice() {
        nodes.get(4).setRefilling(true);
        assertThat(status().healthy()).isFalse();
        assertThat(status().problems()).singleElement().asString().startsWith("node 4 started with an empty disk");
    }

    @Test
    void theRestartRulesWaitIsNamedWithBothWaysOut() {
        nodes.remove(3);
        nodes.get(4).addReplicas(NodeInfo.Replica.newBuilder().setProven(false));
        nodes.get(5).addReplicas(NodeInfo.Replica.newBuilder().setProven(true));
        assertThat(status().leaderless()).isEqualTo(1);
        assertThat(status().problems().get(0)).contains("bucket 0", "restart rule", "Start node 3", "node trust 4");
    }

    @Test
    void soIsItsWaitInTheMiddleOfAMove() {
        nodes.remove(3);
        nodes.get(4).addReplicas(replica(true, 9, 3, 4, 5));
        nodes.get(5).addReplicas(replica(true, 10, 3, 4, 5, 2));
        nodes.get(2).addReplicas(replica(false, 10, 3, 4, 5, 2));
        assertThat(status().problems().get(0)).contains("bucket 0", "restart rule", "Start node 3", "node trust 2");
    }

    @Test
    void andAfterAMoveThatTheTableLacks() {
        nodes.remove(3);
        nodes.get(4).addReplicas(replica(true, 9, 3, 4, 5, 2));
        nodes.get(5).addReplicas(replica(true, 10, 3, 5, 2));
        nodes.get(2).addReplicas(replica(false, 10, 3, 5, 2));
        assertThat(status().problems().get(0)).contains("bucket 0", "restart rule", "Start node 3", "node trust 2");
    }

    @Test
    void andIfTheNewVoterNeedsASnapshot() {
        nodes.remove(3);
        nodes.get(4).addReplicas(replica(true, 10, 3, 4, 5, 2));
        nodes.get(5).addReplicas(replica(true, 10, 3, 4, 5, 2));
        assertThat(status().problems().get(0)).contains("Start node 3", "node trust 2");

        nodes.get(2).addEmptied(0);
        assertThat(status().problems().get(0)).contains("came back empty").doesNotContain("node trust");
    }

    @Test
    void orIfAChildThatTheTableLacksDoes() {
        nodes.remove(5);
        nodes.get(3).addReplicas(replica(true, 10, 3, 4, 5));
        nodes.get(4).addReplicas(replica(true, 10, 3, 4, 5));
        nodes.get(3).addReplicas(replica(true, 10, 3, 4, 5).setGroup(1));
        assertThat(status().problems().get(0)).contains("bucket 1", "Start node 5", "node trust 4");
    }

    private static NodeInfo.Replica.Builder replica(boolean proven, long lastIndex, Integer... voters) {
        NodeInfo.Replica.Builder replica =
                NodeInfo.Replica.newBuilder().setProven(proven).setLastIndex(lastIndex);
        replica.getConfigurationBuilder().addAllVoters(List.of(voters));
        return replica;
    }

    @Test
    void anEmptyDiskBesideADownNodeIsAdvisedNeitherTrustNorRemoval() {
        nodes.remove(3);
        nodes.get(5).addReplicas(NodeInfo.Replica.newBuilder().setProven(true));
        assertThat(String.join("\n", status().problems()))
                .contains("restart rule", "node 4 came back empty or needs a snapshot", "Start node 3")
                .doesNotContain("node trust", "node remove");
    }

    @Test
    void aReplicaThatTakesASnapshotBesideADownNodeMayBeTrusted() {
        nodes.remove(3);
        nodes.get(4).getConditionBuilder().putCopying(0, false);
        nodes.get(5).addReplicas(NodeInfo.Replica.newBuilder().setProven(true));

        assertThat(status().problems().get(0)).contains("Start node 3", "node trust 4");

        nodes.get(4).getConditionBuilder().putCopying(0, true);

        assertThat(status().problems().get(0)).startsWith("bucket 0: waiting for a snapshot to reach node 4");
    }

    @Test
    void ofFiveReplicasTheIntactMajorityMayBeTrustedAndTheEmptyDiskNot() {
        nodes.remove(1);
        nodes.get(2).setRefilling(true).addEmptied(Groups.CONTROL);
        for (int id = 2; id <= 5; id++) {
            nodes.get(id).addReplicas(NodeInfo.Replica.newBuilder().setGroup(Groups.CONTROL));
        }

        assertThat(status().problems())
                .filteredOn(problem -> problem.startsWith(Groups.name(Groups.CONTROL)))
                .singleElement()
                .asString()
                .contains("node trust 3", "node trust 4", "node trust 5")
                .doesNotContain("node trust 2");
    }

    @Test
    void besideAnEmptiedDiskTrustIsAdvisedOnlyForGroupsThatNeedIt() {
        layout.apply(
                layout.since(1).toBuilder().setVersion(2).setFeatureLevel(4).build());
        nodes.forEach((id, info) -> {
            info.clearLeads();
            for (int group = Groups.ORACLE; group <= (id < 3 ? Groups.CONTROL : 0); group++) {
                if (id == 3) {
                    info.setRefilling(true).addEmptied(group);
                } else {
                    info.addReplicas(NodeInfo.Replica.newBuilder().setGroup(group));
                }
            }
        });

        // Two of the four could be old copies.
        assertThat(status().problems().get(0))
                .startsWith("the oracle, the control group: waiting under the restart rule")
                .contains("node trust");

        List.of(1, 2, 4)
                .forEach(id -> nodes.get(id).getReplicasBuilderList().stream()
                        .filter(replica -> !Groups.isBucket(replica.getGroup()))
                        .forEach(replica -> replica.setProven(true)));
        assertThat(status().problems().get(0)).startsWith("the oracle, the control group: electing a leader");
        assertThat(status().problems())
                .filteredOn(problem -> problem.startsWith("bucket 0"))
                .singleElement()
                .asString()
                .contains("node trust 4", "node trust 5");
    }

    @Test
    void theNodeThatRebuiltTheControlGroupIsNamedBeforeAnyTableHasIt() {
        Table.Builder table = layout.since(1).toBuilder().setVersion(2).setFeatureLevel(4);
        table.addPlacementsBuilder().setGroup(Groups.CONTROL).setVersion(2).addAllReplicas(List.of(1, 2, 3));
        layout.apply(table.build());
        nodes.keySet().removeAll(List.of(1, 2, 3));
        nodes.get(4).addReplicas(replica(false, (1L << 40) + 1, 4).setGroup(Groups.CONTROL));

        assertThat(status().problems())
                .filteredOn(problem -> problem.startsWith(Groups.name(Groups.CONTROL)))
                .singleElement()
                .asString()
                .contains("node trust 4");
    }

    @Test
    void bothEndsOfAMoveMayNotStopTogether() {
        Placement moving = layout.placement(0).toBuilder()
                .setVersion(2)
                .addAllTarget(List.of(1, 4, 5))
                .build();
        layout.apply(
                layout.since(1).toBuilder().setVersion(2).addPlacements(moving).build());

        assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(1))).isEmpty();
        assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(3))).isEmpty();
        for (int other : List.of(3, 4)) {
            assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(1, other)))
                    .singleElement()
                    .asString()
                    .contains("move");
        }
    }

    /** Bucket 0 as node 1 takes over the vote of node 4, and node 2 that of node 5. */
    private static NodeInfo.Replica.Builder withTwoSharedVotes(boolean proven) {
        NodeInfo.Replica.Builder replica = replica(proven, 9, 3, 4, 5, 1, 2);
        replica.getConfigurationBuilder().addSharedVotesBuilder().addAllVoters(List.of(4, 1));
        replica.getConfigurationBuilder().addSharedVotesBuilder().addAllVoters(List.of(5, 2));
        return replica;
    }

    @Test
    void aSharedVoteStopsWithEitherOfItsVoters() {
        nodes.values().forEach(node -> node.addReplicas(withTwoSharedVotes(true)));

        assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(4, 1))).isEmpty();
        assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(4, 2)))
                .containsExactly("bucket 0: no majority without these nodes.");
    }

    @Test
    void aSharerThatWillGetItsOwnVoteMayNotStopWithItsPartner() {
        Table.Builder table = layout.since(1).toBuilder().setVersion(2);
        table.addPlacements(layout.placement(0).toBuilder().setVersion(2).addAllTarget(List.of(3, 4, 1)));
        layout.apply(table.build());
        nodes.values().forEach(node -> node.addReplicas(withTwoSharedVotes(true)));

        assertThat(Diagnosis.reasonsNotToStop(survey(), List.of(4, 1)))
                .containsExactly("bucket 0: no majority without these nodes once its move has gone on.");
    }

    @Test
    void sharedVotesAddNoMargin() {
        nodes.values().forEach(node -> node.addReplicas(withTwoSharedVotes(true)));
        assertThat(status().mayFail()).isEqualTo(1);

        nodes.remove(2);
        assertThat(status()).returns(0, Status::mayFail).returns(1, Status::exposed);
    }

    @Test
    void fourRestartedVotersWithTwoVotesWaitForTrust() {
        nodes.remove(3);
        nodes.values().forEach(node -> node.addReplicas(withTwoSharedVotes(false)));

        assertThat(Diagnosis.outages(survey(), List.of()).restarted()).containsExactly(1, 2, 4, 5);
    }

    @Test
    void soDoesASharedVoteThatRestartedBesideADeadOneOfFour() {
        nodes.remove(3);
        nodes.forEach((id, node) -> {
            NodeInfo.Replica.Builder replica = replica(id == 2 || id == 5, 9, 3, 4, 5, 1, 2);
            replica.getConfigurationBuilder().addSharedVotesBuilder().addAllVoters(List.of(4, 1));
            node.addReplicas(replica);
        });

        assertThat(Diagnosis.outages(survey(), List.of()).restarted()).containsExactly(1, 4);
    }

    @Test
    void soDoesOneThatOnlyTheLogOfAVoterOutsideTheTableNames() {
        nodes.remove(3);
        nodes.forEach((id, node) -> {
            NodeInfo.Replica.Builder replica =
                    id == 1 ? replica(true, 9, 3, 4, 5, 1, 2) : replica(id != 2, 8, 3, 4, 5, 1);
            replica.getConfigurationBuilder().addSharedVotesBuilder().addAllVoters(List.of(3, 1));
            if (id == 1) {
                replica.getConfigurationBuilder().addSharedVotesBuilder().addAllVoters(List.of(5, 2));
            }
            node.addReplicas(replica);
        });

        assertThat(Diagnosis.outages(survey(), List.of()).restarted()).containsExactly(2);
    }

    @Test
    void soDoesAVoterThatRestartedBesideADeadSharedVote() {
        nodes.remove(3);
        nodes.remove(4);
        for (int id : List.of(1, 5)) {
            NodeInfo.Replica.Builder replica = replica(id == 1, 9, 3, 4, 5, 1);
            replica.getConfigurationBuilder().addSharedVotesBuilder().addAllVoters(List.of(3, 4));
            nodes.get(id).addReplicas(replica);
        }

        assertThat(Diagnosis.outages(survey(), List.of()).restarted()).containsExactly(5);
    }

    /** Only the benched replica has a log, so only it can be a candidate. */
    @Test
    void oneOfAPairThatNeedsASnapshotBesideItsEmptiedPartnerWaitsForTrust() {
        layout.apply(layout.since(1).toBuilder()
                .setVersion(2)
                .setFeatureLevel(FeatureLevel.SUPPORTED)
                .build());
        nodes.get(3).clearLeads().addEmptied(0);
        nodes.get(4).getConditionBuilder().putCopying(0, true);
        NodeInfo.Replica.Builder benched = replica(true, 9, 3, 4, 5);
        benched.getConfigurationBuilder()
                .getBenchBuilder()
                .setPhase(Bench.Phase.BENCHED)
                .addAllPair(List.of(3, 4))
                .setRegistrar(Grants.registrar(layout.version()));
        nodes.get(5).addReplicas(benched);

        assertThat(Diagnosis.outages(survey(), List.of()).restarted()).containsExactly(4);
    }

    /** The other four would be a quorum, but only the replica that has the grant can tell that it never used it. */
    @Test
    void givingUpAHolderOfAnUnusedGrantTrustsTheRestartedReplicas() {
        nodes.remove(3);
        nodes.get(1).addGrants(Grant.newBuilder().setTerm(7).setNode(4).addAllHolders(List.of(1, 3, 4, 5)));
        for (NodeInfo.Builder node : nodes.values()) {
            NodeInfo.Replica.Builder replica = replica(false, 9, 1, 2, 3, 4, 5).setLastTerm(6);
            replica.getConfigurationBuilder()
                    .getBenchBuilder()
                    .setPhase(Bench.Phase.BENCHED)
                    .addAllPair(List.of(3, 4, 5))
                    .setRegistrar(Grants.registrar(layout.version()));
            node.addReplicas(replica);
        }

        assertThat(Diagnosis.outages(survey(), List.of()).restarted()).isEmpty();
        assertThat(Diagnosis.outages(survey(), List.of(3)).restarted()).contains(4);
    }

    @Test
    void aLostMajorityIsNamedAndNothingIsSaidToNeedNoAction() {
        nodes.get(3).clearLeads().setRefilling(true).addEmptied(0);
        nodes.get(4).setRefilling(true).addEmptied(0).addReplicas(NodeInfo.Replica.getDefaultInstance());
        nodes.get(5).addReplicas(NodeInfo.Replica.getDefaultInstance());
        assertThat(status().healthy()).isFalse();
        assertThat(String.join("\n", status().problems()))
                .contains("bucket 0: a majority is lost", "node 3 and node 4 came back empty")
                .doesNotContain("node trust", "node remove", "no action");
    }

    @Test
    void aRecoveryIsShownWithItsStageAndWhatWaitsForIt() {
        RecoveryPlan.Builder plan = RecoveryPlan.newBuilder()
                .setLineage(Lineages.extend(Lineages.founding(7), 0xabc, List.of(), 5))
                .setStage(RecoveryPlan.Stage.REBUILDING);
        plan.addGroupsBuilder().setHost(5);
        layout.apply(layout.since(1).toBuilder()
                .setVersion(2)
                .setFeatureLevel(FeatureLevel.SUPPORTED)
                .setRecovery(plan)
                .build());
        assertThat(status().healthy()).isFalse();
        nodes.get(3).clearLeads();
        assertThat(String.join("\n", status().problems()))
                .contains("recovery abc is rebuilding the lost buckets", "bucket 0: waiting for the recovery");
    }

    @ParameterizedTest
    @EnumSource(names = {"REBUILDING", "SEARCHING"})
    void aBucketWhoseSurvivorIsLostTooDoesNotWaitForTheRecovery(RecoveryPlan.Stage stage) {
        RecoveryPlan.Builder plan = RecoveryPlan.newBuilder()
                .setLineage(Lineages.extend(Lineages.founding(7), 0xabc, List.of(), 5))
                .setStage(stage);
        plan.addGroupsBuilder().setHost(5).setSurvivor(5);
        layout.apply(layout.since(1).toBuilder().setVersion(2).setRecovery(plan).build());
        nodes.get(3).clearLeads();
        List.of(3, 4, 5).forEach(id -> nodes.get(id).addEmptied(0));
        assertThat(String.join("\n", status().problems()))
                .contains("bucket 0: a majority is lost", "node 5 came back empty", "`lhstore recover`");
    }

    @Test
    void aZoneMayFailOnlyIfItHoldsNoMajority() {
        List<String> zones = List.of("a", "b", "a", "b", "c");
        nodes.forEach((id, info) -> info.getMemberBuilder().setZone(zones.get(id - 1)));
        assertThat(status().zonesMayFail()).isEqualTo(1);
        nodes.get(2).getMemberBuilder().setZone("a");
        assertThat(status()).returns(1, Status::mayFail).returns(0, Status::zonesMayFail);
    }

    @Test
    void trustIsNotSuggestedWhereItWouldNotHelp() {
        nodes.remove(3);
        nodes.remove(5);
        nodes.get(4).addReplicas(NodeInfo.Replica.newBuilder().setProven(false));
        assertThat(status().problems().get(0))
                .contains("Start node 3 and node 5")
                .doesNotContain("trust");
    }

    @Test
    void anotherClustersNodeAtAMembersAddressIsNotThatMember() {
        nodes.get(3).setCluster(8);
        assertThat(status()).returns(false, Status::healthy).returns(1, Status::leaderless);
        assertThat(status().nodes().get(2).up()).isFalse();
    }
}
