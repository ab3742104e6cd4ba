package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.simulator.aimed.AimedRuns;
import io.lhstore.simulator.cluster.Agents;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Fault;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.cluster.Slowness;
import io.lhstore.simulator.load.LossCheck;
import io.lhstore.simulator.load.Mirror;
import io.lhstore.simulator.load.Observing;
import io.lhstore.simulator.load.Restorer;
import io.lhstore.simulator.load.Sweeping;
import io.lhstore.simulator.load.Tabling;
import io.lhstore.simulator.load.TimeCheck;
import io.lhstore.simulator.load.Workload;
import io.lhstore.simulator.world.Accusations;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires.Weather;
import io.lhstore.simulator.world.World;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One seed's run: load and faults, then healing, and then every check. */
public final class Simulation {
    /** From here on, nodes have unequal numbers of loops, certificates are limited, and times are checked. */
    static final long FIRST_MIXED_SEED = 2_000_000_000_000L;

    /** From here on they also have tables, in place of restores and sweeps. */
    static final long FIRST_TABLED_SEED = 2_500_000_000_000L;

    /** From here on those are ordered. */
    static final long FIRST_ORDERED_SEED = 2_750_000_000_000L;

    /** In a larger file, a drain may have to move every bucket, and a node sends only one or two at a time. */
    private static final int SMALL_FILE = 100;

    private static final long PATIENCE_PER_BUCKET = SECOND;

    private static final int MOST_WITH_LOOPS = 6;
    private static final int LINKED_EVERY = 4;
    private static final int RESIZED_EVERY = 5;
    private static final double LOOPS_SHARE = 0.2;
    private static final double RESTORE_SHARE = 0.25;
    private static final double MIRROR_SHARE = 0.5;
    private static final double SWEEP_SHARE = 0.3;
    private static final double REFILL_SHARE = 0.6;
    private static final double SLOW_SHARE = 0.06;

    /** Two runs of a seed have the same digest. */
    public record Result(long seed, @Nullable Throwable failure, long digest, Map<String, Long> counts) {}

    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Map<Integer, Long> firstLedIn = new HashMap<>();
    private long copiedAt;

    private Simulation(World world, Function<Dice, Scenario> scenarios) {
        this.world = world;
        this.dice = world.newDice();
        this.scenario = scenarios.apply(dice);
        // Without faults, no disk is slow enough to cause an election.
        long slowest = scenario.faults().isEmpty() ? 30 * MILLI : dice.scaled(30 * MILLI, 300 * MILLI);
        this.cluster = new Cluster(
                world,
                scenario.settings(),
                () -> Hardware.draw(dice, slowest),
                dice.oneOf(1, 1, 1, 2),
                dice.oneOf(1, 1, 2, 3));
    }

    public static Result run(long seed, @Nullable Consumer<String> trace) {
        return run(seed, Scenario::draw, trace);
    }

    static Result run(long seed, Function<Dice, Scenario> scenarios, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Throwable failure = null;
        try {
            if (seed >= AimedRuns.FIRST_SEED) {
                AimedRuns.play(world, seed);
            } else if (seed >= TwoSites.FIRST_SEED && seed < FIRST_MIXED_SEED) {
                new TwoSites(world).play(seed >= TwoSites.FIRST_TABLED_SEED, seed >= TwoSites.FIRST_ORDERED_SEED);
            } else {
                new Simulation(world, scenarios)
                        .play(
                                seed % LINKED_EVERY == 0,
                                seed % RESIZED_EVERY == 3,
                                seed >= FIRST_MIXED_SEED,
                                seed >= FIRST_TABLED_SEED,
                                seed >= FIRST_ORDERED_SEED);
            }
            Accusations.check(world);
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            world.trace("run", () -> "** failed: " + e);
            failure = e;
        }
        world.count("simulated seconds", world.now() / SECOND);
        return new Result(seed, failure, world.digest(), world.counts());
    }

