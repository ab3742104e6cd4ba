package io.lhstore.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.simulator.script.BenchScript;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One of five nodes is drained, and its buckets are slow to leave. */
class DrainedSeatTest extends BenchScript {
    private Host drained;
    private Hold<PeerMessage> copies;

    private void beginDrain() {
        start(5, 4);
        put("k/", "kept");
        drained = followers(0).getFirst();
        copies = hold(
                PeerMessage.class,
                sent -> sent.hasSnapshotPart()
                        && Groups.isBucket(sent.getSnapshotPart().getGroup()));
        drain(drained);
        seconds(5);
    }

    @Test
    void twoFailuresInTurnNeedNoOperatorMeanwhile() {
        beginDrain();
        List<Host> seats = cluster.layout.replicas(Groups.ORACLE).stream()
                .map(cluster::host)
                .filter(host -> !host.equals(drained))
                .toList();
        seats.get(0).kill();
        seconds(6);
        seats.get(1).kill();
        seconds(1);
        seats.get(0).start();
        copies.release();

        assertAMajorityServesWithout(seats.get(1));
        eventually("the drain ends", () -> drained.inspect().getReplicasCount() == 0);
    }

    @Test
    void aNewNodeTakesTheSeatAtOnce() {
        beginDrain();
        Host added = cluster.add(Role.ANY);
        seconds(10);

        assertThat(cluster.layout.replicas(Groups.CONTROL))
                .hasSize(5)
                .contains(id(added))
                .doesNotContain(id(drained));
        copies.release();
    }
}
