package io.lhstore.simulator.cluster;

import io.lhstore.core.io.Workers.Lane;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Vitals;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The ways in which a node can be neither dead nor well. Times are in microseconds. Each returns what ends it. */
public final class Limps {
    private final Cluster cluster;

    public Limps(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Its thread runs for a fifth of each period. */
    public Runnable starve(Host host, long period) {
        return stutter(host, period * 4 / 5, period);
    }

    /** Its thread stands still for so long in each period. */
    public Runnable stutter(Host host, long pause, long period) {
        return repeat(host::pause, pause, period - pause);
    }

    /** Its log syncs once in each period. */
    public Runnable slowDisk(Host host, long period) {
        return repeat(
                () -> {
                    host.hang(List.of(Lane.LOG));
                    return () -> host.hang(List.of());
                },
                period,
                period / 50);
    }

    /** Each frame that it sends is late with this chance, as after a loss. */
    public Runnable delay(Host host, long delay, double chance) {
        return cluster.wires.delay(host.port(), delay, chance);
    }

    public Runnable flap(Host host, long down, long up) {
        return repeat(
                () -> {
                    host.crash();
                    return host::start;
                },
                down,
                up);
    }

    /** Every report says that this sound node is slow. */
    public Runnable slander(Host host) {
        int id = cluster.member(host).map(member -> member.getId()).orElse(0);
        Wires.Tap tap = (from, to, frame) -> {
            Frame.Builder forged = frame.toBuilder();
            for (int i = 0; i < frame.getPeerCount(); i++) {
                if (frame.getPeer(i).hasReport()) {
                    forged.getPeerBuilder(i)
                            .getReportBuilder()
                            .getVitalsBuilder()
                            .setWarming(false)
                            .setProbesAnswered(10)
                            .addLags(Vitals.Lag.newBuilder()
                                    .setNode(id)
                                    .setMillis(2000)
                                    .setSquares(400_000));
                }
            }
            return forged.build();
        };
        cluster.wires.tap(tap);
        return () -> cluster.wires.untap(tap);
    }

    private Runnable repeat(Supplier<Runnable> fault, long lasting, long apart) {
        class Cycle implements Runnable {
            Runnable repair = () -> {};
            boolean ended;

            @Override
            public void run() {
                if (!ended) {
                    repair = fault.get();
                    cluster.world.after(lasting, this::repair);
                    cluster.world.after(lasting + apart, this);
                }
            }

            void repair() {
                repair.run();
                repair = () -> {};
            }
        }
        Cycle cycle = new Cycle();
        cycle.run();
        return () -> {
            cycle.ended = true;
            cycle.repair();
        };
    }

    public Runnable withholdTables(Host late, Predicate<Wires.Port> isSender) {
        Wires.Tap tap =
                (from, to, frame) -> to.equals(late.port()) && isSender.test(from) ? withoutTables(frame) : frame;
        cluster.wires.tap(tap);
        return () -> cluster.wires.untap(tap);
    }

    private static Frame withoutTables(Frame frame) {
        Frame.Builder rest = frame.toBuilder();
        rest.getPeerBuilderList().stream()
                .filter(PeerMessage.Builder::hasDirective)
                .forEach(message -> message.getDirectiveBuilder().clearTable());
        return rest.build();
    }
}
