package io.lhstore.simulator.script;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.Status;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Steps for scripts in which a node is away. */
public abstract class BenchScript extends Script {
    public void assertAMajorityServesWithout(Host... dead) {
        CompletableFuture<String> read = read(client(), "k/");
        boolean served = world.runUntil(read::isDone, 20 * SECOND);
        List.of(dead).forEach(Host::start);
        assertThat(await(read)).isEqualTo("kept");
        assertThat(served).as("a majority serves").isTrue();
    }

    public static List<Host> in(String zone, List<Host> hosts) {
        return hosts.stream().filter(host -> host.self().getZone().equals(zone)).toList();
    }

    public Host bench(Host host) {
        host.kill();
        eventually("its groups have benched it", () -> status().exposed() == 0);
        eventually(
                "the table has it down",
                () -> cluster.member(host).orElseThrow().getState() != Member.State.UP);
        return host;
    }

    public void stop(Host host) {
        host.terminate();
        eventually("it has stopped", () -> !host.isUp());
    }

    public static void restart(List<Host> hosts) {
        hosts.forEach(Host::crash);
        hosts.forEach(Host::start);
    }

    public Configuration configuration(int group) {
        return replica(leader(group), group).orElseThrow().getConfiguration();
    }

    public Status status() {
        return Status.of(
                cluster.layout, cluster.running().stream().map(Host::inspect).toList());
    }
}
