package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.client.StoreException;
import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Costs a group its majority, and recovers the cluster, while the load and all other faults go on. The nodes are
 * destroyed, emptied, or only cut off and later back. The command is killed at any point, and run again.
 */
final class Disaster {
    private static final long PATIENCE = 4 * Cluster.PATIENCE;

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Rescuer rescuer;
    private final List<Host> victims = new ArrayList<>();
    private final List<Host> cutOff = new ArrayList<>();
    private final List<Wires.Cut> cuts = new ArrayList<>();

    Disaster(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        dice = world.newDice();
        rescuer = new Rescuer(cluster);
    }

    /** Runs the world until the cluster has recovered. */
    void play() {
        cluster.expectLoneReplicas();
        keepTrusting();
        strike();
        boolean strikesAgain = dice.chance(0.25);
        String trouble = "";
        for (long end = world.now() + PATIENCE; ; ) {
            String last = trouble;
            Violation.unless(
                    world.now() < end,
                    () -> "the recovery does not end: " + last + "\n" + victims + " were struck, and "
                            + new Health(cluster).groups());
            rescuer.killAt(
                    dice.chance(0.4) ? world.now() + 3 * SECOND + dice.scaled(MILLI, 3 * SECOND) : Long.MAX_VALUE);
            try {
                Optional<Recovery.Plan> plan = rescuer.recovery.plan(lost());
                if (plan.filter(planned -> !planned.isDone()).isEmpty()) {
                    break;
                }
                rescuer.begin(plan.get());
                world.note("operator", plan.get().hasBegun() ? "recoveries joined" : "recoveries under load");
                if (strikesAgain) {
                    strikesAgain = false;
                    world.run(dice.scaled(MILLI, 2 * SECOND));
                    strike();
                } else {
                    world.after(dice.scaled(MILLI, 10 * SECOND), reconnection());
                    rescuer.await(plan.get());
                }
            } catch (StoreException e) {
                trouble = e.toString();
                world.run(200 * MILLI);
                if (world.now() > end - PATIENCE * 7 / 8) {
                    // A node that reaches both sides can keep a group that is cut off alive.
                    cutOff.forEach(Host::destroy);
                }
                world.trace("operator", () -> "** " + e);
            }
        }
        rescuer.killAt(Long.MAX_VALUE);
        reconnection().run();
        world.run(5 * SECOND);
        // A node's addresses to join are those of its start, and may all have been given up since.
        for (Host host : cluster.running()) {
            if (host.isFirstLoop() && host.inspect().getTableVersion() == 0) {
                host.crash();
                host.start();
            }
        }
        // Some of the new nodes may have joined the side that was given up.
        while (cluster.processes().stream().filter(this::holdsBuckets).count()
                < Math.max(3, cluster.layout.replicaCount())) {
            cluster.add(Member.Role.ANY);
        }
    }

    private void strike() {
        int group = dice.between(Groups.ORACLE, cluster.layout.buckets() - 1);
        List<Host> holders = new ArrayList<>(
                cluster.layout.replicas(group).stream().map(cluster::host).toList());
        int count = dice.chance(0.3) ? holders.size() : holders.size() / 2 + 1;
        List<Host> struck = Stream.generate(() -> holders.remove(dice.nextInt(holders.size())))
                .limit(count)
                .flatMap(holder -> holder.loops().stream())
                .distinct()
                .filter(host -> !victims.contains(host))
                .toList();
        // Some node must be left to know of the cluster, and to hold its buckets.
        if (cluster.running().stream()
                .noneMatch(host -> !struck.contains(host)
                        && !victims.contains(host)
                        && holdsBuckets(host)
                        && host.loops().stream().noneMatch(Host::isDamaged)
                        && host.inspect().getTableVersion() > 0)) {
            return;
        }
        victims.addAll(struck);
        struck.stream().filter(Host::isFirstLoop).forEach(_ -> cluster.add(Member.Role.ANY));
        List<Wires.Port> others = new ArrayList<>(cluster.wires.ports());
        others.removeIf(port -> port.endpoint() instanceof Host host
                ? struck.contains(host)
                : port.endpoint() instanceof Client && !rescuer.isAt(port));
        List<Wires.Port> ports = struck.stream().map(Host::port).toList();
        List<Wires.Cut> apart =
                List.of(cluster.wires.cut(ports, others, false), cluster.wires.cut(others, ports, false));
        if (dice.chance(0.35)) {
            world.note("nemesis", "majorities cut off and given up");
            cutOff.addAll(struck);
            cuts.addAll(apart);
            return;
        }
        // The survivors fall behind meanwhile.
        world.run(dice.nextBoolean() ? 0 : dice.scaled(MILLI, 3 * SECOND));
        apart.forEach(Wires.Cut::repair);
        for (Host host : struck.stream().filter(Host::isFirstLoop).toList()) {
            if (dice.nextBoolean()) {
                host.destroy();
            } else {
                host.crash();
                host.loops().forEach(loop -> loop.replaceDisk(Disk.empty()));
                host.start();
            }
        }
    }

    private boolean holdsBuckets(Host host) {
        return !host.isDestroyed() && !cluster.isSpared(host) && host.self().getRole() == Member.Role.ANY;
    }

    private Runnable reconnection() {
        List<Wires.Cut> repaired = List.copyOf(cuts);
        return () -> repaired.forEach(Wires.Cut::repair);
    }

    /** An operator knows which machines are gone, and does not go by who is silent. */
    private List<Integer> lost() {
        return rescuer.recovery.suspects().stream()
                .filter(id -> cluster.layout.member(id) != null)
                .filter(id -> victims.contains(cluster.host(id))
                        || cluster.host(id).loops().stream().anyMatch(Disaster::hasNoData))
                .toList();
    }

    private static boolean hasNoData(Host host) {
        return host.isDestroyed()
                || (host.isUp()
                        && (host.inspect().getRefilling() || host.inspect().getTableVersion() == 0));
    }

    /** No disk is an old copy, and a group that has lost a node waits for that word after a restart of another. */
    private void keepTrusting() {
        Advice.trust(
                cluster,
                cluster.running().stream()
                        .filter(host -> !cutOff.contains(host))
                        .toList());
        world.after(2 * SECOND, this::keepTrusting);
    }
}
