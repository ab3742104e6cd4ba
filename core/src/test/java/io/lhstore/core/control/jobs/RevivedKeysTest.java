package io.lhstore.core.control.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.txn.view.DoubtCheck;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RevivedKeysTest {
    private static final ByteString KEY = Keys.encode(new byte[] {'s'}, new byte[0]);
    private static final long RECOVERY = 1_000_000;

    @Test
    void aSurvivorThatMissedTooManySweepsIsInDoubtInEveryTable() {
        ClusterJob.Builder sweep = ClusterJob.newBuilder();
        sweep.getSweepBuilder().setEnded(20);
        RecoveryPlan.Builder plan = RecoveryPlan.newBuilder().setTimestamp(30);
        plan.addGroupsBuilder().setSurvivor(1).setSince(10);
        BucketState.Builder state = BucketState.newBuilder();
        new RevivedKeys(List.of(), ObserverSet.getDefaultInstance())
                .ofSurvivors(plan.build(), Collections.nCopies(Layout.MOST_RETIRED, sweep.build()))
                .forEach(rule ->
                        state.getDoubtsBuilder().addDoubts(rule.toBuilder().setId(1)));
        DoubtCheck check = DoubtCheck.of(new Bucket(0, state.build(), null, null), new Layout());

        for (long table : List.of(TableIds.DEFAULT, TableIds.next(0, 1, new Random(1)))) {
            ByteString key = Keys.encode(table, new byte[] {1}, new byte[0]);
            assertThat(check.find(key, new Version(key, 5, 6, key), 40))
                    .as("table %s", table)
                    .isNotNull();
            assertThat(check.find(key, new Version(key, 31, 32, key), 40)).isNull();
        }
    }

    @Test
    void aStoppedDeletionLeavesDoubtOnlyWhereTheSurvivorMayLackItsWork() {
        List<ClusterJob> stopped = List.of(sweep(Action.DELETE, 100, 0, State.ABANDONED));

        assertThat(isInDoubt(stopped, survivor(105), 99)).isTrue();
        assertThat(isInDoubt(stopped, survivor(105), 100)).isFalse();
        assertThat(isInDoubt(stopped, survivor(106), 99)).isFalse();
        assertThat(isInDoubt(stopped, survivor(0).setWhole(true), 99)).isFalse();
    }

    @Test
    void oneWholeRewindOfADeletionLeavesDoubtOnlyOnWhatItUndid() {
        List<ClusterJob> jobs =
                List.of(sweep(Action.DELETE, 100, 0, State.DONE), sweep(Action.REWIND, 200, 50, State.DONE));

        assertThat(isInDoubt(jobs, survivor(0), 49)).isFalse();
        assertThat(isInDoubt(jobs, survivor(0), 50)).isTrue();
    }

    @Test
    void aRewindThatWasStoppedOrThatAnotherUndidLeavesItOnAll() {
        ClusterJob deletion = sweep(Action.DELETE, 100, 0, State.DONE);
        ClusterJob stopped = sweep(Action.REWIND, 200, 50, State.ABANDONED);
        ClusterJob whole = sweep(Action.REWIND, 200, 50, State.DONE);
        ClusterJob back = sweep(Action.REWIND, 300, 150, State.DONE);

        assertThat(isInDoubt(List.of(deletion, stopped), survivor(0), 49)).isTrue();
        assertThat(isInDoubt(List.of(deletion, whole, back), survivor(0), 49)).isTrue();
    }

    @Test
    void aSurvivorThatHasMissedForgottenSweepsHasItsOlderKeysInDoubt() {
        List<ClusterJob> remembered = LongStream.range(0, Layout.MOST_RETIRED)
                .mapToObj(i -> sweep(Action.BACKFILL, 1000 + 10 * i, 0, State.DONE))
                .toList();

        assertThat(isInDoubt(remembered, survivor(500), 400)).isTrue();
        assertThat(isInDoubt(remembered, survivor(500), 1005)).isFalse();
        assertThat(isInDoubt(remembered, survivor(1006), 400)).isFalse();
        assertThat(isInDoubt(remembered.subList(1, remembered.size()), survivor(500), 400))
                .isFalse();
    }

    @Test
    void aSweepOfTheLastReleaseLeavesDoubtOnTheTermsThatItMayHaveTaken() {
        ByteString term = Keys.encode(Keys.utf8("s:words#index//0"), Keys.utf8("contents"));
        ClusterJob.Builder deletion = sweep(Action.DELETE, 100, 0, State.DONE).toBuilder();
        List<ClusterJob> old = List.of(deletion.build());
        deletion.getSweepBuilder().setSparesRecipesFrom(1);

        assertThat(isInDoubt(old, survivor(105), term, 99)).isTrue();
        assertThat(isInDoubt(old, survivor(105), term, 100)).isFalse();
        assertThat(isInDoubt(old, survivor(106), term, 99)).isFalse();
        assertThat(isInDoubt(old, survivor(105), KEY, 99)).isFalse();
        assertThat(isInDoubt(List.of(deletion.build()), survivor(105), term, 99))
                .isFalse();
    }

    private static boolean isInDoubt(List<ClusterJob> retired, LostGroup.Builder lost, long commit) {
        return isInDoubt(retired, lost, KEY, commit);
    }

    private static boolean isInDoubt(List<ClusterJob> retired, LostGroup.Builder lost, ByteString key, long commit) {
        RecoveryPlan plan =
                RecoveryPlan.newBuilder().setTimestamp(RECOVERY).addGroups(lost).build();
        List<Doubt> doubts = new RevivedKeys(retired, ObserverSet.getDefaultInstance()).ofSurvivors(plan, retired);
        return doubts.stream()
                .anyMatch(doubt ->
                        doubt.getRanges(0).getSince() <= commit && Deletions.took(doubt.getSweep(), key, commit));
    }

    private static LostGroup.Builder survivor(long since) {
        return LostGroup.newBuilder().setSurvivor(1).setHost(1).setSince(since);
    }

    /** It commits nothing later than 5 after its timestamp. */
    private static ClusterJob sweep(Action action, long timestamp, long to, State state) {
        return ClusterJob.newBuilder()
                .setId(timestamp)
                .setState(state)
                .setSweep(SweepPlan.newBuilder()
                        .setTask(SweepTask.newBuilder()
                                .setAction(action)
                                .setRowPrefix(ByteString.copyFromUtf8("s"))
                                .setTo(to))
                        .setTimestamp(timestamp)
                        .setWrittenBefore(timestamp)
                        .setLease(timestamp + 5)
                        .setEnded(state == State.DONE ? timestamp + 5 : 0))
                .build();
    }
}
