package io.lhstore.simulator.scale;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.checker.History;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.load.Programs.Program;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires.Weather;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * A crawl in the proportions of 600 nodes, 2,000 workers and 150,000 transactions a second, on any number of small
 * virtual machines. Their processors differ by two times and pause, and that load keeps the weakest nearly busy.
 */
public final class Scale {
    /** What to run. */
    public static final class Shape {
        @Option(names = "--nodes", paramLabel = "N", description = "Storage nodes. Default: 30.")
        int nodes = 30;

        @Option(names = "--stores", paramLabel = "N", description = "Clients. Default: 10 for every 3 nodes.")
        int stores;

        @Option(names = "--rate", paramLabel = "N", description = "Transactions a second for each node. Default: 250.")
        int rate = 250;

        @Option(names = "--seconds", paramLabel = "N", description = "The length of a round. Default: 5.")
        double seconds = 5;

        @Option(names = "--loops", paramLabel = "N", description = "So many of the nodes share a process. Default: 1.")
        int loops = 1;

        @Option(names = "--relays", paramLabel = "N", description = "Dedicated ones. Default: one for every 25 nodes.")
        int relays = -1;

        @Option(names = "--buckets", paramLabel = "N", description = "At the start. Default: as `init` chooses.")
        int buckets;

        @Option(names = "--slept", paramLabel = "N", description = "The splits that clients miss. Default: 300.")
        int slept = 300;

        @Option(names = "--no-pauses", description = "No process pauses. Pauses count as busy time.")
        boolean noPauses;

        @Option(names = "--rounds", paramLabel = "N", description = "Rounds at that rate. Default: 4.")
        int rounds = 4;

        @Option(names = "--flood", paramLabel = "N", description = "Run those rounds at this rate, between others.")
        int flood;

        @Option(
                names = "--spread",
                paramLabel = "X",
                description = "The fastest processor over the slowest. Default: 2.")
        double spread = 2;

        @Option(
                names = "--speed",
                paramLabel = "X",
                description = "Of all processors. Slow ones are flooded in a shorter run. Default: 1.")
        double speed = 1;

        @Option(
                names = "--set",
                paramLabel = "NAME=VALUE",
                description = "A setting for every node, such as QUEUE_MILLIS=20.")
        Map<Setting, Long> settings = Map.of();

        @Option(names = "--round-trip", paramLabel = "MS", description = "The usual one. Default: 2.")
        int roundTripMillis = 2;

        @Option(names = "--weak-node", paramLabel = "X", description = "The speed of one node, of the usual one.")
        double weakNode;

        @Option(
                names = "--narrow",
                paramLabel = "N",
                description = "The frames a second that one generator's network takes. It stops for 2 s early on.")
        int narrow;

        @Option(names = "--hot", paramLabel = "X", description = "The share of the transactions that write one score.")
        double hotShare;

        @Option(names = "--popular", paramLabel = "X", description = "The share that read one row. Default: 0.01.")
        double popularShare = 0.01;

        @Option(names = "--pages", paramLabel = "N", description = "For each node. Few make conflicts. Default: 20000.")
        int pages = 20_000;

        @Option(
                names = "--closed",
                paramLabel = "N",
                description = "First find the peak, with so many transactions at once.")
        int closed;

        @Option(names = "--skewed", description = "Draw the scores as `bench crawl` does, and not evenly.")
        boolean skewed;

        @Option(names = "--cold", description = "The clients wake with no connections, and all code is slow at first.")
        boolean cold;

        @Option(names = "--apart", description = "Relays, and not other control nodes, share a control node's machine.")
        boolean apart;

        @Option(names = "--faults", description = "End with dying workers, a failover and a lost machine.")
        boolean faults;

        @Option(
                names = "--mishap",
                paramLabel = "KIND",
                description = "Follow the rounds with this, and as many again: KILL, SILENCE, STARVE or RESTART.")
        @Nullable
        Mishap mishap;

