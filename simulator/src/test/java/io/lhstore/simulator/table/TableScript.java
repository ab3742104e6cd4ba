package io.lhstore.simulator.table;

import io.lhstore.client.engine.Orders;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Table;
import io.lhstore.protocol.wire.TableOrder;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.script.LostSweepsScript;
import io.lhstore.simulator.world.Hardware;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;

/** An operator of tables. */
@NullMarked
abstract class TableScript extends LostSweepsScript {
    long create(String name) {
        give(TableOrder.newBuilder().setName(name).setCreate(true));
        return idOf(name);
    }

    long idOf(String name) {
        Table header = await(on(someone, () -> new Orders(someone.engine, 5000).header()));
        return new Catalog(header.getTables()).named(name).orElseThrow().getId();
    }

    void drop(String name) {
        give(TableOrder.newBuilder().setName(name).setDrop(true));
    }

    private void give(TableOrder.Builder order) {
        await(order(order.setNow(timestamp())));
    }

    CompletableFuture<?> order(TableOrder.Builder order) {
        return order(AdminRequest.newBuilder().setTable(order).build());
    }

    void give(AdminRequest.Builder order) {
        await(order(order.build()));
    }

    private CompletableFuture<?> order(AdminRequest order) {
        return on(someone, () -> new Orders(someone.engine, 30_000).give(order, world.newDice()));
    }

    Cluster anotherCluster() {
        Cluster standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 3).forEach(_ -> standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder());
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        return standby;
    }
}
