package io.lhstore.simulator.identity;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.script.CopyScript;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No minority of old copies may complete a quorum, even if nobody can detect them, as with the control group's own disks. */
class OldMinorityTest extends CopyScript {
    @ParameterizedTest(name = "the two that lag have restarted: {0}")
    @ValueSource(booleans = {true, false})
    void twoCopiesOfOneBucketServeNothing(boolean restarted) {
        start(5, 1);
        List<Host> outdated = List.of(leader(0), followers(0).getFirst());
        Host holder = othersThan(
                        cluster.layout.replicas(0).stream().map(cluster::host).toList())
                .getFirst();
        List<Host> lagging = othersThan(List.of(outdated.getFirst(), outdated.getLast(), holder));
        List<Runnable> repairs =
                lagging.stream().map(host -> isolate(host.port())).toList();
        seconds(5);
        List<Disk> copies = copiesOf(outdated);
        commitUnrecorded(KEY, "acknowledged");
        long now = timestamp();
        seconds(5);

        holder.crash();
        List<Disk> current = restartOn(outdated, copies);
        restart(restarted ? lagging : List.of());
        repairs.forEach(Runnable::run);

        assertRefused(outdated, now);
        restartOn(outdated, current);
        holder.start();
        assertThat(valueOf(KEY)).isEqualTo("acknowledged");
    }

    /** The copies are from before the release, which the control group would forget. */
    @Test
    void norDoesOneCopyOfEachBucket() {
        zones = 3;
        start(5, 1);
        List<List<Host>> byZone = cluster.hosts().stream()
                .map(host -> in(host.self().getZone(), cluster.hosts()))
                .distinct()
                .toList();
        List<Host> outdated = byZone.get(0);
        List<Host> lagging = byZone.get(1);
        Host holder = byZone.get(2).getFirst();
        Runnable repair = isolate(holder.port());
        eventually("it is benched", () -> configuration(0).hasBench());
        seconds(1);
        lagging.forEach(Host::kill);
        seconds(2);
        List<Disk> copies = copiesOf(outdated);
        repair.run();
        commitUnrecorded(KEY, "acknowledged");
        long now = timestamp();
        seconds(8);

        holder.crash();
        restartOn(outdated, copies);
        lagging.forEach(Host::start);

        assertRefused(cluster.running(), now);
        holder.start();
        for (int looks = 0; looks < 3; looks++) {
            seconds(12);
            Advice.trust(cluster, cluster.running());
        }
        assertThat(valueOf(KEY)).isEqualTo("acknowledged");
    }

    /** The control group checks a bucket's disks, but has not recorded their last moments. */
    @Test
    void norDoTwoFreshCopiesOfFiveReplicas() {
        controlNodes = 5;
        replicas = 5;
        start(5, 1);
        put(KEY, "kept");
        List<Host> outdated = List.of(leader(0), followers(0).getFirst());
        Host holder = followers(0).get(1);
        followers(0).subList(2, 4).forEach(Host::crash);
        List<Disk> copies = copiesOf(outdated);
        commitUnrecorded(KEY, "acknowledged");

        cluster.running().forEach(Host::crash);
        restartOn(outdated, copies);
        othersThan(List.of(outdated.getFirst(), outdated.getLast(), holder)).forEach(Host::start);

        assertRefused(outdated, timestamp());
        holder.start();
        assertThat(valueOf(KEY)).isEqualTo("acknowledged");
    }

    @ParameterizedTest(name = "an operator vouches for the disks: {0}")
    @ValueSource(booleans = {true, false})
    void statusNamesBothStepsThatEndTheWaitAfterAPowerLoss(boolean vouches) {
        Host missing = losePowerForGoodOnOneSeat();

        assertThat(adviceForTheControlGroup()).contains("Start node " + id(missing), "`lhstore node trust --all`");
        if (vouches) {
            Advice.trust(cluster, cluster.running());
        } else {
            missing.start();
        }
        assertAMajorityServesWithout(missing);
    }

    @Test
    void andThatAStartWillNotDoBesideAnEmptyDisk() {
        Host missing = losePowerForGoodOnOneSeat();
        restartEmpty(cluster.running().getFirst());
        seconds(15);
        assertThat(adviceForTheControlGroup()).contains("A start alone will not end the wait");

        missing.start();
        seconds(15);
        assertThat(cluster.leader(Groups.CONTROL)).isEmpty();
        trustBesideEmptied(_ -> true);
        assertThat(get(KEY)).isEqualTo("kept");
    }

