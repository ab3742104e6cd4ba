package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Holdup;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiryHoldupTest extends SweepScript {
    @Test
    void statusSaysThatARuleWaitsForASecondClock() {
        replicas = 1;
        relays = 1;
        start(1, 1);
        Host witness = cluster.running().getLast();
        int id = id(witness);
        witness.crash();
        seconds(20);
        assertThat(causes()).as("with nothing to expire").isEmpty();

        submit(task(Action.EXPIRE).setName("old").setAfterMillis(5000));
        seconds(15);
        assertThat(causes()).singleElement().asString().contains("only one machine's clock", "remove node " + id);

        witness.start();
        seconds(5);
        assertThat(causes()).isEmpty();
    }

    private List<String> causes() {
        return leader(Groups.CONTROL).inspect().getCondition().getHoldupsList().stream()
                .filter(holdup -> holdup.getWork() == Holdup.Work.EXPIRY)
                .map(Holdup::getCause)
                .toList();
    }
}
