package io.lhstore.backup.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackfillTest {

    @Test
    void oneThatBeganBeforeAnUpgradeCountsUpToItsLease() {
        ClusterJob.Builder job = backfilling().jobs().getFirst().toBuilder().setState(ClusterJob.State.DONE);
        job.getSweepBuilder().setTimestamp(10).setWrittenBefore(10).setLease(30);

        assertThat(Backfill.of(List.of(job.build()), 20, false)).hasSize(1);
        assertThat(Backfill.of(List.of(job.build()), 30, false)).isEmpty();
    }

    private static Layout backfilling() {
        Table.Builder table = Table.newBuilder().setVersion(1).setBuckets(1);
        table.getParametersBuilder().setReplicas(1);
        table.addJobsBuilder().getSweepBuilder().getTaskBuilder().setAction(SweepTask.Action.BACKFILL);
        Layout layout = new Layout();
        layout.apply(table.build());
        return layout;
    }
}