        @Option(names = "--at-oracle", description = "The mishap hits the oracle's leader, and not the last process.")
        boolean atOracle;

        @Option(names = "--no-control", description = "Leave out the three control nodes, and the relays.")
        boolean noControl;

        @Option(names = "--seed", paramLabel = "SEED")
        long seed;
    }

    /** What can befall one process under load. */
    enum Mishap {
        KILL,
        SILENCE,
        STARVE,
        RESTART
    }

    private static final int NODES_PER_MACHINE = 4;
    private static final int NODES_PER_RELAY = 25;
    private static final int STORES_PER_GENERATOR = 10;
    private static final int BUCKET_BYTES = 64 << 10;
    private static final String BALLAST = "b".repeat(4000);

    private static final double SCORE_SKEW = 0.6;
    private static final int SCORES_PER_PAGE = 10;

    private static final long PATIENCE = 300 * SECOND;

    /** A process that is younger is judged leniently. */
    private static final long SETTLING = 15 * SECOND;

    private static final Hardware DISK = new Hardware(
            new Latency(MILLI, 0.02, 30 * MILLI),
            Latency.steady(200),
            Latency.steady(200),
            Latency.steady(MILLI),
            Latency.steady(100));
    private static final long LONGEST_NODE_PAUSE = 150 * MILLI;
    private static final long LONGEST_GENERATOR_PAUSE = 400 * MILLI;
    /** Of the machines that hold no buckets, which have more cores. */
    private static final double LARGER_MACHINE = 2;

    private static final double GENERATOR_MACHINE = 4;
    private static final long GENERATOR_STOP = 2 * SECOND;

    /** Cold code gains the rest of its speed evenly, over so many seconds. */
    private static final double COLD_SPEED = 0.4;

    private static final int COLD_SECONDS = 8;
    private static final long SHORTEST_HANDSHAKE = 200 * MILLI;
    private static final long LONGEST_HANDSHAKE = 3 * SECOND;

    private final Shape shape;
    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final Consumer<String> out;
    private final int nodesPerMachine;
    private final History history = new History();
    private final List<Worker> workers = new ArrayList<>();
    private final List<Worker> helpers = new ArrayList<>();
    private final List<Generator> generators = new ArrayList<>();
    private final List<Processor> processors = new ArrayList<>();
    private final Set<String> atRisk = new TreeSet<>();
    private long values;

    public Scale(Shape shape, Consumer<String> out) {
        this.shape = shape;
        this.out = out;
        world = new World(shape.seed, null);
        dice = world.newDice();
        Settings settings =
                Settings.DEFAULTS.with(Setting.RECENT_WRITE_SLOTS, 16384).with(Setting.REPAIR_MILLIS, 3000);
        for (Map.Entry<Setting, Long> setting : shape.settings.entrySet()) {
            settings = settings.with(setting.getKey(), setting.getValue());
        }
        // With fewer machines, one would hold two replicas of some buckets, and could not be lost.
        nodesPerMachine = shape.nodes < 5 * NODES_PER_MACHINE || shape.loops > 1 ? 1 : NODES_PER_MACHINE;
        cluster = new Cluster(world, settings, () -> DISK, nodesPerMachine, 1);
    }

