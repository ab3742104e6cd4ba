package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The oracle of a cluster with relays can't bear all its clients, so they must never all turn to it. */
class LateRelayTest extends Script {
    private static final int CLIENTS = 150;

    @Test
    void theClientsOfALateRelaySpreadOverTheOtherNodes() {
        controlNodes = 3;
        relays = 1;
        start(12, 1);
        List<Client> crowd = Stream.generate(this::client).limit(CLIENTS).toList();
        takeTimestamps(crowd);
        seconds(1);
        Host oracle = leader(Groups.ORACLE);
        Set<Wires.Port> askers = new HashSet<>();
        cluster.wires.tap((from, to, frame) -> {
            if (from.endpoint() instanceof Client
                    && to.equals(oracle.port())
                    && frame.getRequestsList().stream().anyMatch(Request::hasTimestamps)) {
                askers.add(from);
            }
            return frame;
        });

        Host relay = cluster.hosts().getLast();
        Runnable resume = relay.pause();
        takeTimestamps(crowd);
        resume.run();

        assertThat(askers.size()).as("clients that asked the oracle itself").isLessThan(CLIENTS / 5);
    }

    @Test
    void aNodeThatStandsInSendsALateOracleNoMoreThanARelayDoes() {
        controlNodes = 3;
        relays = 1;
        start(3, 1);
        Host standIn = cluster.hosts().get(3);
        Hold<Request> sent = hold(Request.class, Request::hasTimestamps).from(standIn.port());
        for (int i = 0; i < 20; i++) {
            var _ = ask(standIn, Request.newBuilder().setTimestamps(Request.Timestamps.getDefaultInstance()));
            world.run(2 * MILLI);
        }
        int unanswered = sent.caught.size();
        sent.release();

        assertThat(unanswered).as("requests that the oracle has yet to answer").isBetween(1, 2);
    }

    private void takeTimestamps(List<Client> crowd) {
        crowd.stream()
                .map(client -> on(client, client.engine::timestamp))
                .toList()
                .forEach(this::await);
    }
}
