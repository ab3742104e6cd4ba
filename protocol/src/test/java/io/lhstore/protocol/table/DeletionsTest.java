package io.lhstore.protocol.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletionsTest {
    private static final SweepPlan FROM_20_TO_30 =
            SweepPlan.newBuilder().setTimestamp(20).setEnded(30).build();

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

    private static boolean outlasts(ClusterJob... restores) {
        return Deletions.outlasts(FROM_20_TO_30, List.of(restores));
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