    /** Returns what each round measured. */
    public List<Round.Figures> run() {
        start();
        int asleepAt = cluster.layout.buckets();
        growTo(asleepAt + Math.min(shape.slept, 10 * shape.nodes));
        out.accept("%d nodes, %d clients in %d generators, asleep while %d buckets became %d"
                .formatted(shape.nodes, workers.size(), generators.size(), asleepAt, cluster.layout.buckets()));
        if (shape.mishap != null) {
            world.run(SETTLING);
        }
        chargeForWork();

        List<Round.Figures> figures = new ArrayList<>();
        crawl("idle", 0, 1, figures);
        if (shape.cold) {
            wakeCold();
        }
        if (shape.narrow > 0) {
            Generator first = generators.getFirst();
            cluster.wires.narrow(
                    first.workers.stream().map(worker -> worker.client.port).toList(), SECOND / shape.narrow);
            world.after(SECOND, () -> first.stopFor(GENERATOR_STOP));
        }
        if (shape.closed > 0) {
            findPeak(figures);
        }
        crawl("crawl", shape.rate, shape.flood > 0 ? 1 : shape.rounds, figures);
        if (shape.mishap != null) {
            suffer(
                    shape.mishap,
                    shape.atOracle
                            ? cluster.leader(Groups.ORACLE).orElseThrow()
                            : cluster.hosts().getLast());
            crawl("mishap", shape.rate, shape.rounds, figures);
        }
        if (shape.flood > 0) {
            crawl("flood", shape.flood, shape.rounds, figures);
            long ended = world.now();
            awaitWorkers();
            out.accept("the backlog was gone after %.1f s".formatted((world.now() - ended) / (double) SECOND));
            crawl("after", shape.rate, 2, figures);
        }
        if (shape.faults) {
            world.after(100 * MILLI, this::breakThings);
            crawl("faults", shape.rate / 10, 1, figures);
        }
        awaitWorkers();
        world.await(PATIENCE, () -> shape.faults ? new Health(cluster).unrest() : null);
        List<String> keys = List.copyOf(atRisk);
        finish(helper(), (client, txn) -> txn.get(keys));
        var violations = history.finish();
        Violation.unless(violations.isEmpty(), violations::toString);
        out.accept(
                "%d buckets; %d reads checked, none wrong".formatted(cluster.layout.buckets(), history.readsChecked()));
        return figures;
    }

    private void start() {
        int relays = shape.relays >= 0 ? shape.relays : shape.nodes / NODES_PER_RELAY;
        int step = shape.apart ? Math.min(nodesPerMachine, 1 + relays / 2) : 1;
        IntStream.range(0, shape.noControl ? 0 : 3 + relays)
                .forEach(i -> cluster.add(i % step == 0 && i < 3 * step ? Role.CONTROL : Role.RELAY));
        cluster.loops = shape.loops;
        IntStream.range(0, shape.nodes / shape.loops).forEach(i -> cluster.add(Role.ANY));
        cluster.init(Parameters.newBuilder()
                .setReplicas(3)
                .setInitialBuckets(shape.buckets)
                .setBucketBytes(BUCKET_BYTES)
                .setRetentionMillis(60_000));
        world.await(PATIENCE, () -> new Health(cluster).groups());
        while (workers.size() < (shape.stores > 0 ? shape.stores : shape.nodes * 10 / 3)) {
            Worker worker = new Worker(new Client(cluster, history, "client" + workers.size(), Options.DEFAULT), true);
            workers.add(worker);
            worker.launch(() -> worker.transact(visit(), true), done -> {});
        }
        cluster.crowd = workers.size();
        for (int first = 0; first < workers.size(); first += STORES_PER_GENERATOR) {
            List<Worker> own = workers.subList(first, Math.min(workers.size(), first + STORES_PER_GENERATOR));
            generators.add(new Generator(world, own, this::visit));
        }
        awaitWorkers();
    }

    /** Only after the set-up, which would take long otherwise. The speeds are evenly spaced around 1, in random order. */
    private void chargeForWork() {
        cluster.wires.setWeather(new Weather(
                0, 0, new Latency(shape.roundTripMillis * MILLI / 2, 0.1, 10L * shape.roundTripMillis * MILLI)));
        cluster.wires.keepOrder();
        List<Double> speeds = new ArrayList<>();
        for (int i = 0; i < shape.nodes; i++) {
            speeds.add(StrictMath.pow(shape.spread, i / (shape.nodes - 1.0) - 0.5));
        }
        if (shape.weakNode > 0) {
            speeds.set(0, shape.weakNode);
        }
        Collections.shuffle(speeds, dice);
        for (Host host : cluster.hosts()) {
            double speed = host.self().getRole() == Role.ANY ? speeds.removeLast() : LARGER_MACHINE;
            host.runOn(processor(speed, LONGEST_NODE_PAUSE));
        }
        // A few stores that offer a whole cluster's load would be on machines to match.
        double speed = GENERATOR_MACHINE * Math.max(1, shape.nodes / (3.0 * generators.size()));
        generators.forEach(generator -> generator.runOn(processor(speed, LONGEST_GENERATOR_PAUSE)));
    }

