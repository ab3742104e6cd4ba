package io.lhstore.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Member.State;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires.Cut;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client can find the cluster only through a node that it was given or could have heard of. */
class StrandedClientTest extends Script {
    @Test
    void onlyAClientThatHeardNothingWhileAllNodesWereReplacedMayTimeOut() {
        replicas = 1;
        start(1, 1);
        put("k/", "v");
        Client idle = client();
        assertThat(await(read(idle, "k/"))).isEqualTo("v");

        Host first = cluster.hosts().getFirst();
        List<Host> added = Stream.generate(() -> cluster.add(Role.ANY)).limit(3).toList();
        added.forEach(host -> eventually("it joins", () -> cluster.member(host).isPresent()));
        awaitRest();
        drain(first);
        eventually("the first is empty", () -> first.inspect().getReplicasCount() == 0);
        assertThat(get("k/")).isEqualTo("v");
        assertThat(idle.isStranded()).isFalse();
        cluster.admin(added.getFirst(), AdminRequest.newBuilder().setRemove(id(first)));
        eventually("the first exits", first::isDestroyed);

        assertThat(someone.isStranded()).isFalse();
        assertThat(get("k/")).isEqualTo("v");
        assertThat(idle.isStranded()).isTrue();
        assertThatThrownBy(() -> await(read(idle, "k/")))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining(first.self().getAddress());
    }

    /** A recovery that gives up the side which the clients last heard from leaves them in the same place. */
    @Test
    void clientsFindTheOnlyNodeLeftThoughTheirTableCallsItDown() {
        start(9, 1);
        put("k/", "v");
        Host survivor = followers(0).getFirst();
        List<Host> others =
                cluster.hosts().stream().filter(host -> !host.equals(survivor)).toList();
        survivor.kill();
        eventually("it is down", () -> cluster.member(survivor).orElseThrow().getState() == State.DOWN);
        List<Client> idle =
                Stream.generate(() -> client(impatient(10_000))).limit(10).toList();
        idle.forEach(client -> assertThat(await(read(client, "k/"))).isEqualTo("v"));
        seconds(2);
        survivor.start();
        awaitRest();
        // They stand for machines that are gone, with others in their place that the clients have not heard of.
        Cut gone = cluster.wires.cut(
                idle.stream().map(client -> client.port).toList(),
                others.stream().map(Host::port).toList(),
                false);

        List<CompletableFuture<String>> reads =
                idle.stream().map(client -> read(client, "k/")).toList();
        seconds(9);
        long found = reads.stream()
                .filter(read -> read.isDone() && !read.isCompletedExceptionally())
                .count();
        gone.repair();

        assertThat(found).as("clients that find it").isEqualTo(idle.size());
    }
}
