package io.lhstore.core.control.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.Table;
import org.junit.jupiter.api.Test;

class OwedBackfillsTest {
    @Test
    void theLaterTableSaysWhichAreOwedAndTheEarlierFromWhere() {
        Table earlier = Table.newBuilder()
                .addJobs(backfill("running", 1, 10, 0))
                .addJobs(backfill("ended-before", 2, 20, 0))
                .addJobs(backfill("ended-after", 3, 30, 0))
                .build();
        Table later = Table.newBuilder()
                .addJobs(backfill("running", 1, 11, 0))
                .addJobs(backfill("ended-before", 2, -1, 99))
                .addJobs(backfill("ended-after", 3, -1, 101))
                .addJobs(backfill("new", 4, 40, 0))
                .build();
        StandbyPlan.Snapshot.Builder snapshot =
                StandbyPlan.Snapshot.newBuilder().setTimestamp(100).addAllBackfills(OwedBackfills.runningIn(earlier));

        OwedBackfills.confirm(snapshot, later);

        assertThat(snapshot.getBackfillsList())
                .map(owed -> owed.getTask().getName() + " " + owed.getPosition())
                .containsExactly("running 10", "ended-after 30", "new 0");
    }

    /** As do those that one promotion has resumed. */
    @Test
    void twoThatShareATimestampKeepTheirOwnPositions() {
        Table table = Table.newBuilder()
                .addJobs(backfill("quick", 1, 90, 0))
                .addJobs(backfill("slow", 1, 10, 0))
                .build();
        StandbyPlan.Snapshot.Builder snapshot =
                StandbyPlan.Snapshot.newBuilder().setTimestamp(100).addAllBackfills(OwedBackfills.runningIn(table));

        OwedBackfills.confirm(snapshot, table);

        assertThat(snapshot.getBackfillsList()).map(SweepPlan::getPosition).containsExactly(90L, 10L);
    }

    private static ClusterJob.Builder backfill(String name, long began, long position, long ended) {
        return ClusterJob.newBuilder()
                .setState(ended == 0 ? ClusterJob.State.RUNNING : ClusterJob.State.DONE)
                .setSweep(SweepPlan.newBuilder()
                        .setTask(SweepTask.newBuilder()
                                .setAction(SweepTask.Action.BACKFILL)
                                .setName(name))
                        .setTimestamp(began)
                        .setPosition(position)
                        .setEnded(ended));
    }
}