    private Processor processor(double speed, long longestPause) {
        processors.add(new Processor(world.newDice(), shape.speed * speed, shape.noPauses ? 0 : longestPause));
        return processors.getLast();
    }

    /** As on machines whose tunnel held a connection's first packets for seconds. */
    private void wakeCold() {
        for (Processor processor : processors) {
            double warm = processor.speed();
            for (int second = 0; second <= COLD_SECONDS; second++) {
                double speed = warm * (COLD_SPEED + (1 - COLD_SPEED) * second / COLD_SECONDS);
                world.after(second * SECOND, () -> processor.setSpeed(speed));
            }
        }
        Set<List<Integer>> connected = new HashSet<>();
        cluster.wires.tap((from, to, frame) -> {
            if (from.endpoint() instanceof Client && connected.add(List.of(from.number(), to.number()))) {
                cluster.wires.connect(from, to, dice.scaled(SHORTEST_HANDSHAKE, LONGEST_HANDSHAKE));
            }
            return frame;
        });
    }

    private void crawl(String phase, int ratePerNode, int rounds, List<Round.Figures> figures) {
        long duration = ratePerNode == 0 ? SECOND : Math.round(shape.seconds * SECOND);
        for (int i = 0; i < rounds; i++) {
            Round round = new Round(cluster, generators);
            double ratePerStore = (double) ratePerNode * shape.nodes / workers.size();
            generators.forEach(generator -> generator.offer(ratePerStore, duration));
            world.run(duration);
            figures.add(round.end());
            out.accept("%s at %d: %s".formatted(phase, ratePerNode, figures.getLast()));
        }
    }

    private void findPeak(List<Round.Figures> figures) {
        long end = world.now() + Math.round((1 + shape.seconds) * SECOND);
        IntStream.range(0, shape.closed)
                .forEach(i -> generators.get(i % generators.size()).keepOneGoing(end));
        world.run(SECOND);
        Round round = new Round(cluster, generators);
        world.run(end - world.now());
        figures.add(round.end());
        out.accept("%d at once: %s".formatted(shape.closed, figures.getLast()));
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

    /** Reads a page, a policy and a score, and writes the page, three links and the score. A rerun has the same keys. */
    private Program visit() {
        String page = row("page") + "/";
        String score = dice.chance(shape.hotShare) ? "hot/" : score() + "/";
        String policy = dice.chance(shape.popularShare) ? "popular/" : row("host") + "/";
        List<String> written = List.of(page, score, link(), link(), link());
        return (client, txn) -> txn.get(List.of(page, policy, score)).thenRun(() -> {
            for (String key : written) {
                txn.write(key, "v" + ++values);
                if (dice.chance(0.02)) {
                    atRisk.add(key);
                }
            }
        });
    }

    private String score() {
        double share = StrictMath.pow(dice.nextDouble(), 1 / (1 - SCORE_SKEW));
        return shape.skewed ? "score" + (long) (share * SCORES_PER_PAGE * shape.pages * shape.nodes) : row("score");
    }

    private String link() {
        return row("page") + "/from" + ++values;
    }

    private String row(String kind) {
        return kind + dice.nextInt(shape.pages * shape.nodes);
    }

    private void suffer(Mishap mishap, Host victim) {
        switch (mishap) {
            case KILL -> victim.kill();
            case SILENCE -> victim.crash();
            case STARVE -> {
                var _ = new Limps(cluster).starve(victim, 100 * MILLI);
            }
            case RESTART -> {
                victim.terminate();
                world.after(2 * SECOND, victim::start);
            }
        }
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
