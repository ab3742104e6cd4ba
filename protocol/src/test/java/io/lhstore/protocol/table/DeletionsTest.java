package io.lhstore.protocol.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletionsTest {
    private static final SweepPlan FROM_20_TO_30 =
            SweepPlan.newBuilder().setTimestamp(20).setEnded(30).build();

    @Test
    void noRuleNorItsRepetitionTakesANumberOfRows() {
        SweepTask rule = SweepTask.newBuilder()
                .setAction(SweepTask.Action.EXPIRE)
                .setWithRecipes(true)
                .build();
        SweepPlan repeated = Deletions.reach(rule, 20, List.of());
        RestorePlan refill =
                RestorePlan.newBuilder().addDeletions(repeated.getTask()).build();
        for (String row : List.of("a#queue", "a#index", "a#index//0")) {
            ByteString key = Keys.encode(Keys.utf8(row), Keys.utf8("rows"));
            assertThat(List.of(
                            SweepPlans.takes(rule, key),
                            Deletions.took(repeated, key, 10),
                            Deletions.leavesOut(refill, key, 10)))
                    .as(row)
                    .containsOnly(row.endsWith("/0"));
        }
    }

    @Test
    void aRestoreKeepsADeletionOnlyWithABackupFromAfterItsEnd() {
        assertThat(outlasts()).isTrue();
        assertThat(outlasts(restore(5, 10, true))).isTrue();
        assertThat(outlasts(restore(40, 50, true))).isTrue();
        assertThat(outlasts(restore(25, 50, true))).isFalse();
        assertThat(outlasts(restore(10, 50, true))).isFalse();
    }

    @Test
    void anotherClustersBackupHasNeverSeenIt() {
        assertThat(outlasts(restore(5, 10, false))).isTrue();
        assertThat(outlasts(restore(40, 50, false))).isFalse();
        assertThat(outlasts(restore(40, 50, false), restore(60, 70, true))).isFalse();
    }

    @Test
    void aRestoreThatALaterOneHasUndoneDoesNotCount() {
        assertThat(outlasts(restore(10, 50, true), restore(40, 70, true))).isTrue();
        assertThat(outlasts(restore(10, 50, true), restore(60, 70, true))).isFalse();
    }

    @Test
    void aRecoveryRepeatsADeletionWhateverTheSurvivorsClockSaid() {
        assertThat(listed(deletion("a", 20)))
                .extracting(SweepPlan::getTimestamp)
                .containsExactly(20L);
    }

    @Test
    void itRepeatsOnlyTheLastOfEachPrefix() {
        assertThat(listed(deletion("a", 20, 35L, 95L), deletion("b", 40), deletion("a", 60)))
                .containsExactly(
                        Deletions.reach(deletion("a", 60, 95L).getSweep()),
                        Deletions.reach(deletion("b", 40).getSweep()));
    }

    @Test
    void itRepeatsNoneThatMadeRoomForARestore() {
        assertThat(listed(deletion("a", 20), restore(10, 50, true))).isEmpty();
    }

    @Test
    void itTakesRefilledKeysOnlyIfTheRuleHasRecordedThatItDid() {
        ClusterJob.Builder refill = restore(10, 50, true).toBuilder();
        refill.getRestoreBuilder().setUrl("backup").addRangesBuilder();
        ClusterJob.Builder rule = deletion("a", 60).toBuilder();
        rule.getSweepBuilder().setExpiredBefore(20).getTaskBuilder().setAction(SweepTask.Action.EXPIRE);
        assertThat(listed(refill.build(), rule.build()).get(0).getRefillsList()).isEmpty();
        rule.getSweepBuilder().addExpiredRefills(50);
        assertThat(listed(refill.build(), rule.build()).get(0).getRefillsList()).containsExactly(50L);
    }

    @Test
    void itNamesADeletionThatItDoesNotRepeatBecauseOfARewind() {
        ClusterJob deletion = deletion("a", 20);
        ClusterJob.Builder idle = deletion("a", 60).toBuilder();
        idle.getSweepBuilder()
                .setTallied(true)
                .getTaskBuilder()
                .setAction(SweepTask.Action.REWIND)
                .setTo(10);
        assertThat(listed(deletion, idle.build())).hasSize(1);
        assertThat(recovery(deletion, idle.build()).getRewoundList()).isEmpty();

        ClusterJob.Builder busy = idle.clone();
        busy.getProgressBuilder().setKeys(1);
        for (ClusterJob rewind : List.of(busy.build(), idle.setRound(1).build())) {
            assertThat(listed(deletion, rewind)).isEmpty();
            assertThat(recovery(deletion, rewind).getRewoundList())
                    .containsExactly(deletion.getSweep().getTask());
        }
    }

    @Test
    void itRepeatsAStoppedDeletionOnlyAsFarAsThatHadDeleted() {
        ClusterJob.Builder counting = unfinished(SweepPlan.Stage.STOPPING);
        counting.getSweepBuilder().setCountAt(40);
        assertThat(listed(counting.build())).isEmpty();
        counting.getSweepBuilder().setStoppedAt(5);
        assertThat(listed(counting.build()))
                .map(part -> part.getTask().getBelow())
                .containsExactly(5L);
    }

    @Test
    void soItDoesARunningOneThatARebuiltControlGroupStops() {
        ClusterJob running = unfinished(SweepPlan.Stage.SWEEPING).build();
        assertThat(listed(running)).isEmpty();
        RecoveryPlan withControl = recovery(running).toBuilder()
                .addGroups(LostGroup.newBuilder().setGroup(Groups.CONTROL).setHost(1))
                .build();
        assertThat(new Deletions(List.of(running)).listedIn(withControl).getDeletionsList())
                .map(part -> part.getTask().getBelow())
                .containsExactly(9L);
    }

    private static ClusterJob.Builder unfinished(SweepPlan.Stage stage) {
        ClusterJob.Builder job = deletion("a", 20).toBuilder().setState(ClusterJob.State.RUNNING);
        job.getSweepBuilder().clearEnded().setLease(30).setStage(stage).setPosition(9);
        return job;
    }

    private static List<SweepPlan> listed(ClusterJob... jobs) {
        return recovery(jobs).getDeletionsList();
    }

    private static RecoveryPlan recovery(ClusterJob... jobs) {
        RecoveryPlan plan = RecoveryPlan.newBuilder()
                .addGroups(LostGroup.newBuilder().setSurvivor(1).setSinceMillis(600_000))
                .build();
        return new Deletions(List.of(jobs)).listedIn(plan);
    }

    private static ClusterJob deletion(String prefix, long timestamp, Long... refills) {
        return ClusterJob.newBuilder()
                .setState(ClusterJob.State.DONE)
                .setSweep(SweepPlan.newBuilder()
                        .setTask(SweepTask.newBuilder()
                                .setAction(SweepTask.Action.DELETE)
                                .setRowPrefix(ByteString.copyFromUtf8(prefix)))
                        .setTimestamp(timestamp)
                        .setEnded(timestamp + 10)
                        .addAllRefills(List.of(refills)))
                .build();
    }

    private static boolean outlasts(ClusterJob... restores) {
        return new Deletions(List.of(restores)).outlasts(FROM_20_TO_30);
    }

    private static ClusterJob restore(long backup, long timestamp, boolean own) {
        return ClusterJob.newBuilder()
                .setRestore(RestorePlan.newBuilder()
                        .setPhase(RestorePlan.Phase.OPENING)
                        .setBackupTimestamp(backup)
                        .setTimestamp(timestamp)
                        .setOwn(own))
                .build();
    }
}
