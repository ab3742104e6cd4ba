package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** An order may arrive after its command has been killed, and the operator has let programs write again. */
@NullMarked
class LateSweepOrderTest extends SweepScript {
    private static final List<String> EARLIER = keys("site-earlier", 10);
    private static final List<String> LATER = keys("site-later", 10);

    @Test
    void aDeletionTakesNothingThatWasWrittenAfterItWasOrdered() {
        start(3, 2);
        arriveLate(task(Action.DELETE));
        assertThat(values(EARLIER)).containsOnly(ABSENT);
        assertThat(values(LATER)).containsOnly("precious");
    }

    @Test
    void norDoesARewind() {
        start(3, 2);
        store("good", EARLIER);
        store("good", LATER.subList(0, 5));
        arriveLate(task(Action.REWIND).setTo(timestamp()));
        assertThat(values(EARLIER)).containsOnly("good");
        assertThat(values(LATER)).containsOnly("precious");
    }

    @Test
    void anOrderFromTheFutureTakesNothingThatIsWrittenAfterItBegan() {
        start(3, 2);
        store("bad", EARLIER);
        Hold<Request> starts = holdStarts();
        ClusterJob job = submit(task(Action.DELETE), Long.MAX_VALUE);
        reach(job, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        store("precious", LATER);
        starts.release();
        end(job);
        assertThat(values(EARLIER)).containsOnly(ABSENT);
        assertThat(values(LATER)).containsOnly("precious");
    }

    private void arriveLate(SweepTask.Builder task) {
        store("bad", EARLIER);
        long ordered = timestamp();
        store("precious", LATER);
        // Longer than a lease.
        seconds(10);
        end(submit(task, ordered));
    }

    private ClusterJob submit(SweepTask.Builder task, long ordered) {
        return submit(ClusterJob.newBuilder()
                .setSweep(SweepPlan.newBuilder().setTask(task).setWrittenBefore(ordered)));
    }
}
