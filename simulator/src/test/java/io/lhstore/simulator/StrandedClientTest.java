package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.world.Host;
import java.util.List;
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
}
