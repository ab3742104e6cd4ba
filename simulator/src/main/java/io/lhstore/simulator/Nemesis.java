package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.DiskLoss;
import io.lhstore.simulator.cluster.Fault;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.cluster.Step;
import io.lhstore.simulator.load.Workload;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.MemoryLog;
import io.lhstore.simulator.world.MemoryRows;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.simulator.world.Wires.Weather;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Causes faults: at random times, and from ambush, just as some node takes a delicate step. */
final class Nemesis {
    private static final int MOST_AMBUSHES = 3;
    private static final long HOUR_MILLIS = 3_600_000;

    /** Some checkpoints are longer, and some shorter. */
    private static final long FULL_CHECKPOINT_BYTES = 4000;

    private static final List<Fault> BESIDE_ABSENCE = List.of(Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.DESTRUCTION);

    private final Cluster cluster;
    private final World world;
    private final Wires wires;
    private final Dice dice;
    private final Scenario scenario;
    private final Workload workload;
    private final Weather usualWeather;
    private final DiskLoss diskLoss;
    private final Limps limps;
    private final List<Fault> faults;
    private final List<Runnable> repairs = new ArrayList<>();
    private final List<Step> ambushes = new ArrayList<>();
    private boolean healed;

    Nemesis(Cluster cluster, Scenario scenario, Workload workload, Weather usualWeather) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.wires = cluster.wires;
        this.dice = world.newDice();
        this.scenario = scenario;
        this.workload = workload;
        this.usualWeather = usualWeather;
        this.diskLoss = new DiskLoss(cluster);
        this.limps = new Limps(cluster);
        this.faults = List.copyOf(scenario.faults());
    }

    void start() {
        if (faults.contains(Fault.OLD_DISK) || faults.contains(Fault.EMPTY_DISKS)) {
            diskLoss.beginCopying();
        }
        if (!faults.isEmpty()) {
            wires.tap(this::watch);
            world.after(gap(), this::act);
        }
    }

    /** Ends every fault but a machine's destruction. */
    void heal() {
        healed = true;
        ambushes.clear();
        world.trace("nemesis", () -> "** heals everything");
        List.copyOf(repairs).forEach(this::repair);
        cluster.hosts().forEach(Host::start);
        keepTrusting();
    }

    boolean mayHaveCostAMajority() {
        return diskLoss.hasEmptiedSeveral();
    }

    void giveUpOldCopy() {
        diskLoss.giveUpOldCopy();
    }

    private void keepTrusting() {
        diskLoss.trustSurvivors();
        world.after(2 * SECOND, this::keepTrusting);
    }

    private long gap() {
        return dice.nextLong(2 * scenario.faultGap());
    }

    private void act() {
        if (healed) {
            return;
        }
        if (dice.nextBoolean()) {
            ambushes.add(dice.pick(List.of(Step.values())));
            if (ambushes.size() > MOST_AMBUSHES) {
                ambushes.removeFirst();
            }
        } else {
            strike(victim());
        }
        world.after(gap(), this::act);
    }

    private Frame watch(Port from, Port to, Frame frame) {
        Step ambush = ambushes.isEmpty() ? null : dice.pick(ambushes);
        if (ambush != null && ambush.isIn(frame)) {
            world.note("nemesis", "ambush at " + ambush.name().toLowerCase(Locale.ROOT));
            ambushes.remove(ambush);
            for (int i = dice.between(1, 2); i > 0; i--) {
                Host host = (dice.nextBoolean() ? from : to).endpoint() instanceof Host end ? end : victim();
                world.after(dice.scaled(1, 10 * MILLI), () -> strike(host));
            }
        }
        return frame;
    }

    private Host victim() {
        Host any = dice.pick(cluster.hosts());
        return dice.chance(0.3)
                ? cluster.leader(dice.oneOf(Groups.CONTROL, Groups.ORACLE, 0)).orElse(any)
                : any;
    }

    private void strike(Host host) {
        if (healed || host.isDestroyed()) {
            return;
        }
        inflict(dice.pick(faults), host);
    }

    private void inflict(Fault fault, Host host) {
        Runnable repair = cause(fault, host);
        if (repair != null) {
            world.note(host.name(), "fault " + fault.name().toLowerCase(Locale.ROOT));
            Runnable traced = () -> {
                world.trace(host.name(), () -> "** end of " + fault);
                repair.run();
            };
            repairs.add(traced);
            long duration = dice.chance(scenario.briefShare())
                    ? dice.scaled(MILLI, 300 * MILLI)
                    : dice.scaled(SECOND / 2, 5 * SECOND);
            world.after(duration + (fault == Fault.ABSENCE ? timeToBench() : 0), () -> repair(traced));
        }
    }

    private void repair(Runnable repair) {
        if (repairs.remove(repair)) {
            repair.run();
        }
    }

    /** Returns what ends the fault, or null if it can't happen now. */
    private @Nullable Runnable cause(Fault fault, Host host) {
        return switch (fault) {
            case BAD_WEATHER -> badWeather();
            case PARTITION -> partition(host);
            case ECHO -> echo(host);
            case PAUSE -> host.pause();
            case DELUSION -> delude(host);
            case CRASH -> {
                host.crash();
                yield host::start;
            }
            case KILL -> {
                host.kill();
                yield host::start;
            }
            case SIGTERM -> {
                host.terminate();
                yield host::start;
            }
            case FALSE_RESET -> {
                wires.reset(host.self().getAddress());
                yield () -> {};
            }
            case POWER_LOSS -> {
                cluster.hosts().forEach(Host::crash);
                yield () -> cluster.hosts().forEach(each -> world.after(dice.nextLong(300 * MILLI), each::start));
            }
            case FAILED_WRITE -> {
                host.disk().log().failNextAppend(dice.pick(List.of(MemoryLog.Failure.values())));
                yield host::cancelWriteFailures;
            }
            case FULL_DISK -> fill(dice.chance(0.3) ? cluster.hosts() : List.of(host));
            case HUNG_DISK -> {
                List<Lane> all = List.of(Lane.values());
                host.hang(dice.nextBoolean() ? all : List.of(dice.pick(all)));
                yield () -> host.hang(List.of());
            }
            case EMPTY_DISK, OLD_DISK, BIT_FLIP, DESTRUCTION -> diskLoss.strike(fault, host) ? host::start : null;
            // The scrub finds it in the end, unless a read has.
            case ROT -> diskLoss.strike(fault, host) ? host.disk().rows()::scrub : null;
            case EMPTY_DISKS -> {
                List<Host> emptied = diskLoss.emptySeveral();
                yield emptied.isEmpty() ? null : () -> emptied.forEach(Host::start);
            }
            case CLOCK -> upset(host.clock());
            case WORKER_DEATH -> workload.kill(dice);
            case WORKER_PAUSE -> workload.pause(dice);
            case WORKER_CUT_OFF -> cutOffAWorker();
            case SLOW_NODE -> slow(host);
            case FLAPPING -> limps.flap(host, scenario.settings().get(Setting.DOWN_MILLIS) * MILLI / 2, 250 * MILLI);
            case SLANDER -> limps.slander(host);
            case ABSENCE -> keepAway(host);
        };
    }

    private long timeToBench() {
        return (scenario.settings().get(Setting.DOWN_MILLIS)
                        + scenario.settings().get(Setting.ELECTION_MILLIS))
                * MILLI;
    }

    /** One that was only taken for dead returns proven, and so can make a majority with either of the pair. */
    private Runnable keepAway(Host host) {
        Runnable comeBack;
        if (dice.nextBoolean()) {
            host.kill();
            comeBack = host::start;
        } else {
            comeBack = host.pause();
            world.after(200 * MILLI, () -> wires.reset(host.self().getAddress()));
        }
        world.after(timeToBench() + dice.scaled(MILLI, SECOND), () -> strikeBeside(host));
        return () -> {
            strikeBeside(host);
            comeBack.run();
            world.after(dice.scaled(10 * MILLI, SECOND), () -> strikeBeside(host));
        };
    }

    private void strikeBeside(Host away) {
        Host other = dice.pick(cluster.hosts());
        if (!healed && !other.isDestroyed() && !away.loops().contains(other)) {
            List<Fault> possible = new ArrayList<>(List.of(Fault.KILL, Fault.SIGTERM, Fault.PARTITION));
            faults.stream().filter(BESIDE_ABSENCE::contains).forEach(possible::add);
            inflict(dice.pick(possible), other);
        }
    }

    private Runnable slow(Host host) {
        long time = dice.scaled(30 * MILLI, 300 * MILLI);
        return switch (dice.between(0, 2)) {
            case 0 -> limps.starve(host, time);
            case 1 -> limps.slowDisk(host, time);
            default -> limps.delay(host, time, dice.oneOf(10, 100) / 100.0);
        };
    }

    private Runnable badWeather() {
        Latency late = new Latency(usualWeather.latency().usual(), dice.oneOf(0, 5, 30) / 100.0, 3 * SECOND);
        wires.setWeather(new Weather(dice.oneOf(0, 3, 25) / 100.0, dice.oneOf(0, 5, 25) / 100.0, late));
        return () -> wires.setWeather(usualWeather);
    }

    private Runnable partition(Host host) {
        List<Port> side = new ArrayList<>(List.of(host.port()));
        List<Port> rest = new ArrayList<>();
        double joining = dice.oneOf(0, 0, 30) / 100.0;
        double bridging = dice.oneOf(0, 0, 50) / 100.0;
        boolean clientsReachAll = dice.nextBoolean();
        for (Port port : wires.ports()) {
            boolean spared = clientsReachAll && !(port.endpoint() instanceof Host);
            if (!side.contains(port) && !spared && !dice.chance(bridging)) {
                (dice.chance(joining) ? side : rest).add(port);
            }
        }
        boolean holding = dice.chance(0.3);
        int ways = dice.oneOf(1, 2, 3, 3, 3);
        List<Wires.Cut> cuts = new ArrayList<>();
        if ((ways & 1) != 0) {
            cuts.add(wires.cut(side, rest, holding));
        }
        if ((ways & 2) != 0) {
            cuts.add(wires.cut(rest, side, holding));
        }
        return () -> cuts.forEach(Wires.Cut::repair);
    }

    private Runnable delude(Host host) {
        List<Port> nodes = cluster.hosts().stream().map(Host::port).toList();
        Wires.Cut in = wires.cut(nodes, List.of(host.port()), dice.nextBoolean());
        Wires.Cut out = wires.cut(List.of(host.port()), nodes, dice.nextBoolean());
        host.clock().setRate(0);
        return () -> {
            in.repair();
            out.repair();
            host.clock().setRate(100);
        };
    }

    private Runnable cutOffAWorker() {
        List<Wires.Cut> cuts = new ArrayList<>();
        Wires.Tap tap = (from, to, frame) -> {
            if (from.endpoint() instanceof Client && cuts.size() < 2 && Step.PREWRITE.isIn(frame) && dice.chance(0.3)) {
                cuts.add(wires.cut(List.of(from), wires.ports(), true));
            }
            return frame;
        };
        wires.tap(tap);
        return () -> {
            wires.untap(tap);
            cuts.forEach(Wires.Cut::repair);
        };
    }

    private Runnable echo(Host host) {
        long delay = dice.scaled(100 * MILLI, 8 * SECOND);
        Wires.Tap tap = (from, to, frame) -> {
            if (to.equals(host.port())) {
                world.after(delay, () -> wires.inject(from, to, frame));
            }
            return frame;
        };
        wires.tap(tap);
        return () -> wires.untap(tap);
    }

    private Runnable fill(List<Host> hosts) {
        List<MemoryLog> logs = hosts.stream().map(host -> host.disk().log()).toList();
        List<MemoryRows> rows = hosts.stream().map(host -> host.disk().rows()).toList();
        logs.forEach(log -> log.setFull(true));
        rows.forEach(each -> each.setCheckpointRoom(FULL_CHECKPOINT_BYTES));
        return () -> {
            logs.forEach(log -> log.setFull(false));
            rows.forEach(each -> each.setCheckpointRoom(Long.MAX_VALUE));
        };
    }

    private Runnable upset(Clock clock) {
        long shift = dice.scaled(10, 5 * HOUR_MILLIS) * dice.oneOf(-1, 1);
        switch (dice.between(0, 2)) {
            case 0 -> clock.shiftWall(shift);
            case 1 -> clock.skip(dice.scaled(10, 60_000));
            default -> clock.setRate(dice.oneOf(0, 20, 80, 130, 500));
        }
        return () -> {
            clock.setRate(100);
            clock.correctWall();
        };
    }
}
