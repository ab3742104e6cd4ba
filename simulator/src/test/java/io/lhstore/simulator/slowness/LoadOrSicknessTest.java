package io.lhstore.simulator.slowness;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that are late because they have much to do, and sick ones under the same load. */
@NullMarked
class LoadOrSicknessTest extends Script {
    private static final int MACHINES = 5;
    private static final int SHARE = 64;

    private boolean stopped;

    @AfterEach
    void stopLoad() {
        stopped = true;
    }

    /** Returns the loops of the last machine. A machine's loops share one core. */
    private List<Host> startCrowded() {
        loopsEach = 8;
        startWarm(MACHINES, MACHINES * SHARE);
        for (Host host : cluster.hosts()) {
            if (host.isFirstLoop() && host.loops().size() > 1) {
                Processor core = new Processor(world.newDice(), 0.2, 0);
                host.loops().forEach(loop -> loop.runOn(core));
            }
        }
        Dice dice = world.newDice();
        read(dice, () -> "k" + dice.nextInt(100_000) + "/", 500, timestamp());
        return cluster.hosts().getLast().loops();
    }

    private void startWarm(int machines, int buckets) {
        controlNodes = 3;
        start(machines, buckets);
        IntStream.range(0, 200).forEach(i -> get("warm" + i + "/"));
        seconds(15);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Only the load matters.
    private void read(Dice dice, Supplier<String> keys, int perSecond, long timestamp) {
        if (!stopped) {
            var request = getAt(keys.get(), timestamp).build();
            on(someone, () -> someone.engine.call(null, request, 30_000));
            world.after(dice.nextLong(2 * SECOND / perSecond), () -> read(dice, keys, perSecond, timestamp));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Each read starts the next, however it ends.
    private void readAgainAndAgain(Client client, Request request) {
        if (!stopped) {
            on(client, () -> client.engine.call(null, request, 30_000))
                    .whenComplete((_, _) -> readAgainAndAgain(client, request));
        }
    }

    private List<Host> setAside() {
        return cluster.hosts().stream()
                .filter(host -> cluster.member(host).orElseThrow().getImpairment() != Impairment.UNIMPAIRED)
                .toList();
    }

    private void noneIsSetAsideFor(int seconds) {
        for (int i = 0; i < seconds; i++) {
            seconds(1);
            assertThat(setAside()).isEmpty();
        }
    }

    private static int leaders(List<Host> loops) {
        return loops.stream().mapToInt(loop -> loop.inspect().getLeaderCount()).sum();
    }

    /** The shares are those that late machines of 15 loops on 8 cores reported. No loop was saturated by itself. */
    private Wires.Tap waitingForCores(List<Host> late) {
        List<Integer> ids = late.stream().map(this::id).toList();
        return (from, to, frame) -> {
            Frame.Builder told = frame.toBuilder();
            float busy = ids.contains(frame.getFrom()) ? 0.5f : 0.25f;
            told.getPeerBuilderList().stream()
                    .filter(PeerMessage.Builder::hasReport)
                    .forEach(message -> message.getReportBuilder()
                            .getVitalsBuilder()
                            .setBusy(busy)
                            .setKeptWaiting(busy - 0.1f));
            return told.build();
        };
    }

    @Test
    void halfBusyLoopsThatWaitForCoresGiveUpAQuarterAndAreSetAsideOnlyIfNothingHelps() {
        loopsEach = 2;
        startWarm(MACHINES, MACHINES * SHARE);
        List<Host> late = cluster.hosts().getLast().loops();
        Wires.Tap tap = waitingForCores(late);
        cluster.wires.tap(tap);
        List<Runnable> cures = late.stream().map(new Limps(cluster)::slander).toList();
        noneIsSetAsideFor(3);
        assertThat(leaders(late)).isBetween(SHARE * 5 / 8, SHARE * 7 / 8);

        seconds(10);
        assertThat(setAside()).isEqualTo(late);
        cures.forEach(Runnable::run);
        cluster.wires.untap(tap);
    }

    @Test
    void inALargerClusterAMachineThatLosesCoresIsSetAsideWholeAndReturnsLoopByLoop() {
        loopsEach = 4;
        startWarm(6, 6 * SHARE);
        Dice dice = world.newDice();
        read(dice, () -> "k" + dice.nextInt(100_000) + "/", 500, timestamp());
        List<Host> first = cluster.hosts().getLast().loops();
        Runnable cure = stealCores(first);
        seconds(2);
        assertThat(setAside()).isEqualTo(first);
        seconds(1);
        assertThat(leaders(first)).isZero();
        cure.run();
        seconds(6);

        List<Host> second = cluster.hosts().get(3).loops();
        cure = stealCores(second);

        eventually("the first begins to give up its place", () -> !setAside().containsAll(first));
        assertThat(setAside()).containsAll(second).containsAll(first.subList(1, 4));
        seconds(4);
        assertThat(setAside()).isEqualTo(second);
        assertThat(leaders(first)).isGreaterThan(SHARE / 2);
        cure.run();
    }

    private Runnable stealCores(List<Host> loops) {
        Wires.Tap tap = waitingForCores(loops);
        cluster.wires.tap(tap);
        List<Runnable> cures = loops.stream()
                .map(loop -> new Limps(cluster).delay(loop, 50 * MILLI, 1))
                .toList();
        return () -> {
            cures.forEach(Runnable::run);
            cluster.wires.untap(tap);
        };
    }

    @Test
    void aLoopThatIsOnlyBehindItsSiblingsIsNeitherDownNorFlapping() {
        loopsEach = 2;
        startWarm(3, 8);
        Host behind = cluster.hosts().getLast();
        var sound = cluster.member(behind);
        for (int i = 0; i < 4; i++) {
            world.after(4 * SECOND, behind.pause());
            assertThat(world.runUntil(() -> !cluster.member(behind).equals(sound), 5 * SECOND))
                    .isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cpu", "disk", "delay"})
    void aSickMachineUnderThatLoadIsSetAsideAtOnce(String limp) {
        List<Host> sick = startCrowded();
        noneIsSetAsideFor(2);
        Limps limps = new Limps(cluster);
        List<Runnable> cures = sick.stream()
                .map(loop -> switch (limp) {
                    case "cpu" -> limps.starve(loop, 100 * MILLI);
                    case "disk" -> limps.slowDisk(loop, 200 * MILLI);
                    default -> limps.delay(loop, 150 * MILLI, 1);
                })
                .toList();
        seconds(3);
        List<Host> setAside = setAside();
        cures.forEach(Runnable::run);

        assertThat(setAside).isEqualTo(sick);
    }

    @Test
    void aHotRowStaysWhereItIsAndIsNamedAndTheOtherLeadersLeave() {
        startWarm(3, 32);
        Host hot = cluster.hosts().getLast();
        int bucket = hot.inspect().getLeads(0);
        String key = keyIn(bucket, cluster.layout.buckets(), "hot");
        cluster.hosts().subList(3, 6).forEach(host -> host.runOn(new Processor(world.newDice(), 0.1, 0)));
        Request request = getAt(key, timestamp()).build();
        IntStream.range(0, 100).forEach(_ -> readAgainAndAgain(client(), request));
        noneIsSetAsideFor(12);

        assertThat(hot.inspect().getLeadsList()).contains(bucket).hasSizeLessThan(4);
        assertThat(hot.inspect().getCondition().getWarningsList())
                .singleElement()
                .asString()
                .contains("hot row \"" + key.replace("/", ""));
    }
}
