package io.lhstore.core.oracle;

import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.SweepTask;
import java.util.List;
import java.util.stream.LongStream;

/** The snapshots that the table keeps readable: those of holds, those that rewinds read, and a standby's. */
public final class Pins {
    private Pins() {}

    /** {@link Long#MAX_VALUE} if there is none. */
    public static long oldest(List<NamedHold> holds, List<ClusterJob> jobs) {
        LongStream held =
                holds.stream().filter(hold -> !hold.getDeletionsOnly()).mapToLong(NamedHold::getTimestamp);
        LongStream rewound = jobs.stream()
                .filter(SweepPlans::isRunning)
                .map(job -> job.getSweep().getTask())
                .filter(task -> task.getAction() == SweepTask.Action.REWIND)
                .mapToLong(SweepTask::getTo);
        ClusterJob standby = StandbyPlans.running(jobs);
        return LongStream.concat(held, rewound)
                .reduce(standby == null ? Long.MAX_VALUE : StandbyPlans.pin(standby), Math::min);
    }
}
