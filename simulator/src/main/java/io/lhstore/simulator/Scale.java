package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.checker.History;
import io.lhstore.client.Statistics;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.client.engine.Options;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.simulator.Programs.Program;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * A crawl in the proportions of 600 nodes, 2,000 workers and 150,000 transactions a second, on any number of nodes.
 * Processors take no time here, so it shows how messages grow with the cluster, and not what they cost.
 */
final class Scale {
    private static final int NODES_PER_MACHINE = 4;
    private static final int NODES_PER_RELAY = 75;
    private static final int PEAK_PER_NODE = 250;
    private static final int PAGES_PER_NODE = 2000;
    private static final int SPLITS_SLEPT_THROUGH = 300;
    private static final int BUCKET_BYTES = 32 << 10;
    private static final String BALLAST = "b".repeat(2000);
    private static final long PATIENCE = 300 * SECOND;

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final Consumer<String> out;
    private final int nodes;
    private final int nodesPerMachine;
    private final History history = new History();
    private final List<Worker> workers = new ArrayList<>();
    private final List<Worker> helpers = new ArrayList<>();
    private final Histogram latencies = new Histogram(2);
    private final Set<String> atRisk = new TreeSet<>();
    private final Map<Port, Long> framesByNode = new LinkedHashMap<>();
    private double popularShare;
    private long clientFrames;
    private long nodeFrames;
    private long failures;
    private long values;

    Scale(int nodes, long seed, Consumer<String> out) {
        this.nodes = nodes;
        this.out = out;
        world = new World(seed, null);
        dice = world.newDice();
        Settings settings =
                Settings.DEFAULTS.with(Setting.RECENT_WRITE_SLOTS, 4096).with(Setting.REPAIR_MILLIS, 3000);
        // With fewer machines, one would hold two replicas of some buckets, and could not be lost.
        nodesPerMachine = nodes < 5 * NODES_PER_MACHINE ? 1 : NODES_PER_MACHINE;
        cluster = new Cluster(world, settings, () -> Hardware.STEADY, nodesPerMachine, 1);
        cluster.wires.tap(this::count);
    }

    private Frame count(Port from, Port to, Frame frame) {
        if (from.endpoint() instanceof Client || to.endpoint() instanceof Client) {
            clientFrames++;
        } else if (from.endpoint() instanceof Host && to.endpoint() instanceof Host) {
            nodeFrames++;
        }
        for (Port port : List.of(from, to)) {
            if (port.endpoint() instanceof Host host && host.self().getRole() == Role.ANY) {
                framesByNode.merge(port, 1L, Long::sum);
            }
        }
        return frame;
    }

    void run() {
        start();
        int asleepAt = cluster.layout.buckets();
        growTo(asleepAt + SPLITS_SLEPT_THROUGH);
        out.accept("%d nodes, %d clients, asleep while %d buckets became %d"
                .formatted(nodes, workers.size(), asleepAt, cluster.layout.buckets()));

        nodeFrames = 0;
        world.run(SECOND);
        out.accept("idle: %d frames a second from each node"
                .formatted(nodeFrames / cluster.hosts().size()));
        crawl("all wake at peak", PEAK_PER_NODE, SECOND);
        // Secondary commits linger for up to a second, so only now do as many go out as are left for later, or more.
        crawl("peak", PEAK_PER_NODE, SECOND / 2);
        popularShare = 0.03;
        crawl("peak, with a row that 3% read", PEAK_PER_NODE, SECOND / 4);
        popularShare = 0;
        Violation.unless(sum(Statistics::refusedThird) == 0, () -> "P4: a third forward was refused without faults");

        world.after(100 * MILLI, this::breakThings);
        crawl("faults, at a tenth", PEAK_PER_NODE / 10, 5 * SECOND);
        world.await(PATIENCE, () -> new Health(cluster).unrest());
        List<String> keys = List.copyOf(atRisk);
        finish(helper(), (client, txn) -> txn.get(keys));
        var violations = history.finish();
        Violation.unless(violations.isEmpty(), violations::toString);
        out.accept("whole again with %d buckets; %d reads checked, none wrong"
                .formatted(cluster.layout.buckets(), history.readsChecked()));
    }

    private void start() {
        IntStream.range(0, 5).forEach(i -> cluster.add(Role.CONTROL));
        IntStream.range(0, nodes / NODES_PER_RELAY).forEach(i -> cluster.add(Role.RELAY));
        IntStream.range(0, nodes).forEach(i -> cluster.add(Role.ANY));
        cluster.init(Parameters.newBuilder()
                .setReplicas(3)
                .setBucketBytes(BUCKET_BYTES)
                .setRetentionMillis(60_000));
        world.await(PATIENCE, () -> new Health(cluster).groups());
        while (workers.size() < nodes * 10 / 3) {
            Worker worker = new Worker(new Client(cluster, history, "client" + workers.size(), Options.DEFAULT), true);
            workers.add(worker);
            worker.launch(() -> worker.transact(this::visit, true), done -> {});
        }
        awaitWorkers();
    }

    private Worker helper() {
        helpers.add(new Worker(new Client(cluster, history, "helper" + helpers.size(), Options.DEFAULT), true));
        return helpers.getLast();
    }