    private void play(boolean linked, boolean resized, boolean mixed, boolean tabled, boolean ordered) {
        world.trace("run", () -> "** " + scenario);
        Weather usual =
                new Weather(0, 0, new Latency(dice.scaled(50, 5 * MILLI), dice.oneOf(0, 2) / 100.0, 30 * MILLI));
        cluster.wires.setWeather(usual);
        // A large cluster has nodes enough.
        if (scenario.nodes().size() <= MOST_WITH_LOOPS && dice.chance(LOOPS_SHARE)) {
            world.note("run", "runs with several loops in a process");
            cluster.loops = dice.between(2, 3);
        }
        if (mixed && scenario.nodes().size() <= MOST_WITH_LOOPS) {
            world.note("run", "runs with unequal numbers of loops");
            cluster.drawLoopsUpTo(3);
        }
        scenario.nodes().forEach(cluster::add);
        if (dice.chance(0.2)) {
            world.note("run", "runs on unequal processors");
            cluster.hosts()
                    .forEach(host ->
                            host.runOn(new Processor(world.newDice(), dice.scaled(20, 100) / 100.0, 20 * MILLI)));
        }
        cluster.init(scenario.parameters());
        if (dice.chance(0.9)) {
            world.await(Cluster.PATIENCE, () -> new Health(cluster).groups());
        }

        if (linked) {
            Agents.serve(cluster, scenario);
        }
        Workload workload = new Workload(cluster, scenario);
        if (mixed) {
            workload.limitRights();
        }
        Nemesis nemesis = new Nemesis(cluster, scenario, workload, usual);
        if (scenario.faults().isEmpty()) {
            cluster.wires.tap((from, to, frame) -> forbidTimeouts(frame));
        }
        cluster.wires.tap((from, to, frame) -> watchCopies(watchImpairments(frame)));
        if (scenario.disastrous()) {
            playDisaster(workload, nemesis);
            return;
        }
        Optional<LossCheck> losses =
                scenario.faults().contains(Fault.EMPTY_DISKS) ? Optional.of(new LossCheck(cluster)) : Optional.empty();
        workload.start();
        Restorer restorer = workload.restorer();
        Optional<Observing> observing = observe(restorer);
        // Only a disaster has an operator who recovers while a restore waits.
        boolean restores = !tabled && !scenario.faults().contains(Fault.EMPTY_DISKS) && dice.chance(RESTORE_SHARE);
        if (restores) {
            workload.restore();
        }
        Optional<Sweeping> sweeping = !tabled && !restores && dice.chance(SWEEP_SHARE)
                ? Optional.of(new Sweeping(cluster, scenario))
                : Optional.empty();
        sweeping.ifPresent(Sweeping::start);
        Optional<Tabling> tabling =
                tabled && losses.isEmpty() ? Optional.of(new Tabling(cluster, scenario, ordered)) : Optional.empty();
        tabling.ifPresent(Tabling::start);
        if (dice.chance(MIRROR_SHARE)) {
            workload.mirror(restores ? Mirror.Upheaval.RESTORE : Mirror.Upheaval.NONE);
        }
        Optional<Runnable> speedUp = slowDown();
        if (mixed && Collections.disjoint(scenario.faults(), List.of(Fault.CLOCK, Fault.DELUSION))) {
            new TimeCheck(cluster).start(scenario.duration());
        }
        nemesis.start();
        Operator operator = new Operator(cluster, scenario);
        operator.start();
        if (resized) {
            new Resizer(cluster, scenario).start();
        }
        world.run(scenario.duration());
        nemesis.heal();
        if (speedUp.isPresent()) {
            if (!nemesis.mayHaveCostAMajority()) {
                awaitSlowProgress();
            }
            speedUp.get().run();
        }
        if (nemesis.mayHaveCostAMajority()) {
            // The load goes on, for a group that came back without its history would only show it to a client.
            world.run(10 * SECOND);
            nemesis.giveUpOldCopy();
        }
        workload.stop();
        sweeping.ifPresent(Sweeping::calmDown);
        tabling.ifPresent(Tabling::calmDown);
        world.after(8 * SECOND, operator::keepRemovingTheDead);

        world.await(Cluster.PATIENCE, restorer::unfinished);
        world.await(Cluster.PATIENCE, workload::unfinished);
        workload.check();
        if (nemesis.mayHaveCostAMajority() && waitsForALostMajority()) {
            world.count("runs that lost a majority", 1);
            recover(restorer, losses.orElseThrow());
            sweeping.ifPresent(Sweeping::awaitEnd);
            auditLosses(workload, observing);
            losses.orElseThrow()
                    .check(
                            restorer,
                            key -> sweeping.isPresent()
                                    && (Sweeping.owns(key) || KeyKind.of(key).isInternal()));
            cluster.hosts().forEach(Host::retire);
            return;
        }
        tabling.ifPresent(Tabling::check);
        sweeping.ifPresent(Sweeping::awaitEnd);
        observing.ifPresent(Observing::awaitIdle);
        // Before the audit, which would resolve the locks that it met.
        awaitRest();
        workload.audit();
        world.await(Cluster.PATIENCE, workload::unfinished);
        observing.ifPresent(Observing::awaitIdle);
        awaitRest();
        workload.check();

        observing.ifPresent(Observing::check);
        sweeping.ifPresent(Sweeping::check);
        world.count("reads checked", workload.readsChecked());
        world.count("buckets at the end", cluster.layout.buckets());
        cluster.hosts().forEach(Host::retire);
        if (scenario.faults().isEmpty()) {
            world.count("runs without faults", 1);
            Violation.unless(
                    world.counts().getOrDefault("node forwards_refused_third", 0L) == 0,
                    () -> "P4: a third forward was refused in a run without faults");
        }
    }

