package io.lhstore.simulator.failover;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Agent;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where relays, benches and link agents meet failovers, recoveries, upgrades and full disks. */
@NullMarked
class MeetingFaultsTest extends Script {
    @Test
    void theControlLeaderAndTheHubGoSilentTogetherAndNobodyElseIsMissed() {
        startRelayed();
        List<Host> silent = List.of(leader(Groups.CONTROL), busiestRelay());
        List<Runnable> resumes = silent.stream()
                .flatMap(host -> host.loops().stream())
                .map(Host::pause)
                .toList();
        for (long end = world.now() + 8 * SECOND; world.now() < end; world.run(100 * MILLI)) {
            put("k/", "served");
            assertThat(cluster.layout.members())
                    .filteredOn(member -> member.getState() != Member.State.UP)
                    .allMatch(member ->
                            cluster.host(member.getId()).loops().stream().anyMatch(silent::contains));
        }
        resumes.forEach(Runnable::run);
    }

    @Test
    void theControlGroupIsRecoveredWithoutTheHub() {
        startRelayed();
        put("k/", "kept");
        seconds(2);
        Host hub = busiestRelay();
        List<Host> lost =
                List.of(leader(Groups.CONTROL), followers(Groups.CONTROL).getFirst(), hub);
        List<Integer> ids = lost.stream()
                .flatMap(host -> host.loops().stream())
                .map(this::id)
                .toList();
        lost.forEach(Host::destroy);
        seconds(5);
        new Rescuer(cluster).recover(ids);

        assertThat(await(read(client(), "k/"))).isEqualTo("kept");
        long relayed = counter("reports_relayed");
        seconds(2);
        assertThat(counter("reports_relayed")).isGreaterThan(relayed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFullDiskInThePairEndsTheBenchWhenTheThirdReturns(boolean leads) {
        controlNodes = 3;
        start(3, 1);
        Host dead = followers(0).getFirst();
        Host full = leads ? leader(0) : followers(0).getLast();
        dead.kill();
        seconds(5);
        assertThat(counter("benches")).isOne();
        put("k/", "before");
        full.disk().log().setFull(true);
        seconds(5);
        full.crash();
        full.start();
        assertThat(get("k/")).isEqualTo("before");

        dead.start();
        seconds(3);
        put("k/", "after");
        full.disk().log().setFull(false);
    }

    @Test
    void anUpgradedClusterBenchesItsDead() {
        featureLevel = FeatureLevel.OLDEST;
        start(3, 2);
        for (Host host : cluster.hosts()) {
            host.crash();
            host.install(FeatureLevel.SUPPORTED);
            host.start();
            seconds(3);
        }
        until("the level rises", () -> cluster.layout.featureLevel() == FeatureLevel.SUPPORTED);
        cluster.host(1).kill();
        seconds(5);
        cluster.host(2).crash();
        cluster.host(2).start();
        put("k/", "served");
        cluster.host(1).start();
    }

    @Test
    void anAgentsConnectionFromBeforeARebootMakesNoNodeSeemDown() {
        start(3, 1);
        Agent agent = new Agent(world, cluster.wires, "agent", 1 << 27);
        cluster.agents = () -> Optional.of(agent);
        Host rebooted = cluster.host(3);
        inspect(client(), rebooted);
        seconds(1);
        rebooted.crash();
        rebooted.start();
        seconds(2);

        assertThat(inspect(client(), rebooted).getMember().getId()).isEqualTo(3);
    }

    @Test
    void anElectionWaitsForTheVoteOfASlowAndEmptyDisk() {
        controlNodes = 3;
        start(3, 1);
        List<Host> voters =
                cluster.layout.replicas(0).stream().map(cluster::host).toList();
        voters.get(1).kill();
        seconds(5);
        voters.forEach(Host::crash);
        voters.getLast().replaceDisk(Disk.empty());
        Runnable speedUp = voters.getLast().slowLog(6 * SECOND);
        voters.forEach(Host::start);
        voters.subList(0, 2)
                .forEach(host -> cluster.admin(host, AdminRequest.newBuilder().setTrust(true)));
        // The word on twins reaches only a partner that has been heard.
        Hold<RaftMessage> preVote = hold(RaftMessage.class, RaftMessage::getEmptied)
                .to(voters.getFirst().port());
        until("the emptied voter answers", preVote::hasCaught);
        preVote.release();
        world.run(10 * MILLI);
        cluster.admin(voters.getFirst(), AdminRequest.newBuilder().setTrust(true));

        eventually(
                "a leader is elected",
                () -> voters.stream()
                        .anyMatch(host -> host.isUp()
                                && replica(host, 0)
                                        .filter(copy -> copy.getLeader() != 0)
                                        .isPresent()));
        speedUp.run();
    }

    private NodeInfo inspect(Client client, Host host) {
        Request request = Request.newBuilder()
                .setInspect(Request.Inspect.getDefaultInstance())
                .build();
        return await(on(client, () -> client.engine.call(host.self().getAddress(), request, 3000)))
                .getInfo();
    }

    private void startRelayed() {
        settings = settings.with(Setting.NODES_PER_RELAY, 4);
        controlNodes = 3;
        loopsEach = 2;
        start(6, 12);
        seconds(2);
    }

    private Host busiestRelay() {
        return cluster.running().stream()
                .max(Comparator.comparingLong(host -> host.inspect().getCountersOrThrow("reports_relayed")))
                .orElseThrow();
    }
}