    private void growTo(int buckets) {
        Worker loader = helper();
        while (cluster.layout.buckets() < buckets) {
            int rows = cluster.layout.buckets() / 2;
            finish(loader, (client, txn) -> {
                IntStream.range(0, rows).forEach(i -> txn.write("ballast" + ++values + "/", BALLAST));
                return txn.start();
            });
            world.run(SECOND);
        }
        world.await(PATIENCE, () -> new Health(cluster).groups());
    }

    private void finish(Worker worker, Program program) {
        worker.launch(
                () -> worker.transact(program, true),
                succeeded -> Violation.unless(succeeded, () -> worker.client.name() + " failed"));
        awaitWorkers();
    }

    /** Reads a page, a policy and a score, and writes the page, three links and the score. */
    private CompletableFuture<?> visit(Client client, Recorded txn) {
        String page = row("page") + "/";
        String score = row("score") + "/";
        String policy = dice.chance(popularShare) ? "popular/" : row("host") + "/";
        return txn.get(List.of(page, policy, score)).thenRun(() -> {
            for (String key : List.of(page, score, link(), link(), link())) {
                txn.write(key, "v" + ++values);
                if (dice.chance(0.02)) {
                    atRisk.add(key);
                }
            }
        });
    }

    private String link() {
        return row("page") + "/from" + values;
    }

    private String row(String kind) {
        return kind + dice.nextInt(PAGES_PER_NODE * nodes);
    }

    private void crawl(String phase, int ratePerNode, long duration) {
        List<Long> before = forwards();
        latencies.reset();
        framesByNode.clear();
        clientFrames = 0;
        nodeFrames = 0;
        failures = 0;
        long arrivals = (long) ratePerNode * nodes * duration / SECOND;
        for (long i = 0; i < arrivals; i++) {
            world.after(dice.nextLong(duration), this::arrive);
        }
        world.run(duration);
        long framesOfClients = clientFrames;
        long framesOfNodes = nodeFrames;
        // Where control nodes share machines, a storage node may vote for the oracle, and has all its rounds to answer.
        cluster.layout
                .replicas(Groups.ORACLE)
                .forEach(id -> framesByNode.remove(cluster.host(id).port()));
        LongSummaryStatistics byNode =
                framesByNode.values().stream().mapToLong(Long::longValue).summaryStatistics();
        awaitWorkers();
        List<Long> after = forwards();
        out.accept(
                ("%s: %d commits, %d failed; p99 %.1f ms, max %.0f ms; frames a commit: %.1f with clients, %.1f between"
                                + " nodes, the busiest at %.1f times the mean; of %d requests %d forwarded once, %d twice, %d refused a third")
                        .formatted(
                                phase,
                                latencies.getTotalCount(),
                                failures,
                                latencies.getValueAtPercentile(99) / (double) MILLI,
                                latencies.getMaxValue() / (double) MILLI,
                                framesOfClients / (double) arrivals,
                                framesOfNodes / (double) arrivals,
                                byNode.getMax() / byNode.getAverage(),
                                after.get(0) - before.get(0),
                                after.get(1) - before.get(1),
                                after.get(2) - before.get(2),
                                after.get(3) - before.get(3)));
    }

    private List<Long> forwards() {
        return List.of(
                sum(Statistics::requests),
                sum(Statistics::forwardsOne),
                sum(Statistics::forwardsTwo),
                sum(Statistics::refusedThird));
    }

    private long sum(ToLongFunction<Statistics> count) {
        return workers.stream()
                .mapToLong(worker -> count.applyAsLong(worker.client.engine.statistics()))
                .sum();
    }

    private void arrive() {
        long start = world.now();
        Worker worker = dice.pick(workers);
        worker.launch(() -> worker.transact(this::visit, true), succeeded -> {
            if (succeeded) {
                latencies.recordValue(world.now() - start);
            } else {
                failures++;
            }
        });
    }

    /** At one instant: workers die at every stage, the oracle's leader crashes, and a machine is replaced. */
    private void breakThings() {
        List<CommitStage> stages = List.of(CommitStage.values());
        for (int i = 0; i < workers.size() / 10; i++) {
            Worker dying = helper();
            CommitStage stage = stages.get(i % stages.size());
            dying.launch(() -> dying.abandon(this::visitAtRisk, stage), done -> {});
        }
        world.after(20 * MILLI, () -> {
            Host oracle = cluster.leader(Groups.ORACLE).orElseThrow();
            oracle.crash();
            world.after(3 * SECOND, oracle::start);
            String machine = cluster.hosts()
                    .get(cluster.hosts().size() - nodesPerMachine)
                    .self()
                    .getMachine();
            cluster.hosts().stream()
                    .filter(host -> host.self().getMachine().equals(machine)
                            && host.self().getRole() == Role.ANY)
                    .forEach(host -> {
                        host.destroy();
                        cluster.add(Role.ANY);
                    });
        });
    }

    /** Its keys are all read again at the end. */
    private CompletableFuture<?> visitAtRisk(Client client, Recorded txn) {
        for (String key : List.of(row("page") + "/", row("score") + "/", link())) {
            txn.write(key, "v" + ++values);
            atRisk.add(key);
        }
        return txn.start();
    }

    private void awaitWorkers() {
        world.await(
                PATIENCE,
                () -> Stream.concat(workers.stream(), helpers.stream()).anyMatch(Worker::isBusy)
                        ? "a client is still waiting"
                        : null);
    }
}
