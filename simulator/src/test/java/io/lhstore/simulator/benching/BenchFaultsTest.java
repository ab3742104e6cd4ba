package io.lhstore.simulator.benching;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.script.BenchScript;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is away for long enough to be benched, and then something happens to the others. */
class BenchFaultsTest extends BenchScript {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void allOthersLosePowerBesideADeadNode(int loops) {
        loopsEach = loops;
        start(3, 8);
        put("k/", "kept");
        Host dead = leader(Groups.CONTROL);
        dead.kill();
        seconds(4);
        assertThat(status().benched()).isEqualTo(10);

        restart(cluster.running());

        assertThat(get("k/")).isEqualTo("kept");
        put("k/", "later");
        eventually("every group serves", () -> status().leaderless() == 0);
        dead.start();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "1, false"})
    void aNodeStopsCleanlyRightAfterAnotherIsLost(int loops, boolean reset) {
        loopsEach = loops;
        start(3, 8);
        put("k/", "kept");
        Host stopping = leader(Groups.ORACLE);
        Host lost = followers(Groups.ORACLE).getFirst();
        Runnable bringBack = reset ? lost::start : lost.pause();
        if (reset) {
            lost.kill();
        }
        world.run(20 * MILLI);

        stop(stopping);
        stopping.start();

        assertThat(get("k/")).isEqualTo("kept");
        eventually("every group serves", () -> status().leaderless() == 0);
        bringBack.run();
    }

    @Test
    void aMoveLeavesTheBenchAloneWhileOneOfThePairIsStopping() {
        controlNodes = 3;
        start(5, 1);
        Host stopping = followers(0).getLast();
        Host dead = bench(followers(0).getFirst());
        seconds(1);
        Configuration benched = configuration(0);
        Wires.Tap tap = (from, to, frame) -> from.equals(stopping.port())
                ? frame.toBuilder().setLeaving(true).build()
                : frame;
        cluster.wires.tap(tap);

        drain(stopping);
        seconds(4);

        Configuration later = configuration(0);
        cluster.wires.untap(tap);
        dead.start();
        assertThat(later).isEqualTo(benched);
    }

    @Test
    void aMoveLeavesTheBenchAloneUntilTheRestartedOneIsProven() {
        controlNodes = 3;
        start(4, 1);
        Host dead = followers(0).getFirst();
        Host restarting = followers(0).getLast();
        drain(restarting);
        eventually("it has a learner", () -> configuration(0).getLearnersCount() > 0);
        dead.kill();
        stop(restarting);
        Hold<RaftMessage> appends =
                hold(RaftMessage.class, sent -> sent.getGroup() == 0 && sent.getKind() == RaftMessage.Kind.APPEND);

        restarting.start();
        world.run(300 * MILLI);
        appends.release();

        put("k/", "served");
        dead.start();
    }

    @Test
    void aCleanStopWaitsForAMoveBetweenLoopsAndThenForTheBench() {
        List<Host> others = besideAMoveBetweenLoops();
        others.getFirst().kill();

        stop(others.getLast());
        others.getLast().start();

        seconds(3);
        eventually("every group serves", () -> status().leaderless() == 0);
        others.getFirst().start();
    }

    @Test
    void aMoveBetweenLoopsOutlastsACrashBesideADeadNode() {
        List<Host> others = besideAMoveBetweenLoops();
        others.getFirst().kill();
        seconds(4);

        restart(List.of(others.getLast()));
        seconds(20);
        long leaderless = status().leaderless();
        others.getFirst().start();

        assertThat(leaderless).as("the groups without a leader").isZero();
    }

    /** Returns the other two nodes of the bucket that moves. */
    private List<Host> besideAMoveBetweenLoops() {
        loopsEach = 3;
        start(3, 1);
        Hold<RaftMessage> sharing = hold(
                RaftMessage.class,
                sent -> sent.getEntriesList().stream()
                        .anyMatch(entry -> entry.getConfiguration().getSharedVotesCount() > 0));
        for (int i = 0; i < 30; i++) {
            var _ = write(someone, ".".repeat(10_000), "filler" + i + "/");
        }
        until("two loops share a vote", sharing::hasCaught);
        int bucket = sharing.caught.getFirst().message().getGroup();
        sharing.release();
        return Votes.of(configuration(bucket)).stream()
                .filter(siblings -> siblings.size() == 1)
                .map(alone -> cluster.host(Loops.nodeOf(alone.getFirst(), cluster.layout)))
                .toList();
    }

    @Test
    void aCleanStopBenchesNobodyForAShortSilence() {
        start(3, 8);
        Runnable resume = cluster.host(3).pause();
        world.run(20 * MILLI);
        world.after(2 * SECOND, resume);

        stop(cluster.host(2));

        put("k/", "served");
        assertThat(counter("benches")).isZero();
        cluster.host(2).start();
    }

    @Test
    void oneOfThePairStopsCleanlyAsTheBenchedNodeReturns() {
        start(3, 8);
        Runnable resume = cluster.host(3).pause();
        seconds(17);
        resume.run();

        stop(cluster.host(2));

        put("k/", "served");
        eventually("every group serves", () -> status().leaderless() == 0);
        cluster.host(2).start();
    }

    @Test
    void oneOfThePairDiesJustAfterTheBenchedNodeHasReturned() {
        start(3, 60);
        Runnable resume = cluster.host(3).pause();
        world.run(20_030 * MILLI);
        assertThat(counter("benches")).isEqualTo(62);
        resume.run();
        world.run(30 * MILLI);

        cluster.host(2).kill();

        put("k/", "served");
        eventually("every group serves", () -> status().leaderless() == 0);
        cluster.host(2).start();
    }

    @Test
    void anOldDiskFromBeforeTheBenchAndItsSplitsLosesNothing() {
        settings = settings.with(Setting.TAIL_BYTES, 0).with(Setting.TAIL_DISK_BYTES, 0);
        start(3, 1);
        Host forgetful = leader(0);
        Disk old = forgetful.disk().copy();
        Host dead = bench(followers(0).getFirst());
        growTo(4);
        String key = keyIn(3, 4, "k");
        put(key, "kept");

        forgetful.crash();
        forgetful.replaceDisk(old);
        restart(cluster.running());
        forgetful.start();
        trustBesideEmptied(host -> !host.equals(forgetful));

        assertThat(get(key)).isEqualTo("kept");
        assertThat(counter("snapshots_installed")).isPositive();
        dead.start();
    }

    @Test
    void anEmptiedOneOfThePairWaitsForTheBenchedNodeAndAWordOnTheOther() {
        start(3, 1);
        Runnable reconnect = isolate(cluster.host(3).port());
        seconds(17);
        put("k/", "kept");
        restartEmpty(cluster.host(2));
        seconds(3);
        CompletableFuture<String> read = read(client(), "k/");
        seconds(5);
        assertThat(read).isNotDone();

        reconnect.run();
        seconds(5);
        assertThat(read).isNotDone();
        assertThat(status().problems().getFirst()).contains("second process", "run `lhstore node trust 1`.");
        trustBesideEmptied(_ -> true);

        assertThat(await(read)).isEqualTo("kept");
    }

    @Test
    void aCaughtCopyNeedsThatWordButNotTheBenchedNode() {
        start(3, 1);
        Host forgetful = cluster.host(2);
        Host benched = bench(cluster.host(3));
        Disk old = forgetful.disk().copy();
        put("k/", "kept");
        forgetful.crash();
        forgetful.replaceDisk(old);
        forgetful.start();
        seconds(5);
        assertThat(status().problems().getFirst()).contains("second process", "run `lhstore node trust 1`.");

        trustBesideEmptied(host -> !host.equals(forgetful));

        assertThat(get("k/")).isEqualTo("kept");
        benched.start();
    }

    @Test
    void thatWordAloneIsNotEnough() {
        Host benched = emptyOneOfThePair();
        cluster.admin(cluster.host(1), AdminRequest.newBuilder().setTrust(true));
        seconds(5);
        assertThat(status().leaderless()).isEqualTo(3);

        benched.start();
        trustBesideEmptied(benched::equals);

        assertThat(get("k/")).isEqualTo("kept");
    }

    /** The other two of the pair would know of each other's twins. */
    @Test
    void fiveReplicasNeedNoSuchWord() {
        replicas = 5;
        start(5, 1);
        List<Runnable> repairs =
                List.of(isolate(cluster.host(4).port()), isolate(cluster.host(5).port()));
        seconds(20);
        put("k/", "kept");
        assertThat(configuration(0).hasBench()).isTrue();
        restartEmpty(cluster.host(2));
        seconds(3);

        repairs.forEach(Runnable::run);

        assertThat(get("k/")).isEqualTo("kept");
    }

    @Test
    void statusSaysFromTheStartWhatAnEmptiedOneOfThePairWaitsFor() {
        Host benched = emptyOneOfThePair();
        assertThat(status().problems().getFirst()).contains("Start node 3", "A start alone will not end the wait");

        benched.start();
        trustBesideEmptied(_ -> true);

        assertThat(get("k/")).isEqualTo("kept");
    }

    @KnownIssue("it serves without an operator")
    void aBenchedNodeThatRestartsEndsTheWaitOfAnEmptiedOneOfThePair() {
        emptyOneOfThePair().start();

        assertServesWithoutAnOperator();
    }

    /** Returns the benched node, which is down. */
    private Host emptyOneOfThePair() {
        start(3, 1);
        Host benched = bench(cluster.host(3));
        put("k/", "kept");
        restartEmpty(cluster.host(2));
        seconds(5);
        return benched;
    }

    private void assertServesWithoutAnOperator() {
        CompletableFuture<String> read = read(client(), "k/");
        boolean served = world.runUntil(read::isDone, 15 * SECOND);
        trustBesideEmptied(_ -> true);
        assertThat(await(read)).isEqualTo("kept");
        assertThat(served).as("it serves without an operator").isTrue();
    }

    @Test
    void theOthersMayRestartWhileAnEmptiedDiskIsFilled() {
        start(3, 1);
        put("k/", "kept");
        for (int downSeconds : new int[] {0, 5}) {
            Hold<PeerMessage> copies = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
            cluster.host(3).kill();
            seconds(downSeconds);
            restartEmpty(cluster.host(3));
            seconds(3);
            restart(cluster.hosts().subList(0, 2));

            assertThat(get("k/")).isEqualTo("kept");
            assertThat(cluster.host(3).inspect().getRefilling()).isTrue();
            copies.stopCatching();
            awaitRest();
        }
    }

    @Test
    void silenceIsBenchedLaterThanDeath() {
        start(3, 1);
        Runnable resume = cluster.host(3).pause();
        seconds(14);
        assertThat(counter("benches")).isZero();
        seconds(2);
        assertThat(counter("benches")).isEqualTo(3);
        resume.run();
    }

    @Test
    void aReplicaThatOnlyItsLeaderMissesCanStillSucceedIt() {
        controlNodes = 3;
        start(3, 1);
        Host leader = leader(0);
        List<Wires.Port> ends = List.of(leader.port(), followers(0).getFirst().port());
        Wires.Cut cut = cluster.wires.cut(ends, ends, false);
        seconds(20);

        leader.kill();

        put("k/", "served");
        cut.repair();
        leader.start();
    }

    @Test
    void eachNodeMayStopAsSoonAsTheLastIsProven() {
        start(3, 8);
        for (Host host : cluster.hosts()) {
            host.terminate();
            seconds(5);
            assertThat(status().benched()).isEqualTo(10);
            put("k/", host.name());
            host.start();
            eventually(
                    "it is proven",
                    () -> host.isUp()
                            && host.inspect().getReplicasList().stream().allMatch(replica -> replica.getProven()));
        }
        assertThat(counter("snapshots_sent")).isZero();
    }

    @Test
    void idleBucketsRestOnTheBenchAndLeaveTheTableAlone() {
        start(3, 60);
        int followed = 0;
        while (leader(followed) == cluster.host(3)) {
            followed++;
        }
        var placement = cluster.layout.placement(followed);
        Host dead = bench(cluster.host(3));
        seconds(5);
        long[] messages = {0};
        cluster.wires.tap((from, to, frame) -> {
            messages[0] += frame.getRaftList().stream()
                    .filter(message -> message.getGroup() > 0)
                    .count();
            return frame;
        });

        seconds(10);

        // In each rest of 2 s: a try of the benched, a heartbeat, its repetition, and an answer.
        assertThat(messages[0]).isLessThanOrEqualTo(60 * 5 * 4);
        dead.start();
        world.run(500 * MILLI);
        assertThat(status().benched()).isZero();
        assertThat(counter("snapshots_sent")).isZero();
        assertThat(cluster.layout.placement(followed)).isEqualTo(placement);
    }

    @Test
    void aRepairOutlastsARestartAtEachOfItsSteps() {
        controlNodes = 3;
        settings = settings.with(Setting.REPAIR_MILLIS, 3000);
        start(4, 1);
        put("k/", "kept");
        int dead = id(bench(followers(0).getFirst()));
        assertThat(configuration(0).hasBench()).isTrue();
        for (Configuration seen = configuration(0); seen.hasBench(); seen = configuration(0)) {
            Configuration last = seen;
            Hold<RaftMessage> step = hold(
                    RaftMessage.class,
                    message -> message.getGroup() == 0
                            && message.getEntriesList().stream()
                                    .anyMatch(entry -> entry.hasConfiguration()
                                            && !entry.getConfiguration().equals(last)));
            until("the next step is sent", step::hasCaught);
            world.run(50 * MILLI);
            step.stopCatching();
            restart(List.of(leader(0)));
        }

        assertThat(get("k/")).isEqualTo("kept");
        assertThat(configuration(0).getVotersList()).hasSize(3).doesNotContain(dead);
        cluster.host(dead).start();
    }

    @Test
    void oneOfThePairIsLostAndStatusEndsTheBench() {
        start(3, 2);
        Host benched = bench(cluster.host(3));
        put("k/", "kept");
        cluster.host(2).kill();
        benched.start();
        seconds(5);
        assertThat(status().problems().getFirst())
                .contains("`lhstore node trust --all --lost 2`", "ever returns with its disk");
        Runnable reconnect = isolate(cluster.host(2).port());
        restartEmpty(cluster.host(2));
        seconds(1);

        Advice.trust(cluster, List.of(cluster.host(1), benched));

        assertThat(get("k/")).isEqualTo("kept");
        reconnect.run();
    }

    @Test
    void aRecoveryRebuildsFromTheBenchedReplica() {
        controlNodes = 3;
        start(5, 1);
        put("k/", "kept");
        seconds(2);
        List<Host> pair = List.of(leader(0), followers(0).getLast());
        Host benched = bench(followers(0).getFirst());
        pair.forEach(Host::destroy);
        benched.start();
        seconds(5);

        new Rescuer(cluster).recover();

        assertThat(await(read(client(), "k/"))).isEqualTo("kept");
    }

    @Test
    void aRecoveryEndsTheBenchesThatWaitForANodeWhichItGivesUp() {
        controlNodes = 3;
        settings = settings.with(Setting.REPAIR_MILLIS, 20_000);
        start(6, 12);
        String key = keyIn(0, 12, "k");
        List<Integer> home = cluster.layout.replicas(0);
        List<Integer> lost = IntStream.range(1, 12)
                .mapToObj(cluster.layout::replicas)
                .filter(other -> other.contains(home.getFirst()))
                .flatMap(other -> other.stream().filter(node -> !home.contains(node)))
                .map(stranger -> List.of(home.getFirst(), stranger))
                .findFirst()
                .orElseThrow();
        Runnable resume = cluster.host(home.getLast()).pause();
        seconds(17);
        assertThat(configuration(0).hasBench()).isTrue();
        put(key, "kept");
        lost.forEach(node -> cluster.host(node).destroy());
        resume.run();
        seconds(5);

        new Rescuer(cluster).recover(lost);

        assertThat(await(read(client(), key))).isEqualTo("kept");
    }

    @Test
    void oneOfThePairIsDrainedWhileTheBenchedNodeKeepsItsPlace() {
        controlNodes = 3;
        start(5, 1);
        put("k/", "kept");
        Host dead = bench(followers(0).getFirst());
        Host drained = leader(0);
        drain(drained);
        eventually(
                "it is benched again",
                () -> !configuration(0).getVotersList().contains(id(drained)) && status().exposed() == 0);
        assertThat(configuration(0).getVotersList()).contains(id(dead));

        restart(List.of(leader(0)));

        assertThat(get("k/")).isEqualTo("kept");
        dead.start();
    }

    @Test
    void aMoveThatKeepsADeadVoterOutlastsACrash() {
        controlNodes = 3;
        start(5, 1);
        put("k/", "kept");
        Host drained = followers(0).getLast();
        Host dead = bench(followers(0).getFirst());
        drain(drained);
        until("the learner is promoted", () -> configuration(0).getVotersCount() == 4);
        Hold<RaftMessage> removal = hold(
                RaftMessage.class,
                sent -> sent.getGroup() == 0
                        && sent.getEntriesList().stream()
                                .anyMatch(entry -> entry.getConfiguration().getVotersCount() == 3));
        until("the drained one is to go", removal::hasCaught);
        removal.stopCatching();

        restart(List.of(leader(0)));

        assertAMajorityServesWithout(dead);
    }

    @Test
    void aBenchedNodeThatReturnsMakesAMajorityWithOneOfThePair() {
        controlNodes = 3;
        start(3, 1);
        put("k/", "kept");
        Host dead = followers(0).getLast();
        Host benched = bench(followers(0).getFirst());
        dead.kill();
        benched.start();

        assertAMajorityServesWithout(dead);
    }

    /** The benched node's clock stands still, so it goes on thinking that it leads, and has a lease. */
    @Test
    void aBenchedLeaderGetsNoConfirmationFromAnOldDisk() {
        controlNodes = 3;
        start(3, 1);
        put("k/", "old");
        assertThat(get("k/")).isEqualTo("old");
        Host deposed = leader(0);
        Host forgetful = followers(0).getFirst();
        Host witness = followers(0).getLast();
        Disk old = forgetful.disk().copy();
        deposed.clock().setRate(0);
        Runnable reconnect = isolate(deposed.port());
        seconds(17);
        assertThat(configuration(0).hasBench()).isTrue();
        put("k/", "new");
        witness.crash();
        forgetful.crash();
        forgetful.replaceDisk(old);
        seconds(1);
        forgetful.start();
        reconnect.run();

        CompletableFuture<Response> read = ask(deposed, getAt("k/", timestamp()));
        seconds(3);
        witness.start();
        deposed.clock().setRate(100);

        assertValueOrRetry(await(read), "new");
        trustBesideEmptied(witness::equals);
    }

    @Test
    void theOracleAndTheControlGroupOutlastAZoneAndThenANode() {
        zones = 3;
        start(9, 1);
        List<Host> oracle = cluster.layout.replicas(Groups.ORACLE).stream()
                .map(cluster::host)
                .toList();
        String fullest = oracle.stream()
                .map(host -> host.self().getZone())
                .filter(zone -> in(zone, oracle).size() == 2)
                .findFirst()
                .orElseThrow();
        in(fullest, cluster.hosts()).forEach(Host::crash);
        world.run(6 * SECOND);

        leader(Groups.ORACLE).kill();

        assertThat(timestamp()).isPositive();
        assertThat(leader(Groups.CONTROL).isUp()).isTrue();
        List<Host> voters = configuration(Groups.ORACLE).getVotersList().stream()
                .map(cluster::host)
                .toList();
        assertThat(voters).allMatch(host -> in(host.self().getZone(), voters).size() <= 2);
        cluster.hosts().forEach(Host::start);
    }
}
