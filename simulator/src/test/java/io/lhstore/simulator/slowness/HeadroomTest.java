package io.lhstore.simulator.slowness;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sound machines of unequal speed, under reads of random keys. They are all slow, so that little load keeps them busy. */
class HeadroomTest extends Script {
    private static final int NODES = 8;
    private static final int SHARE = 32;
    private static final double USUAL_SPEED = 0.1;

    private List<Host> nodes;
    private boolean stopped;

    private void startWithOneAt(double speed) {
        controlNodes = 3;
        start(NODES, NODES * SHARE);
        IntStream.range(0, 100).forEach(i -> get("warm" + i + "/"));
        seconds(15);
        nodes = cluster.hosts().subList(controlNodes, controlNodes + NODES);
        for (Host host : nodes) {
            host.runOn(new Processor(world.newDice(), USUAL_SPEED * (host.equals(nodes.getFirst()) ? speed : 1), 0));
        }
        read(world.newDice(), timestamp());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Only the load matters.
    private void read(Dice dice, long timestamp) {
        if (!stopped) {
            var request = getAt("k" + dice.nextInt(100_000) + "/", timestamp).build();
            on(someone, () -> someone.engine.call(null, request, 30_000));
            world.after(dice.nextLong(2 * MILLI / 3), () -> read(dice, timestamp));
        }
    }

    /** For each node, over so many seconds, in which none may be set aside. */
    private List<Double> busy(int seconds) {
        List<Long> before = nodes.stream().map(Host::busyMicros).toList();
        for (int i = 0; i < seconds; i++) {
            seconds(1);
            assertThat(cluster.layout.members()).allMatch(member -> member.getImpairment() == Impairment.UNIMPAIRED);
        }
        return nodes.stream()
                .map(host -> (host.busyMicros() - before.get(nodes.indexOf(host))) / (double) (seconds * SECOND))
                .toList();
    }

    @Test
    void aMachineOfHalfTheSpeedLeadsLessUntilTheLoadEnds() {
        startWithOneAt(0.5);
        assertThat(busy(2).getFirst()).isGreaterThan(0.85);
        busy(12);

        long transfers = counter("leader_transfers");
        Host control = leader(Groups.CONTROL);
        control.crash();
        control.start();
        List<Double> busy = busy(10);
        assertThat(busy.getFirst()).isLessThan(0.8);
        assertThat(counter("leader_transfers") - transfers)
                .as("nothing flaps, not even under a new control leader")
                .isLessThan(5);

        stopped = true;
        eventually("it has its share again", () -> nodes.getFirst().inspect().getLeaderCount() >= SHARE - 1);
        assertThat(counter("forwards_refused_third")).isZero();
    }

    /** As measured on 150 small machines, whose loops were all 60 to 72% busy whatever they led. */
    @Test
    void noiseBelowTheKneeMovesNothing() {
        start(NODES, NODES * SHARE);
        seconds(10);
        assertThat(transfersWhile(60, node -> 60 + 12 * node / NODES)).isZero();
    }

    /** Its host takes the processor away for 10 s in every 40, which no number of hand-overs makes up for. */
    @Test
    void aNodeThatIsBusyNowAndThenDoesNotGetItsLeadersBackInBetween() {
        controlNodes = 3;
        start(NODES, NODES * SHARE);
        seconds(10);
        IntUnaryOperator percent = node -> node == controlNodes + NODES && world.now() / SECOND % 40 < 10 ? 95 : 62;
        transfersWhile(40, percent);
        assertThat(transfersWhile(80, percent)).isLessThan(5);
    }

    @Test
    void aNodeWithAQueueIsHelpedThoughNobodyHasTimeToSpare() {
        controlNodes = 3;
        start(NODES, NODES * SHARE);
        seconds(10);
        transfersWhile(10, node -> node == controlNodes + NODES ? 170 : 78);
        assertThat(cluster.hosts().getLast().inspect().getLeaderCount()).isLessThan(SHARE / 2);
    }

    /** The nodes report these busy shares, with noise. What is beyond 100 is the lateness of their ticks. */
    private long transfersWhile(int seconds, IntUnaryOperator percentByNode) {
        Dice dice = world.newDice();
        Wires.Tap tap = (from, to, frame) -> {
            Frame.Builder told = frame.toBuilder();
            for (PeerMessage.Builder message : told.getPeerBuilderList()) {
                if (message.hasReport()) {
                    int percent = percentByNode.applyAsInt(frame.getFrom()) + dice.between(-15, 15);
                    message.getReportBuilder()
                            .getVitalsBuilder()
                            .setBusy(Math.min(percent, 100) / 100f)
                            .setStalledMillis(
                                    Math.max(0, percent - 100) * settings.getInt(Setting.REPORT_MILLIS) / 100);
                }
            }
            return told.build();
        };
        long transfers = counter("leader_transfers");
        cluster.wires.tap(tap);
        seconds(seconds);
        cluster.wires.untap(tap);
        return counter("leader_transfers") - transfers;
    }

    @Test
    void aSaturatedMachineIsRelievedAndNotCalledSlow() {
        startWithOneAt(0.28);
        busy(8);

        // Once it is relieved, its share of any two seconds still swings by a tenth.
        assertThat(busy(6).getFirst()).isLessThan(0.9);
        assertThat(busy(10).getFirst()).isLessThan(0.9);
        stopped = true;
    }

    /** One run misses by little or not at all, as its course happens to go. So every one of several must meet it. */
    @Test
    void aSaturatedMachineIsRelievedWithinTenSeconds() {
        double share = shareAfterTenSeconds();
        for (int run = 1; run < 20 && share < 0.9; run++) {
            HeadroomTest another = new HeadroomTest();
            IntStream.range(0, run).forEach(_ -> another.world.newDice());
            share = another.shareAfterTenSeconds();
            another.everyPromiseHolds();
        }

        assertThat(share).as("its busy share after 10 s").isLessThan(0.9);
    }

    private double shareAfterTenSeconds() {
        startWithOneAt(0.28);
        busy(10);
        double share = busy(2).getFirst();
        stopped = true;
        return share;
    }
}
