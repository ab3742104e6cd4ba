package io.lhstore.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The control group and the oracle go from five voters to three while a zone is down. Nodes 1 and 4 share one, as do 2 and 5. */
class ShrinkingFaultsTest extends Script {
    @ParameterizedTest
    @CsvSource({"0, 1, 4", "0, 4, 1", "0, 2, 5", "0, 5, 2", "5, 1, 4", "5, 4, 1", "5, 2, 5", "5, 5, 2"})
    void removingADeadNodeCostsNoGroupItsQuorum(int dedicated, int removed, int alsoDead) {
        startInThreeZones(dedicated);
        List<Host> dead = List.of(cluster.host(removed), cluster.host(alsoDead));
        dead.forEach(Host::crash);
        seconds(15);

        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setRemove(removed)));

        assertBothShrinkAndServe();
        dead.getLast().start();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 4", "4, 1, 4", "2, 2, 5", "5, 2, 5"})
    void norDoesADrainDuringWhichAZoneFallsSilent(int drained, int first, int second) {
        startInThreeZones(0);
        List<Host> silent = List.of(cluster.host(first), cluster.host(second));
        List<Runnable> repairs =
                silent.stream().map(host -> isolate(host.port())).toList();

        drain(cluster.host(drained));

        assertBothShrinkAndServe();
        repairs.forEach(Runnable::run);
    }

    private void startInThreeZones(int dedicated) {
        zones = 3;
        controlNodes = dedicated;
        start(dedicated > 0 ? 3 : 5, 4);
        assertThat(cluster.layout.replicas(Groups.CONTROL)).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
    }

    private void assertBothShrinkAndServe() {
        for (int group : List.of(Groups.CONTROL, Groups.ORACLE)) {
            eventually(
                    Groups.name(group) + " has shrunk",
                    () -> cluster.layout.placement(group).getReplicasCount() == 3);
        }
        put("k/", "v");
    }
}