    /** Returns what ends it. The faults begin once the nodes have had the time to get used to it, or at once. */
    private Optional<Runnable> slowDown() {
        // With tiny batches, catching up takes hundreds of syncs in a row.
        boolean tiny = scenario.settings().get(Setting.BATCH_BYTES) < Settings.DEFAULTS.get(Setting.BATCH_BYTES);
        if (tiny || scenario.faults().isEmpty() || !dice.chance(SLOW_SHARE)) {
            return Optional.empty();
        }
        Slowness slowness = Slowness.draw(dice, scenario.nodes().size());
        world.trace("run", () -> "** " + slowness);
        world.count("runs on slow disks or links", 1);
        Runnable speedUp = slowness.afflict(cluster);
        world.run(dice.oneOf(0, 30) * SECOND);
        return Optional.of(speedUp);
    }

    /** A leader serves only once it has committed, so this takes an election and a commit of every group. */
    private void awaitSlowProgress() {
        Set<Integer> waiting = new TreeSet<>(new Health(cluster).leaderless());
        world.await(5 * Cluster.PATIENCE, () -> {
            waiting.retainAll(new Health(cluster).leaderless());
            return waiting.isEmpty() ? null : "groups " + waiting + " have had no leader";
        });
    }

    private void playDisaster(Workload workload, Nemesis nemesis) {
        LossCheck losses = new LossCheck(cluster);
        workload.expectLosses();
        if (dice.chance(MIRROR_SHARE)) {
            workload.mirror(Mirror.Upheaval.RECOVERY);
        }
        workload.start();
        Restorer restorer = workload.restorer();
        if (dice.chance(RESTORE_SHARE)) {
            workload.restore();
        }
        if (dice.chance(REFILL_SHARE)) {
            restorer.keepRefilling(scenario.rows(), scenario.observed());
        }
        Optional<Observing> observing = observe(restorer);
        nemesis.start();
        Operator operator = new Operator(cluster, scenario);
        operator.start();
        world.after(scenario.duration(), nemesis::heal);
        world.after(scenario.duration() + 5 * SECOND, workload::stop);
        world.run(dice.nextLong(scenario.duration() / 2));
        new Disaster(cluster).play();
        world.run(scenario.duration());
        workload.stop();
        operator.keepRemovingTheDead();
        restorer.rejoin();
        world.await(Cluster.PATIENCE, restorer::unfinished);
        world.await(Cluster.PATIENCE, workload::unfinished);
        serveAgain(new Rescuer(cluster), restorer, losses);
        auditLosses(workload, observing);
        if (losses.check(restorer, _ -> false)) {
            observing.ifPresent(observers -> observers.checkAfter(losses));
        }
        cluster.hosts().forEach(Host::retire);
    }

