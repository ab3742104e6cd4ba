package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Fault;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.load.Workload;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.simulator.world.Wires.Weather;
import io.lhstore.simulator.world.World;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster with three replicas and default timing, under the usual load and checks. */
final class Stage {
    static final long LOAD_TIME = 20 * SECOND;

    final World world;
    final Dice dice;

    Settings settings = Settings.DEFAULTS.with(Setting.RECENT_WRITE_SLOTS, 256);
    long bucketBytes;

    /** Nodes of their own for the control group and the oracle, which come first. */
    int controlNodes;

    @SuppressWarnings("NullAway.Init") // Set by open, as is the workload.
    Cluster cluster;

    @SuppressWarnings("NullAway.Init")
    Workload workload;

    Stage(World world) {
        this.world = world;
        dice = world.newDice();
        bucketBytes = dice.scaled(1000, 10_000);
    }

    Cluster open(int nodes, int zones, int mostLoops) {
        Scenario scenario = new Scenario(
                IntStream.range(0, controlNodes + nodes)
                        .mapToObj(i -> i < controlNodes ? Member.Role.CONTROL : Member.Role.ANY)
                        .toList(),
                3,
                dice.between(1, 8),
                bucketBytes,
                600_000,
                settings,
                (int) dice.scaled(4, 60),
                dice.between(2, 4),
                LOAD_TIME,
                dice.between(100, 300),
                EnumSet.of(Fault.CRASH),
                0,
                0,
                0,
                false,
                false);
        cluster = new Cluster(world, settings, () -> Hardware.draw(dice, 30 * MILLI), 1, zones);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(dice.scaled(50, 5 * MILLI))));
        cluster.wires.keepOrder();
        cluster.drawLoopsUpTo(mostLoops);
        scenario.nodes().forEach(cluster::add);
        cluster.init(scenario.parameters());
        awaitRest();
        workload = new Workload(cluster, scenario);
        workload.start();
        return cluster;
    }

    /** Either its power goes, or only its process ends. */
    void stop(Host host) {
        if (dice.nextBoolean()) {
            host.crash();
        } else {
            host.kill();
        }
    }

    /** Returns what brings it back. */
    Runnable fail(Host host, boolean silently) {
        world.trace("run", () -> "** " + host + " fails");
        if (!silently) {
            host.kill();
        } else if (dice.nextBoolean()) {
            host.crash();
        } else {
            return isolate(host);
        }
        return host::start;
    }

    Runnable isolate(Host host) {
        List<Port> all = List.copyOf(cluster.wires.ports());
        List<Wires.Cut> cuts = List.of(
                cluster.wires.cut(List.of(host.port()), all, false),
                cluster.wires.cut(all, List.of(host.port()), false));
        return () -> cuts.forEach(Wires.Cut::repair);
    }

    /** Leaves them stopped. */
    static void replaceDisks(List<Host> hosts, List<Disk> disks) {
        hosts.forEach(Host::crash);
        Iterator<Disk> each = disks.iterator();
        hosts.forEach(host -> host.replaceDisk(each.next()));
    }

    /** Ends the load, and demands that every bucket serves. */
    void audit() {
        workload.stop();
        workload.audit();
        world.await(Cluster.PATIENCE, workload::unfinished);
        workload.check();
    }

    void close() {
        cluster.hosts().forEach(Host::start);
        audit();
        awaitRest();
        cluster.hosts().forEach(Host::retire);
    }

    private void awaitRest() {
        world.await(Cluster.PATIENCE, () -> new Health(cluster).unrest());
    }
}
