package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.SweepScript;
import org.junit.jupiter.api.Test;

/** {@code Sweeps.run} asks for its sweep by id, and other sweeps may end between two of its questions. */
class SweepRecordTest extends SweepScript {
    private static final String IS_KNOWN = "the record of the first sweep";

    @Test
    void aSweepIsKnownAfterSevenLaterOnesHaveEnded() {
        assertTheFirstOfEightIsKnown();
    }

    private void assertTheFirstOfEightIsKnown() {
        start(3, 1);
        long first = end(submit(task(Action.DELETE))).getId();
        for (int i = 0; i < 7; i++) {
            end(submit(task(Action.DELETE)));
        }

        assertThat(order(JobOrder.newBuilder().setId(first)).stream().map(ClusterJob::getId))
                .as(IS_KNOWN)
                .contains(first);
    }
}
