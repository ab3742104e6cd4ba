package io.lhstore.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.SweepScript;
import org.junit.jupiter.api.Test;

/** During an upgrade, `backup --at` is refused for a snapshot at which a backfill seems to have been under way. */
class BackfillEndTest extends SweepScript {
    private static final String IS_OVER = "the backfill is over for a later snapshot";

    @Test
    void aSnapshotAfterItsEndIsOwedNothing() {
        assertItIsOverOnceItHasEnded();
    }

    private void assertItIsOverOnceItHasEnded() {
        start(3, 1);
        ObserverDefinition.Builder observer =
                ObserverDefinition.newBuilder().setName("index").setColumnPrefix(ByteString.EMPTY);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(observer)));
        store("old", keys("site", 3));

        SweepPlan ended = end(submit(task(Action.BACKFILL).setName("index"))).getSweep();

        assertThat(SweepPlans.wasUnderWay(ended, timestamp())).as(IS_OVER).isFalse();
    }
}