    /** Leaves the cluster at rest for {@link LossCheck}, which also judges what the audit reads. */
    private void auditLosses(Workload workload, Optional<Observing> observing) {
        observing.ifPresent(Observing::hire);
        observing.ifPresent(Observing::awaitIdle);
        world.run(SECOND);
        // Before the audit, which would resolve the locks that it met.
        awaitRest();
        workload.expectLosses();
        workload.audit();
        world.await(Cluster.PATIENCE, workload::unfinished);
        observing.ifPresent(Observing::awaitIdle);
        // The commits of its secondaries linger, and reach the rows only after their locks are gone.
        awaitRest();
        world.run(SECOND);
        awaitRest();
    }

    private Optional<Observing> observe(Restorer restorer) {
        Optional<Observing> observing =
                scenario.observed() ? Optional.of(new Observing(cluster, scenario, restorer)) : Optional.empty();
        observing.ifPresent(Observing::start);
        return observing;
    }

    /** An election by timeout is a stall that no split, move or hand-over may cause. */
    private Frame forbidTimeouts(Frame frame) {
        for (RaftMessage message : frame.getRaftList()) {
            if (message.getKind() == RaftMessage.Kind.APPEND) {
                firstLedIn.putIfAbsent(message.getGroup(), message.getTerm());
            }
            // The first election may be a tie.
            boolean afterInit = message.getTerm() <= firstLedIn.getOrDefault(message.getGroup(), Long.MAX_VALUE)
                    && message.getGroup() < scenario.initialBuckets();
            Violation.unless(
                    message.getKind() != RaftMessage.Kind.PRE_VOTED || afterInit,
                    () -> "a group lost its leader in a run without faults: " + FrameText.of(message));
        }
        return frame;
    }

    private void recover(Restorer restorer, LossCheck losses) {
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover();
        serveAgain(rescuer, restorer, losses);
    }

    private void serveAgain(Rescuer rescuer, Restorer restorer, LossCheck losses) {
        awaitRest();
        restorer.openEmpty();
        rescuer.showDoubts((snapshot, keys) -> losses.noteDoubts(snapshot, keys, rescuer.stale));
        rescuer.keepAll();
        rescuer.writeEverywhere();
        awaitRest();
    }

    private boolean waitsForALostMajority() {
        for (long end = world.now() + Cluster.PATIENCE / 3; world.now() < end; world.run(SECOND)) {
            if (!new Health(cluster).hasLostMajority()) {
                return false;
            }
        }
        return true;
    }

    private Frame watchCopies(Frame frame) {
        if (frame.getPeerCount() > 0 && frame.getPeerList().stream().anyMatch(PeerMessage::hasSnapshotPart)) {
            copiedAt = world.now();
        }
        return frame;
    }

    private Frame watchImpairments(Frame frame) {
        for (PeerMessage message : frame.getPeerList()) {
            for (Member member : message.getDirective().getTable().getMembersList()) {
                if (member.getImpairment() != Impairment.UNIMPAIRED) {
                    world.count("told of " + member.getImpairment().name().toLowerCase(Locale.ROOT), 1);
                    Violation.unless(
                            !scenario.faults().isEmpty(),
                            () -> "a node was set aside in a run without faults: " + FrameText.of(member));
                }
            }
        }
        return frame;
    }

    private void awaitRest() {
        // A long run leaves more history, and gets more time while that is being copied. The file may still be growing.
        long began = world.now();
        long most = Math.max(Cluster.PATIENCE, 2 * scenario.duration());
        world.await(
                () -> Math.clamp(copiedAt + 10 * SECOND - began, Cluster.PATIENCE, most)
                        + Math.max(0, cluster.layout.buckets() - SMALL_FILE) * PATIENCE_PER_BUCKET,
                () -> new Health(cluster).unrest());
    }
}
