package io.lhstore.bench.chaos;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.bench.Folders;
import io.lhstore.bench.chaos.Nemesis.Fault;
import io.lhstore.checker.History;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.server.LocalCluster;
import io.lhstore.server.MemoryBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lhstore chaos}. Exits with 1 after a wrong answer, a crash, or a cluster that stays stuck once healed. */
@Command(
        name = "chaos",
        sortOptions = false,
        description =
                "Check every answer of a local cluster while it is killed, paused, partitioned, damaged and wiped.",
        footerHeading = "%nExamples:%n",
        footer = {"  lhstore chaos --seconds 3600", "  lhstore chaos --load-only --cluster 10.0.0.1:7400"})
public final class ChaosCommand implements Callable<Integer> {
    private static final int PROXY_PORT_OFFSET = 100;

    /** Small enough that splits, repair, checkpoints, snapshots, clean-up and the scrub go on all the time. */
    private static final long BUCKET_BYTES = 16 << 10;

    static final Duration RETENTION = Duration.ofSeconds(5);
    private static final Map<String, String> SETTINGS = Map.of(
            "repair-millis",
            "5000",
            "checkpoint-bytes",
            "4MiB",
            "tail-bytes",
            "256KiB",
            "tail-disk-bytes",
            "1MiB",
            "batch-bytes",
            "8KiB",
            "recent-write-slots",
            "256",
            "erase-millis",
            "20000",
            "fence-millis",
            "500");

    @Option(names = "--seconds", paramLabel = "S", description = "How long faults go on. Default: 60.")
    private int seconds = 60;

    @Option(names = "--rate", paramLabel = "R", description = "Operations a second, at most. Default: 600.")
    private int rate = 600;

    @Option(names = "--seed", paramLabel = "N", description = "Chooses the faults, but not how they interleave.")
    private long seed = System.currentTimeMillis();

    @Option(
            names = "--faults",
            paramLabel = "FAULT",
            split = ",",
            description = "Some of ${COMPLETION-CANDIDATES}. Default: all.")
    private List<Fault> faults = List.of(Fault.values());

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 5.")
    private int nodes = 5;

    @Option(names = "--loops", paramLabel = "N", description = "Of each node. Default: 1.")
    private int loops = 1;

    @Option(names = "--replicas", paramLabel = "N", description = "3 (the default) or 5.")
    private int replicas = 3;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Change a setting of every node.")
    private Map<String, String> settings = Map.of();

    @Option(names = "--port", paramLabel = "PORT", description = "The first of 200 ports to use. Default: free ones.")
    private int port;

    @Option(names = "--dir", paramLabel = "DIR", description = "A new folder. It is deleted if the run passes.")
    private @Nullable Path dir;

    @Option(
            names = "--load-only",
            description = "Start no cluster and cause no faults: load and check the one at --cluster, which must be"
                    + " healthy again by the end. Leaves rows named chaos-* behind.")
    private boolean loadOnly;

    @Mixin
    private ClusterOptions given = new ClusterOptions();

    @Spec
    private @Nullable CommandSpec spec;

    private final History history = new History();

    @Override
    public Integer call() throws IOException {
        if (seconds < 1 || rate < 1 || (replicas != 3 && replicas != 5)) {
            throw new IllegalArgumentException("--seconds and --rate must be at least 1, and --replicas 3 or 5");
        }
        if (nodes < replicas) {
            throw new IllegalArgumentException("--nodes must be at least " + replicas);
        }
        CommandSpec command = Objects.requireNonNull(spec);
        if (!loadOnly && command.commandLine().getParseResult().hasMatchedOption("--cluster")) {
            throw new IllegalArgumentException("chaos harms only a cluster of its own: add --load-only to --cluster");
        }
        Journal journal = new Journal(command.commandLine().getOut());
        if (loadOnly) {
            run(given::builder, journal, (_, goesOn) -> {
                while (goesOn.getAsBoolean()) {
                    Patience.sleep(Duration.ofMillis(100));
                }
            });
        } else {
            runLocally(journal);
        }
        journal.say(journal.failed() ? "FAILED" : "PASSED");
        return journal.failed() ? 1 : 0;
    }

    private void runLocally(Journal journal) throws IOException {
        Path folder = dir == null ? Files.createTempDirectory("lhstore-chaos") : Files.createDirectory(dir);
        journal.say("seed " + seed + ", " + nodes + " nodes in " + folder);
        try (Switchboard network = new Switchboard(history);
                LocalCluster cluster = LocalCluster.at(folder)) {
            // A paused node can't notice that this process has ended.
            Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
            Map<Integer, String> proxies = new ConcurrentHashMap<>();
            cluster.up(LocalCluster.Options.forTests()
                    .nodes(nodes)
                    .loops(loops)
                    .memory(MemoryBudget.leastFor(loops))
                    .replicas(replicas)
                    .port(port)
                    .buckets(1)
                    .bucketBytes(BUCKET_BYTES)
                    .retention(RETENTION)
                    .set(SETTINGS)
                    .set(settings)
                    .advertise(node -> proxies.computeIfAbsent(
                            node,
                            _ -> network.route(
                                    node,
                                    port == 0 ? 0 : port + PROXY_PORT_OFFSET + node - 1,
                                    () -> cluster.listenAddress(node)))));
            run(cluster::builder, journal, (admin, goesOn) -> {
                Nemesis nemesis = new Nemesis(cluster, network, admin, journal, faults, seed);
                while (goesOn.getAsBoolean()) {
                    nemesis.round();
                }
                if (!journal.failed()) {
                    nemesis.awaitScrub();
                }
            });
        }
        if (journal.failed()) {
            journal.say("the nodes' logs and disks are in " + folder);
        } else {
            Folders.delete(folder);
        }
    }

    private interface Harm {
        /** Does harm and undoes it, for as long as the run goes on. */
        void inflict(Admin admin, BooleanSupplier goesOn);
    }

    private void run(Supplier<Store.Builder> cluster, Journal journal, Harm harm) {
        try (Store store = cluster.get().timeout(Patience.LIMIT).connect();
                Load load = new Load(cluster, history, journal)) {
            Admin admin = store.admin();
            load.start(rate);
            try {
                long end = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
                harm.inflict(admin, () -> System.nanoTime() - end < 0 && !journal.failed());
                if (!journal.failed()) {
                    Patience.awaitHealth(admin);
                    load.finish(store);
                    inspect(admin, journal);
                }
            } catch (RuntimeException e) {
                journal.fail(e);
            }
            journal.say(load.summary());
        }
    }

    private void inspect(Admin admin, Journal journal) {
        long finished = history.newest();
        Patience.await(
                "the end of this run's locks",
                () -> admin.locks(1).stream()
                        .filter(lock -> lock.start() <= finished)
                        .map(Object::toString)
                        .findAny()
                        .orElse(null));
        var verification = admin.verify();
        verification.problems().forEach(problem -> journal.fail("verify: " + problem));
        journal.say("verified " + verification.keys() + " keys in " + verification.buckets() + " buckets");
        journal.say("since each node's last start: " + admin.status().counters());
    }
}
