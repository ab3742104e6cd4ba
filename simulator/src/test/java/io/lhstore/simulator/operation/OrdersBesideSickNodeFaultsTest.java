package io.lhstore.simulator.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.Orders;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order's acknowledgement waits for the nodes' disks, but one sick node must not use up a client's timeout. */
@NullMarked
class OrdersBesideSickNodeFaultsTest extends SweepScript {
    @ParameterizedTest
    @CsvSource({"4000,0,false", "0,2000,false", "0,8000,false", "4000,0,true", "0,8000,true"})
    void aSlowDiskOrLinkDelaysItByLittle(int batchMillis, int delayMillis, boolean relays) {
        if (relays) {
            settings = settings.with(Setting.NODES_PER_RELAY, 3);
        }
        Host sick = startWithSpare();
        List<Runnable> repairs = new ArrayList<>(List.of(sick.slowLog(batchMillis * World.MILLI)));

        for (int i = 0; i < 16; i++) {
            // As a queue that grows, so that the node never falls silent.
            if (i < 8) {
                repairs.add(cluster.wires.delay(sick.port(), delayMillis / 8 * World.MILLI, 1));
            }
            define("index" + i, 4000);
        }
        repairs.forEach(Runnable::run);
    }

    @Test
    void aWorkerThatRepeatsADefinitionWaitsForNoNode() {
        Host sick = startWithSpare();
        define("index", 4000);
        Hold<PeerMessage> news = hold(
                        PeerMessage.class, message -> message.getDirective().hasTable())
                .to(sick.port());

        define("index", 250);
        news.stopCatching();
    }

    private Host startWithSpare() {
        controlNodes = 3;
        start(6, 4);
        return cluster.hosts().getLast();
    }

    private void define(String name, long withinMillis) {
        AdminRequest.Builder order = AdminRequest.newBuilder();
        order.getDefineObserverBuilder().setName(name);
        long began = world.now();
        await(on(someone, () -> new Orders(someone.engine, 30_000).give(order.build(), world.newDice())));
        assertThat((world.now() - began) / World.MILLI).as(name).isLessThan(withinMillis);
    }
}