    @Test
    void restartsOneAtATimeBesideADeadSeatNeedNobody() {
        start(5, 1);
        put(KEY, "kept");
        Host dead = bench(cluster.hosts().getLast());
        for (Host host : cluster.running()) {
            restart(List.of(host));
            seconds(5);
        }
        assertAMajorityServesWithout(dead);
    }

    @Test
    void norDoesAPowerLossOnceThatSeatIsGivenUp() {
        start(5, 1);
        put(KEY, "kept");
        Host dead = bench(cluster.hosts().getLast());
        seconds(35);

        restart(cluster.running());

        assertAMajorityServesWithout(dead);
        eventually(
                "it has its seat again",
                () -> cluster.layout.replicas(Groups.CONTROL).contains(id(dead)));
    }

    @ParameterizedTest(name = "{0} nodes")
    @ValueSource(ints = {5, 6})
    void norDoesOneWhileThatNodeIsAwayForMaintenance(int nodes) {
        start(nodes, 1);
        put(KEY, "kept");
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setConfigure(AdminRequest.Configure.newBuilder().setMaintenanceMillis(90_000))));

        assertAPowerLossNeedsNobodyWithout(List.of(leader(Groups.ORACLE)));
    }

    /** That zone keeps a seat while it is waited for, since three in another would be a majority. */
    @KnownIssue("it serves without an operator")
    void norDoesOneWhileAZoneIsDown() {
        zones = 3;
        start(6, 1);
        put(KEY, "kept");

        assertAPowerLossNeedsNobodyWithout(in(cluster.host(1).self().getZone(), cluster.hosts()));
    }

    private void assertAPowerLossNeedsNobodyWithout(List<Host> away) {
        away.forEach(Host::terminate);
        seconds(40);

        restart(cluster.running());

        CompletableFuture<Long> write = write(client(), "served", KEY);
        boolean served = world.runUntil(write::isDone, 20 * SECOND);
        away.forEach(Host::start);
        await(write);
        seconds(50);
        assertThat(served).as("it serves without an operator").isTrue();
    }

    @Test
    void theFourThatAreLeftBearAnotherFailureAndThenTakeBackTheFirst() {
        start(5, 1);
        put(KEY, "kept");
        Host first = bench(cluster.hosts().getLast());
        seconds(35);
        Host second = bench(leader(Groups.CONTROL));
        seconds(35);
        assertThat(get(KEY)).isEqualTo("kept");

        first.start();
        seconds(10);
        assertThat(Votes.of(configuration(Groups.CONTROL))).hasSize(4).contains(List.of(id(first)));
        restart(cluster.running());

        assertAMajorityServesWithout(second);
    }

    /** The model in journal/release-model loses a commit with two old copies if the voters change in the same step. */
    @Test
    void theFifthVoterSharesAVoteOnItsWayInAndOut() {
        start(4, 1);
        Map<Long, Configuration> steps = new TreeMap<>();
        hold(RaftMessage.class, sent -> {
            for (int i = 0; i < sent.getEntriesCount(); i++) {
                LogEntry entry = sent.getEntries(i);
                if (sent.getGroup() == Groups.CONTROL && entry.hasConfiguration()) {
                    steps.put(sent.getIndex() + i, entry.getConfiguration());
                }
            }
            return false;
        });

        Host fifth = cluster.add(Role.ANY);
        eventually("it grows", () -> cluster.layout.replicas(Groups.CONTROL).size() == 5);
        awaitRest();
        drain(fifth);
        eventually("it shrinks", () -> cluster.layout.replicas(Groups.CONTROL).size() == 3);

        List<String> shapes = new ArrayList<>();
        for (Configuration step : steps.values()) {
            String shape = step.getVotersCount() + " voters, " + Votes.of(step).size() + " votes";
            if (shapes.isEmpty() || !shapes.getLast().equals(shape)) {
                shapes.add(shape);
            }
        }
        assertThat(shapes)
                .containsSequence("4 voters, 4 votes", "5 voters, 4 votes", "5 voters, 5 votes", "5 voters, 4 votes");
    }

    private Host losePowerForGoodOnOneSeat() {
        controlNodes = 5;
        start(3, 1);
        put(KEY, "kept");
        Host missing = followers(Groups.CONTROL).getFirst();
        cluster.hosts().forEach(Host::crash);
        othersThan(List.of(missing)).forEach(Host::start);
        seconds(15);
        assertThat(cluster.leader(Groups.CONTROL)).isEmpty();
        return missing;
    }

    private String adviceForTheControlGroup() {
        return status().problems().stream()
                .filter(problem -> problem.matches("[^:]*control group.*"))
                .findFirst()
                .orElseThrow();
    }

    private List<Host> othersThan(List<Host> hosts) {
        return cluster.hosts().stream().filter(host -> !hosts.contains(host)).toList();
    }
}
