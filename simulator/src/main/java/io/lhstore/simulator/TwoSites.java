package io.lhstore.simulator;

import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Fault;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.load.Observing;
import io.lhstore.simulator.load.Tabling;
import io.lhstore.simulator.load.Workload;
import io.lhstore.simulator.standby.Sites;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Wires.Weather;
import io.lhstore.simulator.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One seed's run with a standby: both clusters have faults and change their shape, and then the source is lost. The standby may be recovered before. */
public final class TwoSites {
    /** The seeds from here on are such runs. */
    public static final long FIRST_SEED = 1_000_000_000_000L;

    /** From here on, the source creates, uses and drops tables. */
    static final long FIRST_TABLED_SEED = 1_500_000_000_000L;

    /** From here on those are ordered. */
    static final long FIRST_ORDERED_SEED = 1_750_000_000_000L;

    private static final Weather CALM = new Weather(0, 0, Latency.steady(300));

    private record Site(Cluster cluster, Workload workload, Nemesis nemesis, Operator operator) {
        void heal() {
            nemesis.heal();
            cluster.world.after(8 * World.SECOND, operator::keepRemovingTheDead);
        }
    }

    private final World world;
    private final Dice dice;
    private boolean healed;

    TwoSites(World world) {
        this.world = world;
        dice = world.newDice();
    }

    void play(boolean tabled, boolean ordered) {
        Scenario load = Scenario.draw(dice);
        Site source = found(load, load, EnumSet.of(Fault.EMPTY_DISKS));
        Site standby = found(
                Scenario.draw(dice),
                load,
                EnumSet.of(Fault.EMPTY_DISKS, Fault.WORKER_DEATH, Fault.WORKER_PAUSE, Fault.WORKER_CUT_OFF));
        Sites sites = new Sites(source.cluster, standby.cluster, dice.scaled(100, 50 * World.MILLI));
        source.workload.start();
        Optional<Tabling> tabling = tabled
                ? Optional.of(new Tabling(source.cluster, scenario(load, load, EnumSet.of(Fault.EMPTY_DISKS)), ordered))
                : Optional.empty();
        tabling.ifPresent(Tabling::start);
        if (load.observed()) {
            new Observing(
                            source.cluster,
                            scenario(load, load, EnumSet.of(Fault.EMPTY_DISKS)),
                            source.workload.restorer())
                    .start();
        }
        world.run(dice.nextLong(load.duration() / 2));
        sites.start();
        sites.keepReading();
        for (Site site : List.of(source, standby)) {
            site.nemesis.start();
            site.operator.start();
        }
        keepCutting(sites);
        world.run(dice.nextLong(load.duration(), 2 * load.duration()));
        boolean recovers = dice.chance(0.25);
        if (recovers) {
            world.after(dice.nextLong(load.duration()), standby.nemesis::heal);
            new Disaster(standby.cluster).play();
        }
        standby.heal();
        if (recovers || dice.chance(0.3) || StandbyPlans.whole(sites.job()) == 0) {
            healed = true;
            source.heal();
            sites.awaitCaughtUp();
        }
        healed = true;
        source.workload.stop();
        tabling.ifPresent(Tabling::calmDown);
        source.nemesis.heal();
        sites.cut = _ -> true;
        Nemesis last = new Nemesis(
                standby.cluster,
                scenario(
                        load,
                        load,
                        EnumSet.complementOf(EnumSet.of(Fault.CRASH, Fault.PAUSE, Fault.PARTITION, Fault.POWER_LOSS))),
                standby.workload,
                CALM);
        last.start();
        world.after(2 * World.SECOND, last::heal);
        sites.promote();
        world.await(5 * Cluster.PATIENCE, () -> new Health(standby.cluster).unrest());
        world.count("buckets at the end", standby.cluster.layout.buckets());
    }

    private void keepCutting(Sites sites) {
        world.after(dice.scaled(100 * World.MILLI, 10 * World.SECOND), () -> {
            if (!healed) {
                double share = dice.oneOf(0, 0, 0, 20, 100) / 100.0;
                sites.cut = _ -> !healed && dice.chance(share);
                keepCutting(sites);
            }
        });
    }

    private Site found(Scenario shape, Scenario load, Set<Fault> spared) {
        Scenario scenario = scenario(shape, load, spared);
        Cluster cluster = new Cluster(world, scenario.settings(), () -> Hardware.draw(dice, 30 * World.MILLI), 1, 1);
        cluster.wires.setWeather(CALM);
        cluster.loops = scenario.nodes().size() <= 4 ? dice.between(1, 2) : 1;
        scenario.nodes().forEach(cluster::add);
        cluster.init(scenario.parameters());
        world.await(Cluster.PATIENCE, () -> new Health(cluster).groups());
        Workload workload = new Workload(cluster, scenario);
        return new Site(
                cluster, workload, new Nemesis(cluster, scenario, workload, CALM), new Operator(cluster, scenario));
    }

    /** The load lasts until the source is lost. */
    private static Scenario scenario(Scenario shape, Scenario load, Set<Fault> spared) {
        Set<Fault> faults = EnumSet.of(Fault.CRASH);
        shape.faults().stream().filter(fault -> !spared.contains(fault)).forEach(faults::add);
        return new Scenario(
                shape.nodes(),
                shape.replicas(),
                shape.initialBuckets(),
                2 * load.bucketBytes(),
                shape.retentionMillis(),
                shape.settings(),
                load.rows(),
                load.workers(),
                5 * load.duration() / 2,
                2 * load.transactions(),
                faults,
                2 * shape.faultGap(),
                shape.briefShare(),
                shape.operationGap(),
                load.observed(),
                false);
    }
}
