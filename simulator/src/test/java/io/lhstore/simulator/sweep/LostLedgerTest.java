package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.LostSweepsScript;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** Only a bucket's ledger says how many keys a sweep has taken there. */
@NullMarked
class LostLedgerTest extends LostSweepsScript {
    @Test
    void aSweepThatHasLostOneSaysThatItsCountMayBeShort() {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS);
        long backup = timestamp();
        Hold<Request> starts = holdStarts();
        ClusterJob deletion = submit(task(Action.DELETE));
        reach(deletion, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        loseWithoutSurvivor();
        refill(Range.ALL, backup, KEYS);
        starts.release();
        assertThat(end(deletion).getSweep().getUndercounted()).isTrue();
        assertThat(end(submit(task(Action.DELETE))).getSweep().getUndercounted())
                .isFalse();
    }
}
