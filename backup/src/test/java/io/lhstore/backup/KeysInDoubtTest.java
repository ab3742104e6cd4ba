package io.lhstore.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan.Stage;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@NullMarked
class KeysInDoubtTest {
    private static final long BACKUP = 100;

    @Test
    void aStoppedDeletionLeavesItsKeysInDoubtUntilAnotherHasTakenThem() {
        ClusterJob stopped = deletion("site", 200, State.ABANDONED);
        assertThat(refusal(stopped)).hasMessageContaining("sweep 200");
        assertThat(refusal(stopped, deletion("si", 300, State.DONE))).isNull();
        assertThat(refusal(stopped, deletion("si", 300, State.RUNNING))).isNull();
        assertThat(refusal(deletion("other", 200, State.ABANDONED))).isNull();
        assertThat(refusal(deletion("site", 50, State.ABANDONED))).isNull();
    }

    @Test
    void allAreInDoubtIfTheClusterMayHaveForgottenADeletionSinceTheBackup() {
        assertThat(refusal(manyFrom(200))).hasMessageContaining("remembers only");
        assertThat(refusal(manyFrom(50))).isNull();
    }

    @Test
    void aPartlyRewoundDeletionLeavesNoDoubt() {
        ClusterJob.Builder rewind = deletion("site2", 300, State.DONE).toBuilder();
        rewind.getSweepBuilder().getTaskBuilder().setAction(Action.REWIND).setTo(150);
        assertThat(refusal(deletion("site", 200, State.DONE), rewind.build())).isNull();
    }

    @Test
    void aRewindExcusesADeletedKeyOnlyIfItHasSurelyBroughtItBack() {
        ClusterJob deletion = deletion("site", 200, State.DONE);
        assertThat(refusal(deletion, rewind(150, 300, State.DONE))).isNull();
        assertThat(refusal(deletion, rewind(205, 300, State.DONE))).hasMessageContaining("has brought back");
        assertThat(refusal(deletion, rewind(150, 300, State.ABANDONED))).hasMessageContaining("has brought back");
        assertThat(refusal(deletion, rewind(150, 300, State.DONE), rewind(250, 400, State.DONE)))
                .hasMessageContaining("has brought back");
        assertThat(refusal(deletion, rewind(5, 300, State.DONE))).hasMessageContaining("sweep 300");
    }

    @Test
    void aValueThatARewindHasUndoneIsNotLoaded() {
        assertThat(refusal(rewind(5, 300, State.DONE))).hasMessageContaining("sweep 300");
        assertThat(refusal(rewind(50, 300, State.DONE))).isNull();
        assertThat(refusal(rewind(5, 50, State.DONE))).isNull();
        assertThat(refusal(rewind(5, 300, State.DONE), deletion("site", 400, State.DONE)))
                .isNull();
    }

    @Test
    void aRuleThatPassedOverAnEarlierRefillLeavesItsKeysInDoubt() {
        ClusterJob.Builder earlier = ClusterJob.newBuilder();
        earlier.getRestoreBuilder()
                .setUrl("backup")
                .setPhase(RestorePlan.Phase.OPENING)
                .setBackupTimestamp(BACKUP)
                .setTimestamp(200)
                .addRangesBuilder();
        ClusterJob.Builder rule = deletion("site", 300, State.ABANDONED).toBuilder();
        rule.getSweepBuilder()
                .setWrittenBefore(150)
                .setExpiredBefore(150)
                .getTaskBuilder()
                .setAction(Action.EXPIRE)
                .setName("old");
        assertThat(refusal(earlier.build(), rule.build())).hasMessageContaining("the rule old");
        rule.getSweepBuilder().addExpiredRefills(200);
        assertThat(refusal(earlier.build(), rule.build())).isNull();
    }

    @Test
    void theTermsThatASweepOfTheLastReleaseMayHaveChangedAreNotLoaded() {
        String term = "site:words#index//0";
        ClusterJob old = deletion("site", 200, State.DONE);
        assertThat(refusalOf(term, old)).hasMessageContaining("sweep 200").hasMessageContaining("0.6.0");
        assertThat(refusalOf(term, rewind(5, 300, State.DONE))).hasMessageContaining("0.6.0");
        assertThat(refusalOf(term, rewind(50, 300, State.DONE))).isNull();
        assertThat(refusalOf(term, deletion("site", 50, State.DONE))).isNull();
        assertThat(refusalOf(term, deletion("other", 200, State.DONE))).isNull();
        assertThat(refusalOf(term, old, deletion("site:words#", 300, State.DONE)))
                .isNull();
        assertThat(refusalOf("site:words#index", old)).isNull();

        ClusterJob.Builder rule = old.toBuilder();
        rule.getSweepBuilder().setExpiredBefore(150).getTaskBuilder().setAction(Action.EXPIRE);
        rule.getSweepBuilder().setSparesRecipesFrom(BACKUP + 1);
        assertThat(refusalOf(term, rule.build())).hasMessageContaining("0.6.0");
        rule.getSweepBuilder().setSparesRecipesFrom(BACKUP - 1);
        assertThat(refusalOf(term, rule.build())).isNull();

        ClusterJob.Builder recent = old.toBuilder();
        recent.getSweepBuilder().setSparesRecipesFrom(1);
        assertThat(refusalOf(term, recent.build())).isNull();
    }

    private static ClusterJob rewind(long to, long timestamp, State state) {
        ClusterJob.Builder job = deletion("site", timestamp, state).toBuilder();
        job.getSweepBuilder().getTaskBuilder().setAction(Action.REWIND).setTo(to);
        return job.build();
    }

    private static ClusterJob[] manyFrom(long timestamp) {
        return IntStream.range(0, Layout.MOST_RETIRED)
                .mapToObj(i -> deletion("other" + i, timestamp + 20L * i, State.DONE))
                .toArray(ClusterJob[]::new);
    }

    private @Nullable Throwable refusal(ClusterJob... jobs) {
        return refusalOf("site1", jobs);
    }

    private @Nullable Throwable refusalOf(String row, ClusterJob... jobs) {
        RestorePlan refill = RestorePlan.newBuilder().setBackupTimestamp(BACKUP).build();
        Response.Entry entry = Response.Entry.newBuilder()
                .setKey(Keys.encode(Keys.utf8(row), new byte[0]))
                .setCommit(10)
                .build();
        return catchThrowable(() -> new KeysInDoubt(refill, List.of(jobs)).refuse(entry));
    }

    private static ClusterJob deletion(String prefix, long timestamp, State state) {
        ClusterJob.Builder job = ClusterJob.newBuilder().setId(timestamp).setState(state);
        job.getSweepBuilder()
                .setStage(
                        state == State.DONE ? Stage.RESTING : state == State.RUNNING ? Stage.SWEEPING : Stage.STOPPING)
                .setTimestamp(timestamp)
                .setLease(timestamp + 10)
                .setEnded(state == State.DONE ? timestamp + 10 : 0)
                .getTaskBuilder()
                .setAction(Action.DELETE)
                .setRowPrefix(ByteString.copyFromUtf8(prefix));
        return job.build();
    }
}
