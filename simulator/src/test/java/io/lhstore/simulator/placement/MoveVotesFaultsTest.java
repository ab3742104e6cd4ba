package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.script.BenchScript;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bucket that moves outlasts the faults that it would outlast at home. */
class MoveVotesFaultsTest extends BenchScript {
    enum Victim {
        STAYING,
        OUTGOING,
        NEWCOMER,
        ALL
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theZoneIsLostInWhichAReplicaMoves(boolean itLeads) {
        zones = 3;
        start(6, 1);
        put("k/", "kept");
        Host outgoing = itLeads ? leader(0) : followers(0).getFirst();
        Hold<RaftMessage> promotion = holdStep(step -> step.getVotersCount() == 4);
        drain(outgoing);
        until("the learner is promoted", promotion::hasCaught);

        List<Host> zone = in(outgoing.self().getZone(), cluster.hosts());
        promotion.release();
        zone.forEach(Host::crash);

        assertAMajorityServesWithout(zone.toArray(Host[]::new));
    }

    @ParameterizedTest
    @CsvSource({"4, STAYING", "4, OUTGOING", "4, NEWCOMER", "4, ALL", "3, STAYING", "3, NEWCOMER", "3, ALL"})
    void aNodeCrashesAtAStepBesideABenchedOne(int voters, Victim victim) {
        controlNodes = 3;
        start(5, 1);
        put("k/", "kept");
        Host staying = leader(0);
        Host outgoing = followers(0).getLast();
        List<Integer> home = cluster.layout.replicas(0);
        Host dead = bench(followers(0).getFirst());
        Hold<RaftMessage> step =
                holdStep(next -> next.getVotersCount() == voters && !home.containsAll(next.getVotersList()));
        drain(outgoing);
        until("the step is sent", step::hasCaught);
        world.run(50 * MILLI);
        step.stopCatching();

        restart(
                switch (victim) {
                    case STAYING -> List.of(staying);
                    case OUTGOING -> List.of(outgoing);
                    case NEWCOMER ->
                        configuration(0).getVotersList().stream()
                                .filter(voter -> !home.contains(voter))
                                .map(cluster::host)
                                .toList();
                    case ALL -> cluster.running();
                });

        assertAMajorityServesWithout(dead);
    }

    @Test
    void statusAdvisesTrustIfAnotherRestartsAsThatZoneIsLost() {
        zones = 3;
        start(6, 1);
        put("k/", "kept");
        Host outgoing = followers(0).getFirst();
        Host restarting = followers(0).getLast();
        Hold<RaftMessage> promotion = holdStep(step -> step.getVotersCount() == 4);
        drain(outgoing);
        until("the learner is promoted", promotion::hasCaught);
        List<Host> zone = in(outgoing.self().getZone(), cluster.hosts());
        zone.forEach(Host::crash);
        restart(List.of(restarting));
        promotion.stopCatching();
        seconds(5);

        List<String> problems = status().problems();
        zone.forEach(Host::start);
        assertThat(problems).anyMatch(problem -> problem.contains("bucket 0") && problem.contains("node trust"));
    }

    @Test
    void aFifthNodeEndsNoBenchOfTheOracle() {
        start(4, 1);
        put("k/", "kept");
        Host dead = bench(followers(Groups.ORACLE).getFirst());
        Hold<RaftMessage> promotion = holdStep(Groups.ORACLE, step -> step.getVotersCount() == 4);
        cluster.add(Member.Role.ANY);
        world.runUntil(promotion::hasCaught, 5_000 * MILLI);
        world.run(50 * MILLI);
        promotion.stopCatching();
        restart(cluster.running());

        assertAMajorityServesWithout(dead);
        eventually(
                "it grows once that node is back",
                () -> cluster.layout.replicas(Groups.ORACLE).size() == 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSlowCopyBenchesNothing(int count) {
        controlNodes = 3;
        replicas = count;
        start(count + 1, 1);
        put("k/", "kept");
        Hold<PeerMessage> copy = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        drain(leader(0));
        until("the copy begins", copy::hasCaught);
        seconds(2);
        copy.release();
        seconds(10);

        assertThat(counter("benches")).isZero();
    }

    @KnownIssue("a majority serves")
    void aZoneIsLostWhileThreeReplicasBecomeFive() {
        zones = 3;
        start(6, 1);
        put("k/", "kept");
        Hold<RaftMessage> promotion = holdStep(step -> step.getVotersCount() == 4);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setConfigure(AdminRequest.Configure.newBuilder().setReplicas(5))));
        until("a learner is promoted", promotion::hasCaught);

        Host newcomer = cluster.host(configuration(0).getVotersList().getLast());
        List<Host> zone = in(newcomer.self().getZone(), cluster.hosts());
        promotion.release();
        zone.forEach(Host::crash);

        assertAMajorityServesWithout(zone.toArray(Host[]::new));
    }

    private Hold<RaftMessage> holdStep(Predicate<Configuration> test) {
        return holdStep(0, test);
    }

    private Hold<RaftMessage> holdStep(int group, Predicate<Configuration> test) {
        return hold(
                RaftMessage.class,
                sent -> sent.getGroup() == group
                        && sent.getEntriesList().stream().anyMatch(entry -> test.test(entry.getConfiguration())));
    }
}
