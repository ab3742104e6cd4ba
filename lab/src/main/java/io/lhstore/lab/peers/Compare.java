package io.lhstore.lab.peers;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.load.ProcessCpu;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Read;
import io.lhstore.bench.workload.Shard;
import io.lhstore.bench.workload.Target;
import io.lhstore.bench.workload.Verdict;
import io.lhstore.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The program behind bin/compare. Each turn has the servers' cores to itself, and starts from a fresh load. */
@Command(
        name = "bin/compare",
        description = "Runs lhstore, PostgreSQL and etcd in turns on the same cores, and prints a table.",
        showDefaultValues = true,
        sortOptions = false)
public final class Compare implements Callable<Integer> {
    private static final int CROWD = 512;
    private static final int SHORT_SECONDS = 2;
    private static final double[] CURVE_SHARES = {0.1, 0.3, 0.5, 0.7};
    private static final int LONGEST_SETTLING_SECONDS = 20;
    private static final double QUIET_CORES = 0.5;

    enum Contender {
        lhstore,
        postgres,
        pgbouncer,
        etcd
    }

    enum Job {
        crawl,
        hot,
        read
    }

    @Option(names = "--systems", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
    private List<Contender> systems = List.of(Contender.lhstore, Contender.postgres, Contender.etcd);

    @Option(names = "--workloads", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
    private List<Job> jobs = List.of(Job.crawl);

    @Option(names = "--rounds", description = "Turns for each system.")
    private int rounds = 3;

    @Option(names = "--seconds", description = "How long a rate has to hold.")
    private int seconds = 10;

    @Option(names = "--warm-up", description = "Seconds of full load before anything counts.")
    private int warmUp = 8;

    @Option(names = "--rate", description = "Run at this rate instead of searching.")
    private Optional<Double> rate = Optional.empty();

    @Option(
            names = "--concurrency",
            split = ",",
            description =
                    "Instead of searching, run closed loop with each of these at once. The fastest counts, whatever its p99.")
    private List<Integer> concurrencies = List.of();

    @Option(names = "--pages")
    private int pages = Dataset.DEFAULT_PAGES;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--nodes", description = "lhstore's nodes.")
    private int nodes = 5;

    @Option(names = "--clients", description = "Separate clients of lhstore and of pgbouncer.")
    private int clients = 2;

    @Option(names = "--lhstore-option", description = "An argument for `cluster up`. May be repeated.")
    private List<String> lhstoreOptions = new ArrayList<>();

    @Option(names = "--postgres-connections", description = "Instead of the best number for the workload.")
    private Optional<Integer> postgresConnections = Optional.empty();

    @Option(names = "--postgres-option", description = "name=value for postgresql.conf. May be repeated.")
    private List<String> postgresOptions = new ArrayList<>();

    @Option(names = "--etcd-option", description = "flag=value. May be repeated.")
    private List<String> etcdOptions = new ArrayList<>();

    @Option(names = "--server-cores", description = "As for taskset. The load runs on the others.")
    private String serverCores = "0-11";

    @Option(
            names = "--memory-cap",
            description = "After the load, leave all servers together so many MiB, page cache included. Needs root.")
    private Optional<Long> memoryCap = Optional.empty();

    @Option(names = "--cgroup", description = "The parent of the cgroup for --memory-cap.")
    private Path cgroup = Path.of("/sys/fs/cgroup");

    @Option(names = "--port", description = "The first of the ports to use.")
    private int port = 8400;

    @Option(names = "--dir", description = "Where the data goes during a turn.")
    private Path scratch = Path.of("/var/tmp");

    @Option(names = "--out", description = "Where the CSV file and the plots go.")
    private Path out = Path.of("build/compare");

    @Option(names = "--programs", hidden = true)
    private Path programs = Path.of("");

    @Option(names = "--launcher", hidden = true)
    private Path launcher = Path.of("bin/lhstore");

    @Option(names = "--help", usageHelp = true)
    boolean help;

    public static void main(String[] arguments) {
        Runtime.getRuntime().exit(new CommandLine(new Compare()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        List<Turn> turns = new ArrayList<>();
        for (Job job : jobs) {
            for (int round = 1; round <= rounds; round++) {
                for (Contender system : systems) {
                    log("== %s on %s, round %d of %d".formatted(job, system, round, rounds));
                    turns.add(deployAndMeasure(system, job, round));
                }
            }
        }
        Curves.write(turns, out);
        log("\nServers on cores %s. Latency against load is in %s.\n%s"
                .formatted(serverCores, out, Table.of(concurrencies.isEmpty() || rate.isPresent(), turns)));
        return turns.stream().allMatch(turn -> turn.verdict().passed()) ? 0 : 1;
    }

    private Turn deployAndMeasure(Contender system, Job job, int round) throws IOException {
        MemoryCap cap = memoryCap.isPresent() ? new MemoryCap(cgroup) : null;
        var host = new Testbed(
                Files.createTempDirectory(scratch.toAbsolutePath(), "lhstore-compare"),
                serverCores,
                port,
                cap == null ? List.of() : cap.prefix());
        Deployment deployment = switch (system) {
            case lhstore -> new Lhstore(host, launcher.toAbsolutePath(), nodes, clients, lhstoreOptions);
            case postgres, pgbouncer ->
                new Postgres(
                        host,
                        programs,
                        system == Contender.postgres ? 1 : clients,
                        postgresConnections.orElse(bestConnections(job)),
                        postgresOptions);
            case etcd -> new Etcd(host, programs, etcdOptions);
        };
        Runnable cleanUp = () -> {
            deployment.close();
            host.run(List.of("rm", "-rf", host.folder()));
            if (cap != null) {
                cap.remove();
            }
        };
        var onInterrupt = new Thread(cleanUp);
        Runtime.getRuntime().addShutdownHook(onInterrupt);
        try {
            Workload workload = workload(job, deployment.start());
            workload.load(Shard.ONLY, Compare::log);
            deployment.afterLoad();
            var cpu = new ProcessCpu(deployment.pids());
            settle(cpu);
            host.run(List.of("sync", "--file-system", host.folder()));
            if (cap != null) {
                cap.limitTo(memoryCap.orElseThrow());
            }
            return measure(system, job, round, workload, cpu);
        } finally {
            Runtime.getRuntime().removeShutdownHook(onInterrupt);
            cleanUp.run();
        }
    }

    /** See journal/peers.md. */
    private static int bestConnections(Job job) {
        return switch (job) {
            case crawl -> 96;
            case hot, read -> 48;
        };
    }

    private Workload workload(Job job, Target target) {
        return switch (job) {
            case crawl -> new Crawl(target, Dataset.crawl(pages));
            case hot -> new Crawl(target, Dataset.hot(pages));
            case read -> new Read(target, Dataset.crawl(pages));
        };
    }

    /** Waits until the work that the load left behind is done. */
    private static void settle(ProcessCpu cpu) {
        long second = Duration.ofSeconds(1).toNanos();
        for (int waited = 0; waited < LONGEST_SETTLING_SECONDS; waited++) {
            long before = cpu.getAsLong();
            LockSupport.parkNanos(second);
            if (cpu.getAsLong() - before < QUIET_CORES * second) {
                return;
            }
        }
    }

    private Turn measure(Contender system, Job job, int round, Workload workload, ProcessCpu cpu) {
        var seeds = new SplittableRandom(seed + round);
        var search = new RateSearch(workload, cpu, RateSearch.P99_LIMIT, seeds.nextLong(), Compare::log);
        List<RateSearch.Trial> curve = new ArrayList<>();
        Optional<Measurement> best;
        Measurement peak;
        if (rate.isPresent()) {
            peak = search.run(Plan.closed(CROWD, warmUp, SHORT_SECONDS, seeds.nextLong()));
            // The generator's open loop is other code than its closed one, and is slow for its first seconds.
            Measurement fixed = search.run(Plan.open(rate.get(), warmUp, seconds, seeds.nextLong()));
            curve.add(new RateSearch.Trial(rate.get(), fixed));
            best = Optional.of(fixed).filter(run -> run.total().keeps(RateSearch.P99_LIMIT));
        } else if (!concurrencies.isEmpty()) {
            Measurement warm = search.run(Plan.closed(CROWD, warmUp, SHORT_SECONDS, seeds.nextLong()));
            Map<Integer, Measurement> runs = new LinkedHashMap<>();
            for (int atOnce : concurrencies) {
                runs.put(atOnce, search.run(Plan.closed(atOnce, 1, seconds, seeds.nextLong())));
            }
            peak = runs.getOrDefault(CROWD, warm);
            best = runs.values().stream().max(Comparator.comparingDouble(Measurement::perSecond));
        } else {
            RateSearch.Result found = search.find(warmUp, seconds);
            curve.addAll(found.trials());
            best = found.best().map(RateSearch.Trial::measurement);
            peak = job == Job.hot ? search.run(Plan.closed(CROWD, 1, seconds, seeds.nextLong())) : found.peak();
            if (round == 1 && best.isPresent()) {
                for (double share : CURVE_SHARES) {
                    double offered = share * best.get().perSecond();
                    curve.add(new RateSearch.Trial(
                            offered, search.run(Plan.open(offered, 0, SHORT_SECONDS, seeds.nextLong()))));
                }
            }
        }
        settle(cpu);
        Measurement idle = search.run(Plan.closed(1, 0, SHORT_SECONDS, seeds.nextLong()));
        Verdict verdict = workload.audit(true);
        log(verdict.toString());
        return new Turn(system, job, round, best, peak, idle, curve, verdict);
    }

    private static void log(String line) {
        IO.println(line);
    }
}
