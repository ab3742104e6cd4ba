package io.lhstore.simulator.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.script.Script;
import org.junit.jupiter.api.Test;

class RestoredObserversTest extends Script {
    @Test
    void aRestoreIsRefusedIfItsObserversDoNotAllFit() {
        start(3, 1);
        admin(AdminRequest.newBuilder()
                .setDefineObserver(ObserverDefinition.newBuilder().setName("own")));
        JobOrder.Builder order = JobOrder.newBuilder();
        var plan =
                order.getSubmitBuilder().setAttended(true).getRestoreBuilder().setUrl("backup");
        for (int i = 0; i < Limits.OBSERVERS; i++) {
            plan.addObserversBuilder().setName("saved" + i);
        }

        assertThatThrownBy(() -> admin(AdminRequest.newBuilder().setJob(order)))
                .hasMessageContaining("at most " + Limits.OBSERVERS + " observers");
    }

    private void admin(AdminRequest.Builder request) {
        send(Request.newBuilder().setAdmin(request));
    }
}
