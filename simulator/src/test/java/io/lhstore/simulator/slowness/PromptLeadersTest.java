package io.lhstore.simulator.slowness;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Processes, of which some are late, under transactions that arrive at random and write three buckets each. */
@NullMarked
class PromptLeadersTest extends Script {
    private static final int PER_SECOND = 100;

    private final List<Long> times = new ArrayList<>();
    private final List<Runnable> cures = new ArrayList<>();
    private boolean stopped;

    private void startLoad() {
        startLoad(7);
    }

    private void startLoad(int nodes) {
        start(nodes, 6 * nodes);
        seconds(10);
        arrive(world.newDice(), Stream.generate(this::client).limit(4).toList());
        seconds(1);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Only the times matter.
    private void arrive(Dice dice, List<Client> clients) {
        if (!stopped) {
            long began = world.now();
            String[] keys = IntStream.range(0, 3)
                    .mapToObj(i -> "k" + i + "-" + dice.nextInt(5000) + "/")
                    .toArray(String[]::new);
            Client client = dice.pick(clients);
            read(client, keys[0])
                    .thenCompose(_ -> write(client, "v" + began, keys))
                    .whenComplete((_, _) -> times.add(world.now() - began));
            world.after(1 + dice.nextLong(2 * SECOND / PER_SECOND), () -> arrive(dice, clients));
        }
    }

    @AfterEach
    void stopLoad() {
        stopped = true;
        cures.forEach(Runnable::run);
        seconds(3);
        assertThat(counter("forwards_refused_third")).isZero();
    }

    private long p99In(int seconds) {
        times.clear();
        seconds(seconds);
        return times.stream().sorted().toList().get(times.size() * 99 / 100);
    }

    private void pause(List<Host> loops, long millis, long period) {
        loops.forEach(loop -> cures.add(new Limps(cluster).stutter(loop, millis * MILLI, period * MILLI)));
    }

    private List<Host> setAside() {
        return cluster.hosts().stream()
                .filter(host -> host.inspect().getCondition().getImpairment() != Impairment.UNIMPAIRED)
                .toList();
    }

    private long millisUntilItLeadsNothing(List<Host> loops) {
        long began = world.now();
        eventually(
                "it leads nothing",
                () -> loops.stream().allMatch(loop -> loop.inspect().getLeadsCount() == 0));
        return (world.now() - began) / MILLI;
    }

    @ParameterizedTest(name = "the leader of group {0}, with {1} loops")
    @CsvSource({"5, 1", "-2, 1", "-1, 1", "5, 3"})
    void aProcessThatPausesLeadsNothingWithinASecondAndThenDelaysNobody(int group, int loops) {
        loopsEach = loops;
        settings = settings.with(Setting.PROBATION_MILLIS, 3000);
        startLoad();
        long calm = p99In(2);
        List<Host> paused = leader(group).loops();
        pause(paused, 40, 100);

        assertThat(millisUntilItLeadsNothing(paused)).isLessThanOrEqualTo(1000);
        world.run(500 * MILLI);
        long transfers = counter("leader_transfers");
        assertThat(p99In(5)).isLessThan(2 * calm);
        assertThat(setAside()).isEqualTo(paused);
        assertThat(counter("leader_transfers")).as("nothing flaps").isEqualTo(transfers);
    }

    @Test
    void aProcessBehindASlowLinkSoonLeadsNothing() {
        startLoad();
        Host late = leader(5);
        cures.add(new Limps(cluster).delay(late, 40 * MILLI, 1));

        assertThat(millisUntilItLeadsNothing(List.of(late))).isLessThanOrEqualTo(1500);
        assertThat(setAside()).containsExactly(late);
    }

    /** Its followers are a majority without it, and as a follower it is never the quicker one. */
    @Test
    void aSlowDiskDelaysNobodyEvenWhileItsNodeLeads() {
        settings = settings.with(Setting.SLOW_MILLIS, 0);
        startLoad();
        long calm = p99In(2);
        cures.add(leader(Groups.ORACLE).slowLog(50 * MILLI));

        assertThat(p99In(3)).isLessThan(2 * calm);
    }

    @Test
    void singlePausesMoveNoLeader() {
        startLoad();
        long transfers = counter("leader_transfers");
        for (int millis : new int[] {60, 150, 250, 300}) {
            world.after(millis * MILLI, leader(5).pause());
            world.run(1730 * MILLI);
        }

        assertThat(counter("leader_transfers")).isEqualTo(transfers);
    }

    @Test
    void whereAllMachinesAreCrowdedNoLeaderMoves() {
        startLoad();
        long transfers = counter("leader_transfers");
        for (Host host : cluster.hosts()) {
            pause(List.of(host), 30 + 5L * id(host), 95 + 3L * id(host));
        }
        seconds(6);

        assertThat(counter("leader_transfers")).isEqualTo(transfers);
    }

    @Test
    void pausesThatAllMachinesHaveNowAndThenMoveNoLeader() {
        startLoad();
        cluster.hosts().forEach(host -> pauseNowAndThen(host, world.newDice()));
        // Until the others have had theirs, the first to pause may be the only one.
        seconds(2);
        Set<Host> everAside = new HashSet<>(setAside());
        int atFirst = everAside.size();
        for (int i = 0; i < 15; i++) {
            seconds(1);
            everAside.addAll(setAside());
        }

        assertThat(everAside).hasSize(atFirst);
    }

    private void pauseNowAndThen(Host host, Dice dice) {
        if (!stopped) {
            long length = dice.nextLong(150 * MILLI);
            world.after(length, host.pause());
            world.after(length + 1 + dice.nextLong(1200 * MILLI), () -> pauseNowAndThen(host, dice));
        }
    }

    @Test
    void aSmallClusterSetsAsideAProcessThatKeepsPausing() {
        startLoad(3);
        long calm = p99In(2);
        List<Host> paused = leader(5).loops();
        pause(paused, 40, 100);

        assertThat(millisUntilItLeadsNothing(paused)).isLessThanOrEqualTo(8000);
        world.run(500 * MILLI);
        assertThat(p99In(2)).isLessThan(2 * calm);
        assertThat(setAside()).isEqualTo(paused);
    }

    /** Only the nodes that serve time their peers, so nothing shows that the other links are no better. */
    @KnownIssue("no node is set aside")
    void theOnlyNodesThatServeAreNotBlamedForLinksThatAreAllLong() {
        start(15, 15);
        seconds(10);
        cluster.hosts().forEach(host -> cures.add(new Limps(cluster).delay(host, 20 * MILLI, 1)));
        for (long end = world.now() + 10 * SECOND;
                world.now() < end && setAside().isEmpty(); ) {
            get("only/");
        }

        assertThat(setAside()).as("no node is set aside").isEmpty();
    }

    @Test
    void latenessThatWandersIsNotChased() {
        startLoad();
        Set<Host> everAside = new HashSet<>();
        for (Host host : cluster.hosts()) {
            pause(List.of(host), 40, 100);
            seconds(1);
            cures.removeLast().run();
            everAside.addAll(setAside());
        }

        assertThat(everAside).hasSizeBetween(1, 2);
    }
}
